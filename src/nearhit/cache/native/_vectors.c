/* Arithmetic on a few keys, and the two passes that a planned miss adds. They run with cold
 * processor caches, where each of NumPy's functions takes longer than a whole Gram matrix. */
#include "dot.h"

enum { MOST = 8 }; /* keys */

static PyObject *refuse(void) {
    if (!PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, "the keys are unlike, or too many");
    return NULL;
}

static PyObject *list_of(const double *numbers, Py_ssize_t count) {
    PyObject *list = PyList_New(count);
    for (Py_ssize_t i = 0; list && i < count; i++) {
        PyObject *number = PyFloat_FromDouble(numbers[i]);
        if (!number || PyList_SetItem(list, i, number)) Py_CLEAR(list);
    }
    return list;
}

/* Appends a row to a list. After a failure it has let go of the list, and returns NULL. */
static PyObject *with_row(PyObject *rows, const double *numbers, Py_ssize_t count) {
    PyObject *row = rows ? list_of(numbers, count) : NULL;
    if (!row || PyList_Append(rows, row)) Py_CLEAR(rows);
    Py_XDECREF(row);
    return rows;
}

typedef struct {
    Py_buffer views[MOST];
    Py_ssize_t count, length;
} Keys;

static void release_keys(Keys *keys) {
    while (keys->count) PyBuffer_Release(&keys->views[--keys->count]);
}

static int borrow_keys(Keys *keys, PyObject *list) {
    Py_ssize_t count = PyList_Size(list);
    for (keys->count = 0; keys->count < Py_MIN(count, MOST);) {
        Py_buffer *view = &keys->views[keys->count];
        if (PyObject_GetBuffer(PyList_GetItem(list, keys->count), view, PyBUF_SIMPLE)) return 0;
        keys->count++, keys->length = view->len / sizeof(float);
        if (view->len != keys->views->len || view->itemsize > 4) return 0;
    }
    return 0 < count && count <= MOST;
}

static PyObject *gram(PyObject *self, PyObject *args) {
    PyObject *list;
    if (!PyArg_ParseTuple(args, "O", &list)) return NULL;
    Keys keys __attribute__((cleanup(release_keys)));
    if (!borrow_keys(&keys, list)) return refuse();
    double products[MOST][MOST];
    PyObject *rows = PyList_New(0);
    for (Py_ssize_t i = 0; i < keys.count; i++) {
        for (Py_ssize_t j = i; j < keys.count; j++)
            products[i][j] = products[j][i] =
                dot(keys.views[i].buf, keys.views[j].buf, keys.length);
        rows = with_row(rows, products[i], keys.count);
    }
    return rows;
}

#define PASSES(type)                                                                          \
    typedef type Any_##type __attribute__((aligned(1), may_alias));                           \
    ALSO_FOR("avx2") static void aim_##type(Any_##type *out, const Any_##type *now,           \
                                            const Any_##type *last, type lead, size_t n) {    \
        for (size_t i = 0; i < n; i++) out[i] = now[i] + lead * (now[i] - last[i]);           \
    }                                                                                         \
    ALSO_FOR("avx2") static double peak_##type(const Any_##type *a, const Any_##type *b,      \
                                               size_t n) {                                    \
        type most = 0;                                                                        \
        _Pragma("omp simd reduction(max : most) simdlen(32)") for (size_t i = 0; i < n; i++) { \
            type apart = a[i] > b[i] ? a[i] - b[i] : b[i] - a[i];                             \
            most = apart > most ? apart : most;                                               \
        }                                                                                     \
        return most;                                                                          \
    }
PASSES(float)
PASSES(double)

static PyObject *aim(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(out), BORROWED(now), BORROWED(last);
    double lead;
    if (!PyArg_ParseTuple(args, "w*y*y*d", &out, &now, &last, &lead)) return NULL;
    if (out.len != now.len || out.len != last.len)
        return PyErr_Format(PyExc_ValueError, "aim needs three arrays of one size");
    PyThreadState *thread = out.len > BRIEF ? PyEval_SaveThread() : NULL;
    if (out.itemsize == 8) aim_double(out.buf, now.buf, last.buf, lead, out.len / 8);
    else aim_float(out.buf, now.buf, last.buf, lead, out.len / 4);
    if (thread) PyEval_RestoreThread(thread);
    return Py_NewRef(Py_None);
}

static PyObject *peak(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(a), BORROWED(b);
    if (!PyArg_ParseTuple(args, "y*y*", &a, &b)) return NULL;
    if (a.len != b.len || a.itemsize != b.itemsize) return PyFloat_FromDouble(INFINITY);
    PyThreadState *thread = a.len > BRIEF ? PyEval_SaveThread() : NULL;
    double most = a.itemsize == 8 ? peak_double(a.buf, b.buf, a.len / 8)
                                  : peak_float(a.buf, b.buf, a.len / 4);
    if (thread) PyEval_RestoreThread(thread);
    return PyFloat_FromDouble(most);
}

MODULE(_vectors, METHOD(gram), METHOD(aim), METHOD(peak))
