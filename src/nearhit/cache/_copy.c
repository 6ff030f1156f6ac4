/* Copies or blends stretches of memory and checksums them in the same pass, without the GIL. */
#include "checksum.h"

#include <time.h>

enum { BLOCK = 4096, MAX_DEPTH = 16 };

/* Bytes that may be scattered over extents of a buffer, and a position in them. */
typedef struct {
    Py_buffer memory;
    char *extents; /* pairs of an offset and a size; NULL for the whole buffer */
    char *at;
    size_t left;
    unsigned long long seed;
    double weight;
    uint64_t sum;
} Cursor;

typedef struct {
    int action, depth, fits;
    Py_ssize_t start, size;
    Cursor *target; /* its sources follow it */
    double finished;
} Task;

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

/* Borrows a place, and clears `task->fits` unless the task's stretch lies within it. */
static int open_cursor(Cursor *cursor, PyObject *place, const char *format, Task *task) {
    PyObject *extents;
    Py_ssize_t size = 0;
    if (!PyArg_ParseTuple(place, format, &cursor->memory, &extents, &cursor->seed, &cursor->weight) ||
        (extents != Py_None && PyBytes_AsStringAndSize(extents, &cursor->extents, &size)))
        return 0;
    uint64_t extent[2], limit = cursor->memory.len, total = cursor->extents ? 0 : limit;
    cursor->at = cursor->memory.buf, cursor->left = total;
    for (Py_ssize_t i = 0; i + 16 <= size; i += 16, total += extent[1]) {
        memcpy(extent, cursor->extents + i, sizeof extent);
        task->fits &= extent[0] <= limit && extent[1] <= limit - extent[0] && !(extent[1] % STRIPE);
    }
    task->fits &= task->start >= 0 && task->size >= 0 && (size_t)task->start + task->size <= total;
    return 1;
}

static void run_task(Task *task, int bypass) {
    _Alignas(STRIPE) char partial[BLOCK];
    Checksum checksums[MAX_DEPTH];
    Cursor *target = task->target, *sources = target + 1;
    for (int i = 0; i < task->depth; i++) checksum_start(checksums + i, sources[i].seed);
    for (size_t left = task->size, step = task->start; left; left -= step) {
        size_t run = task->depth > 1 ? Py_MIN(left, BLOCK) : left;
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
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    task->finished = now.tv_sec + 1e-9 * now.tv_nsec;
}

static int open_task(Task *task, PyObject *item) {
    PyObject *places;
    if (!PyArg_ParseTuple(item, "innO!", &task->action, &task->start, &task->size, &PyList_Type,
                          &places))
        return 0;
    Py_ssize_t depth = PyList_Size(places) - 1;
    if (depth < 1 || depth > MAX_DEPTH)
        return !!PyErr_Format(PyExc_ValueError, "a blend takes 1 to %d entries", MAX_DEPTH);
    if (!(task->target = PyMem_Calloc(depth + 1, sizeof(Cursor)))) return !!PyErr_NoMemory();
    task->depth = depth, task->fits = 1;
    for (int i = 0; i <= depth; i++)
        if (!open_cursor(task->target + i, PyList_GetItem(places, i), i ? "y*OKd" : "w*O", task))
            return 0;
    return 1;
}

static PyObject *run(PyObject *self, PyObject *args) {
    PyObject *items, *results = NULL;
    int bypass, opened = 1;
    if (!PyArg_ParseTuple(args, "O!p", &PyList_Type, &items, &bypass)) return NULL;
    Py_ssize_t count = PyList_Size(items);
    Task *tasks = PyMem_Calloc(count + 1, sizeof(Task));
    if (!tasks) return PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < count && opened; i++)
        opened = open_task(tasks + i, PyList_GetItem(items, i));
    if (opened) {
        Py_BEGIN_ALLOW_THREADS
        for (Task *task = tasks; task < tasks + count; task++)
            if (task->fits) run_task(task, bypass);
        finish_stores();
        Py_END_ALLOW_THREADS
        results = PyList_New(count);
    }
    for (Task *task = tasks; task->target; PyMem_Free(task++->target)) {
        uint64_t sums[MAX_DEPTH];
        for (int i = 0; i <= task->depth; i++) PyBuffer_Release(&task->target[i].memory);
        for (int i = 0; i < task->depth; i++) sums[i] = task->target[i + 1].sum;
        PyObject *joined = PyBytes_FromStringAndSize((char *)sums, 8 * task->depth * task->fits);
        PyObject *result = Py_BuildValue("Nd", joined, task->finished);
        if (results && result) PyList_SetItem(results, task - tasks, result);
        else Py_DecRef(result), Py_DecRef(results), results = NULL;
    }
    PyMem_Free(tasks);
    return results;
}

static PyMethodDef methods[] = {{"run", run, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_copy", NULL, 0, methods};

PyMODINIT_FUNC PyInit__copy(void) { return PyModuleDef_Init(&module); }
