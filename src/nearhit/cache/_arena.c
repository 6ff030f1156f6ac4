/* Writes payloads into the arena and reads them back verified, in batches, without the GIL. */
#include <Python.h>
#include <sys/mman.h>
#include <time.h>

#include "checksum.h"

enum { PIECE = 4 << 20, HUGE_PAGE = 2 << 20, SMALL_PAGE = 4096, BLOCK = 4096, MAX_DEPTH = 16 };
enum { GOOD, CORRUPT, LATE };
enum { POPULATE_WRITE = 23, COLLAPSE = 25 }; /* madvise, newer than some C libraries */
enum { SCOPE, KEY, NOTE, EXTENTS, SUMS, FIELDS };
static const char *const field_text[FIELDS] = {"scope", "key_bytes", "note", "extents", "sums"};
static PyObject *field_names[FIELDS], *payload_name;

typedef struct {
    uint64_t offset, size;
} Extent;

/* One entry's payload, and a position in it. */
typedef struct {
    PyObject *fields[FIELDS];
    char *data[FIELDS];
    Py_ssize_t sizes[FIELDS];
    Py_buffer copy; /* the payload if it is not in the arena, or another arena that it is in */
    int scattered;
    char *arena;
    double weight;
    char *at;
    size_t left, next_extent;
    uint64_t seed;
    Checksum checksum;
} Part;

typedef struct {
    Py_buffer buffer;
    Part *parts;
    Py_ssize_t depth;
    Action action;
} Task;

