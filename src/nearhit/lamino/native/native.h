/* What the native modules of this package share: checked array arguments. */
#pragma once
#include "../../ports.h"

#include <math.h>
#include <stdint.h>
#include <string.h>

#define INLINE static inline __attribute__((always_inline))
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))

typedef Py_ssize_t idx;

/* For a thread that waits for another's task, which has begun. */
static inline void nap(void) { nanosleep(&(struct timespec){0, 20000}, NULL); }

/* The arrays of one call. After a failure `take` does nothing, so one check covers them all. */
typedef struct {
    Py_buffer views[20];
    int count, failed;
} Arrays;

#define ANY (-1)
enum { READ = 0, WRITE = PyBUF_WRITABLE };

static inline void require(Arrays *arrays, int condition, const char *what) {
    if (condition || arrays->failed) return;
    PyErr_Format(PyExc_ValueError, "wrong shape, type or layout: %s", what);
    arrays->failed = 1;
}

/* Borrows an array with the given type code and shape. Its last `dense` axes must be contiguous. */
static inline Py_buffer *take(Arrays *arrays, PyObject *object, const char *name, int access,
                              const char *format, int dense, int ndim, const idx *shape) {
    static idx nothing[8];
    static Py_buffer none = {.shape = nothing, .strides = nothing};
    Py_buffer *view = &arrays->views[arrays->count];
    if (arrays->failed || PyObject_GetBuffer(object, view, PyBUF_RECORDS_RO | access) < 0) {
        arrays->failed = 1;
        return &none;
    }
    arrays->count++;
    int fits = view->ndim == ndim && strcmp(view->format, format) == 0;
    idx stride = view->itemsize;
    for (int axis = ndim - 1; fits && axis >= 0; axis--) {
        fits = shape[axis] == ANY || shape[axis] == view->shape[axis];
        if (axis >= ndim - dense && view->shape[axis] > 1 && view->len)
            fits &= view->strides[axis] == stride;
        stride *= view->shape[axis];
    }
    require(arrays, fits, name);
    return fits ? view : &none;
}
#define TAKE(arrays, object, access, format, dense, ...) \
    take(arrays, object, #object, access, format, dense, \
         sizeof((idx[]){__VA_ARGS__}) / sizeof(idx), (idx[]){__VA_ARGS__})

/* Borrows `count` integers, each from 0 up to `limit`. */
static inline Py_buffer *take_indices(Arrays *arrays, PyObject *indices, idx count, idx limit) {
    Py_buffer *view = TAKE(arrays, indices, READ, "i", 1, count);
    int inside = 1;
    for (idx i = 0; i < view->shape[0]; i++) inside &= ((uint32_t *)view->buf)[i] < limit;
    require(arrays, inside, "an index is out of range");
    return view;
}

/* Borrows a port of this shape, or returns NULL for any other object. */
static inline const Port *take_port(Arrays *arrays, PyObject *object, idx places, idx rows,
                                    idx pieces) {
    const Port *port = port_of(object);
    require(arrays, !port || (port->places == places && port->rows == rows && port->pieces == pieces),
            "port");
    return port;
}

/* The address of `view[i, j]`. */
INLINE void *at(const Py_buffer *view, idx i, idx j) {
    return (char *)view->buf + i * view->strides[0] + j * view->strides[1];
}

/* Gives the arrays back. Returns None, or NULL if the call failed. */
static inline PyObject *finish(Arrays *arrays) {
    while (arrays->count) PyBuffer_Release(&arrays->views[--arrays->count]);
    return arrays->failed ? NULL : Py_NewRef(Py_None);
}

/* What a "nearhit.line_reader" capsule points at. It is shown lines while they are in the cache. */
typedef struct Reader {
    void (*read)(const struct Reader *, idx y, idx z, const float *line, idx n);
} Reader;

/* Reads such a capsule or None, as a converter of `PyArg_ParseTuple`. */
static inline int take_reader(PyObject *capsule, Reader **reader) {
    *reader = capsule == Py_None ? NULL : PyCapsule_GetPointer(capsule, "nearhit.line_reader");
    return capsule == Py_None || *reader;
}

#define MODULE(name, ...)                                                         \
    static PyMethodDef methods[] = {__VA_ARGS__, {NULL}};                         \
    static PyModuleDef module = {PyModuleDef_HEAD_INIT, #name, NULL, 0, methods}; \
    PyMODINIT_FUNC PyInit_##name(void) { return PyModuleDef_Init(&module); }
#define METHOD(name) {#name, py_##name, METH_VARARGS, NULL}
