/* Copies or blends stretches of memory and checksums them in the same pass, without the GIL. */
#include "checksum.h"

#include <math.h>
#include <time.h>

enum { BLOCK = 4096, MAX_DEPTH = 16 };

/* Bytes that may be scattered over extents of a buffer, and a position in them. */
typedef struct {
    Py_buffer memory;
    char *extents, *at; /* extents are pairs of an offset and a size; NULL for the whole buffer */
    size_t left, total;
    uint64_t sum; /* the seed, and then the checksum */
    double weight;
} Cursor;

typedef struct {
    Action action;
    int depth, fits;
    size_t size;
    Cursor *target; /* its sources follow it */
    double finished;
} Task;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

/* Moves on by `bytes`, and returns how many lie side by side from there. */
static size_t advance(Cursor *cursor, size_t bytes) {
    for (uint64_t extent[2]; bytes >= cursor->left; cursor->extents += sizeof extent) {
        memcpy(extent, cursor->extents, sizeof extent);
        bytes -= cursor->left;
        cursor->at = (char *)cursor->memory.buf + extent[0], cursor->left = extent[1];
    }
    cursor->at += bytes;
    return cursor->left -= bytes;
}

/* Acts on the task's bytes from `step` up to `stop`. */
static void run_task(Task *task, size_t step, size_t stop, int bypass) {
    _Alignas(STRIPE) char partial[BLOCK];
    Checksum checksums[MAX_DEPTH];
    Cursor *target = task->target, *sources = target + 1;
    for (int i = 0; i < task->depth; i++) checksum_start(checksums + i, mix(sources[i].sum + step));
    for (size_t done = step; done < stop; done += step) {
        size_t run = task->depth > 1 ? Py_MIN(stop - done, BLOCK) : stop - done;
        for (int i = 0; i <= task->depth; i++) {
            size_t contiguous = advance(target + i, step);
            run = Py_MIN(run, contiguous);
        }
        for (int i = 0, last = task->depth - 1; i <= last; i++)
            consume(checksums + i, sources[i].at, run,
                    task->action == COPY && sources[i].at == target->at ? VERIFY : task->action,
                    sources[i].weight, i ? partial : NULL, i == last ? target->at : partial,
                    i == last && bypass);
        step = run;
    }
    for (int i = 0; i < task->depth; i++) sources[i].sum = checksum_end(checksums + i, task->size);
}

/* Borrows the memory, and clears `task->fits` if an extent lies outside it. */
static int open_cursor(Task *task, Cursor *cursor, PyObject *memory, PyObject *extents, int flags) {
    Py_ssize_t size = 0;
    if (!memory || !extents || PyObject_GetBuffer(memory, &cursor->memory, flags) ||
        (extents != Py_None && PyBytes_AsStringAndSize(extents, &cursor->extents, &size)))
        return 0;
    uint64_t extent[2], limit = cursor->memory.len;
    cursor->at = cursor->memory.buf, cursor->left = cursor->total = cursor->extents ? 0 : limit;
    for (Py_ssize_t i = 0; i + 16 <= size; i += 16, cursor->total += extent[1]) {
        memcpy(extent, cursor->extents + i, sizeof extent);
        task->fits &= extent[0] <= limit && extent[1] <= limit - extent[0] && !(extent[1] % STRIPE);
    }
    return 1;
}

static int open_task(Task *task, PyObject *item, PyObject *seeds, Py_ssize_t *seeded) {
    PyObject *memory, *extents, *sources, *weights;
    if (!PyArg_UnpackTuple(item, "a task", 4, 4, &memory, &extents, &sources, &weights)) return 0;
    Py_ssize_t depth = PyList_Size(sources);
    if (depth < 1 || depth > (weights == Py_None ? 1 : MAX_DEPTH))
        return !!PyErr_Format(PyExc_ValueError, "a blend takes 1 to %d entries", MAX_DEPTH);
    Cursor *target = task->target = PyMem_Calloc(depth + 1, sizeof(Cursor));
    if (!target) return !!PyErr_NoMemory();
    task->depth = depth, task->fits = 1, task->finished = INFINITY;
    if (!open_cursor(task, target, memory, extents, PyBUF_CONTIG | PyBUF_FORMAT)) return 0;
    const char *kind = target->memory.format + (*target->memory.format == 'Z');
    task->action = weights == Py_None ? COPY : *kind == 'f' ? SINGLES : DOUBLES;
    if (task->action == COPY ? !!strchr(kind, 'O') : strcmp(kind, "f") && strcmp(kind, "d"))
        return !!PyErr_Format(PyExc_TypeError, "only numbers can be read, and only floats blended");
    for (Cursor *cursor = target + 1; cursor <= target + depth; cursor++) {
        PyObject *source = PyList_GetItem(sources, cursor - target - 1);
        if (!open_cursor(task, cursor, PyTuple_GetItem(source, 1), PyTuple_GetItem(source, 2), 0))
            return 0;
        cursor->sum = PyLong_AsUnsignedLongLong(PyList_GetItem(seeds, (*seeded)++));
        if (task->action != COPY)
            cursor->weight = PyFloat_AsDouble(PyList_GetItem(weights, cursor - target - 1));
        task->size = target->extents ? cursor->total : target->total;
        task->fits &= task->size <= Py_MIN(cursor->total, target->total);
    }
    return !PyErr_Occurred();
}

static PyObject *run(PyObject *self, PyObject *args) {
    PyObject *items, *seeds, *results = NULL;
    Py_ssize_t start, stop, seeded = 0;
    double until;
    int bypass, opened = 1;
    if (!PyArg_ParseTuple(args, "O!Onndp", &PyList_Type, &items, &seeds, &start, &stop, &until,
                          &bypass))
        return NULL;
    Py_ssize_t count = PyList_Size(items);
    Task *tasks = PyMem_Calloc(count + 1, sizeof(Task));
    if (!tasks) return PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < count && opened; i++)
        opened = open_task(tasks + i, PyList_GetItem(items, i), seeds, &seeded);
    if (opened) {
        Py_BEGIN_ALLOW_THREADS
        double time = now();
        for (Task *task = tasks; task < tasks + count && time <= until; task++) {
            if (task->fits) run_task(task, start, Py_MIN((size_t)stop, task->size), bypass);
            task->finished = time = now();
        }
        finish_stores();
        Py_END_ALLOW_THREADS
        results = PyList_New(count);
    }
    for (Task *task = tasks; task->target; PyMem_Free(task++->target)) {
        uint64_t sums[MAX_DEPTH];
        for (int i = 0; i <= task->depth; i++) PyBuffer_Release(&task->target[i].memory);
        for (int i = 0; i < task->depth; i++) sums[i] = task->target[i + 1].sum;
        if (!results) continue;
        PyObject *joined = PyBytes_FromStringAndSize((char *)sums, 8 * task->depth * task->fits);
        PyObject *result = Py_BuildValue("Nd", joined, task->finished);
        if (!result || PyList_SetItem(results, task - tasks, result)) Py_CLEAR(results);
    }
    PyMem_Free(tasks);
    return results;
}

static PyMethodDef methods[] = {{"run", run, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_copy", NULL, 0, methods};

PyMODINIT_FUNC PyInit__copy(void) { return PyModuleDef_Init(&module); }