static double now(void)
{
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static size_t count_pieces(size_t size) { return size ? (size + PIECE - 1) / PIECE : 1; }

static Extent extent_of(const Part *part, size_t index)
{
    Extent extent;
    memcpy(&extent, part->data[EXTENTS] + index * sizeof extent, sizeof extent);
    return extent;
}

/* Check that the part holds `size` bytes within bounds, and go to its start. */
static int rewind_part(Part *part, size_t size, const Py_buffer *arena)
{
    part->seed = size;
    for (int field = SCOPE; field <= NOTE; field++)
        part->seed = checksum_of(part->seed, part->data[field], part->sizes[field]);
    if (part->copy.obj && !part->scattered) {
        part->at = part->copy.buf;
        part->left = part->copy.len;
        return part->left == size;
    }
    arena = part->scattered ? &part->copy : arena;
    part->arena = arena->buf;
    size_t total = 0, arena_size = arena->len;
    for (size_t i = 0; i < part->sizes[EXTENTS] / sizeof(Extent); i++) {
        Extent extent = extent_of(part, i);
        if (extent.offset > arena_size || extent.size > arena_size - extent.offset ||
            extent.size % STRIPE)
            return 0;
        total += extent.size;
    }
    return total >= size;
}

static size_t contiguous(Part *part)
{
    while (!part->left) {
        Extent extent = extent_of(part, part->next_extent++);
        part->at = part->arena + extent.offset;
        part->left = extent.size;
    }
    return part->left;
}

/* Shared memory gets huge pages only by collapsing them, which needs one page to be present.
 * Every step is advice: where the kernel declines, pages arrive on first touch. */
static void make_resident(char *arena, size_t size, char *resident, size_t start, size_t stop)
{
    for (size_t page = start / HUGE_PAGE; page * HUGE_PAGE < stop; page++) {
        char *at = arena + page * HUGE_PAGE;
        size_t length = least(HUGE_PAGE, size - page * HUGE_PAGE);
        if (__atomic_load_n(resident + page, __ATOMIC_RELAXED))
            continue;
        madvise(at, SMALL_PAGE, POPULATE_WRITE);
        madvise(at, length, COLLAPSE);
        madvise(at, length, POPULATE_WRITE);
        __atomic_store_n(resident + page, 1, __ATOMIC_RELAXED);
    }
}

static void write_task(Task *task, Py_buffer *arena, char *resident, char *sums)
{
    Part *part = task->parts;
    size_t size = task->buffer.len, done = 0;
    for (size_t piece = 0; piece < count_pieces(size); piece++) {
        checksum_start(&part->checksum, mix(part->seed + piece));
        for (size_t end = least(size, done + PIECE), run; done < end; done += run) {
            run = least(end - done, contiguous(part));
            size_t start = part->at - (char *)arena->buf;
            make_resident(arena->buf, arena->len, resident, start, start + run);
            consume(&part->checksum, (char *)task->buffer.buf + done, run, COPY, 0, NULL,
                    part->at, size >= 4 * BLOCK);
            part->at += run;
            part->left -= run;
        }
        uint64_t sum = checksum_end(&part->checksum, size);
        memcpy(sums + piece * sizeof sum, &sum, sizeof sum);
    }
    finish_stores();
}

static void read_run(Task *task, char *out, size_t run, int bypass)
{
    _Alignas(STRIPE) char partial[BLOCK];
    for (Py_ssize_t i = 0; i < task->depth; i++) {
        Part *part = task->parts + i;
        int last = i == task->depth - 1;
        Action action = task->action == COPY && part->at == out ? VERIFY : task->action;
        consume(&part->checksum, part->at, run, action, part->weight, i ? partial : NULL,
                last ? out : partial, last && bypass);
        part->at += run;
        part->left -= run;
    }
}

/* The first piece is due at `deadline`, each further one `allowance` later. Without a deadline
 * every piece of every entry has the allowance from when its turn comes. */
static int read_task(Task *task, Py_buffer *arena, double deadline, double allowance, int bypass)
{
    size_t size = task->buffer.len, done = 0, pieces = count_pieces(size);
    Part *parts = task->parts, *beyond = parts + task->depth, *part;
    if (deadline && now() > deadline)
        return LATE;
    for (part = parts; part < beyond; part++)
        if (!rewind_part(part, size, arena) ||
            (size_t)part->sizes[SUMS] != pieces * sizeof(uint64_t))
            return CORRUPT;
    for (size_t piece = 0; piece < pieces; piece++) {
        double due = deadline ? deadline + piece * allowance : now() + task->depth * allowance;
        for (part = parts; part < beyond; part++)
            checksum_start(&part->checksum, mix(part->seed + piece));
        for (size_t end = least(size, done + PIECE), run; done < end; done += run) {
            run = least(end - done, task->depth > 1 ? BLOCK : PIECE);
            for (part = parts; part < beyond; part++)
                run = least(run, contiguous(part));
            read_run(task, (char *)task->buffer.buf + done, run, bypass);
        }
        for (part = parts; part < beyond; part++) {
            uint64_t sum = checksum_end(&part->checksum, size);
            if (memcmp(&sum, part->data[SUMS] + piece * sizeof sum, sizeof sum))
                return CORRUPT;
        }
        if (now() > due)
            return LATE;
    }
    return GOOD;
}

/* `item` is an entry, (entry, a copy of its payload), or (entry, its arena, True). */
static int open_part(Part *part, PyObject *item)
{
    PyObject *copy = NULL;
    if (!PyTuple_Check(item))
        copy = PyObject_GetAttr(item, payload_name);
    else if (PyArg_ParseTuple(item, "OO|p", &item, &copy, &part->scattered))
        Py_INCREF(copy);
    int ok = copy && (copy == Py_None || !PyObject_GetBuffer(copy, &part->copy, PyBUF_SIMPLE));
    Py_XDECREF(copy);
    if (!ok)
        return 0;
    for (int field = 0; field < FIELDS; field++) {
        PyObject *value = part->fields[field] = PyObject_GetAttr(item, field_names[field]);
        if (!value || PyBytes_AsStringAndSize(value, part->data + field, part->sizes + field))
            return 0;
    }
    return 1;
}

static int open_task(Task *task, PyObject *buffer, int flags, Py_ssize_t depth)
{
    if (depth < 1 || depth > MAX_DEPTH)
        return !!PyErr_Format(PyExc_ValueError, "a blend takes 1 to %d entries", MAX_DEPTH);
    if (!(task->parts = PyMem_Calloc(depth, sizeof(Part))))
        return !!PyErr_NoMemory();
    task->depth = depth;
    return PyObject_GetBuffer(buffer, &task->buffer, flags) == 0;
}

static void close_tasks(Task *tasks, Py_ssize_t count)
{
    for (Task *task = tasks; tasks && task < tasks + count; task++) {
        for (Py_ssize_t i = 0; i < task->depth; i++) {
            for (int field = 0; field < FIELDS; field++)
                Py_XDECREF(task->parts[i].fields[field]);
            PyBuffer_Release(&task->parts[i].copy);
        }
        PyBuffer_Release(&task->buffer);
        PyMem_Free(task->parts);
    }
    PyMem_Free(tasks);
}

static int covers(Py_buffer *resident, Py_buffer *arena)
{
    if (resident->len * HUGE_PAGE < arena->len)
        PyErr_SetString(PyExc_ValueError, "too few residency flags");
    return !PyErr_Occurred();
}

static PyObject *write_entries(PyObject *module, PyObject *args)
{
    Py_buffer arena, resident;
    PyObject *entries, *payloads;
    if (!PyArg_ParseTuple(args, "w*w*O!O!", &arena, &resident, &PyList_Type, &entries,
                          &PyList_Type, &payloads))
        return NULL;
    Py_ssize_t count = PyList_Size(entries);
    Task *tasks = PyMem_Calloc(count + 1, sizeof(Task));
    char **sums = PyMem_Calloc(count + 1, sizeof(char *));
    PyObject *result = tasks && sums ? PyList_New(count) : PyErr_NoMemory();
    int ok = result && covers(&resident, &arena);
    for (Py_ssize_t i = 0; ok && i < count; i++) {
        PyObject *payload = PyList_GetItem(payloads, i), *sum = NULL;
        ok = payload && open_task(tasks + i, payload, PyBUF_SIMPLE, 1) &&
             open_part(tasks[i].parts, PyList_GetItem(entries, i));
        if (ok && (tasks[i].parts->copy.obj ||
                   !rewind_part(tasks[i].parts, tasks[i].buffer.len, &arena)))
            ok = !!PyErr_Format(PyExc_ValueError, "the extents do not hold the payload");
        if (ok)
            sum = PyBytes_FromStringAndSize(NULL, 8 * count_pieces(tasks[i].buffer.len));
        if ((ok = sum && PyList_SetItem(result, i, sum) == 0))
            sums[i] = PyBytes_AsString(sum);
    }
    if (ok) {
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t i = 0; i < count; i++)
            write_task(tasks + i, &arena, resident.buf, sums[i]);
        Py_END_ALLOW_THREADS
    } else {
        Py_CLEAR(result);
    }
    close_tasks(tasks, count);
    PyMem_Free(sums);
    PyBuffer_Release(&arena);
    PyBuffer_Release(&resident);
    return result;
}

