/* The XOR of a buffer's stripes. Agents write packs too, and have no NumPy. */
#include "../cache/native/native.h"

ALSO_FOR("avx2")
static void add(uint8_t *restrict sum, const uint8_t *restrict data, Py_ssize_t width, Py_ssize_t size) {
    for (const uint8_t *end = data + size; data < end; data += width)
        for (Py_ssize_t i = 0; i < width; i++) sum[i] ^= data[i];
}

static PyObject *fold(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(sum), BORROWED(data);
    if (!PyArg_ParseTuple(args, "w*y*", &sum, &data)) return NULL;
    if (!sum.len || data.len % sum.len) return PyErr_Format(PyExc_ValueError, "the data is not whole stripes");
    PyThreadState *waiting = data.len > BRIEF ? PyEval_SaveThread() : NULL;
    add(sum.buf, data.buf, sum.len, data.len);
    if (waiting) PyEval_RestoreThread(waiting);
    return Py_NewRef(Py_None);
}

MODULE(_parity, METHOD(fold))
