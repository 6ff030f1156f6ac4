/* Copies or blends payloads that may be scattered over an arena, in one pass over the output. */
#include "native.h"

enum { BLOCK = 1024, GRANULE = 64, MAX_DEPTH = 16 };
typedef enum { COPY, SINGLES, DOUBLES } Action;

/* Bytes that may be scattered over extents of a buffer, and a position in them. */
typedef struct {
    Py_buffer memory;
    char *extents, *at; /* extents are pairs of an offset and a size; NULL for the whole buffer */
    size_t left, total;
    double weight;
} Cursor;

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

/* Sums in double precision, since rounded weights would scale the whole result wrongly.
   No version for x86 can fuse a product with its sum, so all give the same bits. */
#define BLEND(name, type)                                                                 \
    ALSO_FOR("avx2") static void name(const Cursor *target, int depth, size_t size) {     \
        typedef type Value __attribute__((aligned(1), may_alias));                        \
        double sums[BLOCK / sizeof(type)];                                                \
        size_t count = size / sizeof(type);                                               \
        for (int k = 1; k <= depth; k++) {                                                \
            const Value *source = (const Value *)target[k].at;                            \
            double weight = target[k].weight;                                             \
            if (k > 1) for (size_t i = 0; i < count; i++) sums[i] += weight * source[i];  \
            else for (size_t i = 0; i < count; i++) sums[i] = weight * source[i];         \
        }                                                                                 \
        Value *out = (Value *)target->at;                                                 \
        for (size_t i = 0; i < count; i++) out[i] = sums[i];                              \
    }
BLEND(blend_singles, float)
BLEND(blend_doubles, double)

/* Acts on the bytes from `step` up to `stop`. The `depth` sources follow their `target`. */
static void pass(Action action, Cursor *target, int depth, size_t step, size_t stop) {
    for (size_t done = step; done < stop; done += step) {
        size_t run = action == COPY ? stop - done : Py_MIN(stop - done, BLOCK);
        for (int i = 0; i <= depth; i++) {
            size_t contiguous = advance(target + i, step);
            run = Py_MIN(run, contiguous);
        }
        if (action == SINGLES) blend_singles(target, depth, run);
        else if (action == DOUBLES) blend_doubles(target, depth, run);
        else if (target[1].at != target->at) memmove(target->at, target[1].at, run);
        step = run;
    }
}

/* Borrows the memory, and clears `fits` if an extent lies outside it. */
static int open_cursor(Cursor *cursor, PyObject *memory, PyObject *extents, int flags, int *fits) {
    Py_ssize_t size = 0;
    if (!memory || !extents || PyObject_GetBuffer(memory, &cursor->memory, flags) ||
        (extents != Py_None && PyBytes_AsStringAndSize(extents, &cursor->extents, &size)))
        return 0;
    uint64_t extent[2], limit = cursor->memory.len;
    cursor->at = cursor->memory.buf, cursor->left = cursor->total = cursor->extents ? 0 : limit;
    for (Py_ssize_t i = 0; i + 16 <= size; i += 16, cursor->total += extent[1]) {
        memcpy(extent, cursor->extents + i, sizeof extent);
        *fits &= extent[0] <= limit && extent[1] <= limit - extent[0] && !(extent[1] % GRANULE);
    }
    return 1;
}

/* Opens the cursors that it needs, from `target` on, and leaves them to be closed. */
static PyObject *run_with(Cursor *target, PyObject *args) {
    PyObject *memory, *extents, *sources, *weights;
    Py_ssize_t start, stop, size = 0;
    int fits = 1;
    if (!PyArg_ParseTuple(args, "OOOOnn", &memory, &extents, &sources, &weights, &start, &stop) ||
        !open_cursor(target, memory, extents, PyBUF_CONTIG | PyBUF_FORMAT, &fits))
        return NULL;
    const char *kind = target->memory.format + (*target->memory.format == 'Z');
    Action action = weights == Py_None ? COPY : *kind == 'f' ? SINGLES : DOUBLES;
    if (action == COPY ? !!strchr(kind, 'O') : strcmp(kind, "f") && strcmp(kind, "d"))
        return PyErr_Format(PyExc_TypeError, "only numbers can be read, and only floats blended");
    Py_ssize_t depth = PyList_Size(sources);
    if (depth < 1 || depth > (action == COPY ? 1 : MAX_DEPTH))
        return PyErr_Format(PyExc_ValueError, "a blend takes 1 to %d entries", MAX_DEPTH);
    for (int i = 0; i < depth; i++) {
        PyObject *source = PyList_GetItem(sources, i);
        Cursor *cursor = target + 1 + i;
        if (!open_cursor(cursor, PyTuple_GetItem(source, 1), PyTuple_GetItem(source, 2), 0, &fits))
            return NULL;
        cursor->weight = action == COPY ? 1 : PyFloat_AsDouble(PyList_GetItem(weights, i));
        size = target->extents ? cursor->total : target->total;
        fits &= (size_t)size <= Py_MIN(cursor->total, target->total);
    }
    if (PyErr_Occurred() || !fits) return PyErr_Occurred() ? NULL : Py_NewRef(Py_False);
    PyThreadState *thread = size > BRIEF ? PyEval_SaveThread() : NULL;
    pass(action, target, depth, start, Py_MIN(stop, size));
    if (thread) PyEval_RestoreThread(thread);
    return Py_NewRef(Py_True);
}

static PyObject *run(PyObject *self, PyObject *args) {
    Cursor cursors[1 + MAX_DEPTH] = {0};
    PyObject *made = run_with(cursors, args);
    for (int i = 0; i <= MAX_DEPTH; i++) PyBuffer_Release(&cursors[i].memory);
    return made;
}

MODULE(_copy, METHOD(run))