static int set_weights(Task *task, PyObject *weights)
{
    const char *format = task->buffer.format;
    if (weights == Py_None && task->depth == 1) {
        task->action = COPY;
        return 1;
    }
    format += *format == 'Z';
    if (strcmp(format, "f") && strcmp(format, "d"))
        return !!PyErr_Format(PyExc_TypeError, "only single and double precision can be blended");
    task->action = *format == 'f' ? SINGLES : DOUBLES;
    for (Py_ssize_t i = 0; i < task->depth; i++) {
        PyObject *weight = PyList_GetItem(weights, i);
        if (!weight)
            return 0;
        task->parts[i].weight = PyFloat_AsDouble(weight);
    }
    return !PyErr_Occurred();
}

static PyObject *read_entries(PyObject *module, PyObject *args)
{
    Py_buffer arena;
    PyObject *sets, *weights, *outs;
    double deadline, allowance;
    int bypass;
    if (!PyArg_ParseTuple(args, "y*O!O!O!ddp", &arena, &PyList_Type, &sets, &PyList_Type,
                          &weights, &PyList_Type, &outs, &deadline, &allowance, &bypass))
        return NULL;
    Py_ssize_t count = PyList_Size(sets);
    Task *tasks = PyMem_Calloc(count + 1, sizeof(Task));
    PyObject *result = tasks ? PyBytes_FromStringAndSize(NULL, count) : PyErr_NoMemory();
    int ok = result != NULL;
    for (Py_ssize_t i = 0; ok && i < count; i++) {
        PyObject *set = PyList_GetItem(sets, i), *out = PyList_GetItem(outs, i);
        PyObject *row = PyList_GetItem(weights, i);
        int flags = row == Py_None ? PyBUF_WRITABLE : PyBUF_CONTIG | PyBUF_FORMAT;
        ok = out && row && open_task(tasks + i, out, flags, PyList_Size(set)) &&
             set_weights(tasks + i, row);
        for (Py_ssize_t j = 0; ok && j < tasks[i].depth; j++)
            ok = open_part(tasks[i].parts + j, PyList_GetItem(set, j));
    }
    if (ok) {
        char *outcomes = PyBytes_AsString(result);
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t i = 0; i < count; i++)
            outcomes[i] = read_task(tasks + i, &arena, deadline, allowance, bypass);
        finish_stores();
        Py_END_ALLOW_THREADS
    } else {
        Py_CLEAR(result);
    }
    close_tasks(tasks, count);
    PyBuffer_Release(&arena);
    return result;
}

static PyObject *prefault(PyObject *module, PyObject *args)
{
    Py_buffer arena, resident;
    Py_ssize_t start, stop;
    if (!PyArg_ParseTuple(args, "w*w*nn", &arena, &resident, &start, &stop))
        return NULL;
    if (covers(&resident, &arena)) {
        Py_BEGIN_ALLOW_THREADS
        make_resident(arena.buf, arena.len, resident.buf, start, least(stop, arena.len));
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&arena);
    PyBuffer_Release(&resident);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *map_aligned(PyObject *module, PyObject *args)
{
    Py_buffer space;
    int file, protection;
    if (!PyArg_ParseTuple(args, "y*ii", &space, &file, &protection))
        return NULL;
    size_t skip = -(uintptr_t)space.buf % HUGE_PAGE;
    if (space.len <= HUGE_PAGE)
        PyErr_SetString(PyExc_ValueError, "the address range is too small");
    else if (mmap((char *)space.buf + skip, space.len - HUGE_PAGE, protection,
                  MAP_SHARED | MAP_FIXED, file, 0) == MAP_FAILED)
        PyErr_SetFromErrno(PyExc_OSError);
    PyBuffer_Release(&space);
    return PyErr_Occurred() ? NULL : PyLong_FromSize_t(skip);
}

static PyMethodDef methods[] = {
    {"write", write_entries, METH_VARARGS, NULL},
    {"read", read_entries, METH_VARARGS, NULL},
    {"prefault", prefault, METH_VARARGS, NULL},
    {"map_aligned", map_aligned, METH_VARARGS, NULL},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_arena", NULL, -1, methods};

PyMODINIT_FUNC PyInit__arena(void)
{
    for (int field = 0; field < FIELDS; field++)
        if (!(field_names[field] = PyUnicode_InternFromString(field_text[field])))
            return NULL;
    if (!(payload_name = PyUnicode_InternFromString("payload")))
        return NULL;
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, PIECE) || PyModule_AddIntMacro(module, HUGE_PAGE) ||
                   PyModule_AddIntMacro(module, GOOD) || PyModule_AddIntMacro(module, CORRUPT) ||
                   PyModule_AddIntMacro(module, LATE)))
        Py_CLEAR(module);
    return module;
}
