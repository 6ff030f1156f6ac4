/* The checksums of many pieces of one buffer, in one call and at the speed of memory. */
#include "../../cache/native/checksum.h"

static PyObject *of_pieces(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(buffer), BORROWED(pieces), BORROWED(sums);
    if (!PyArg_ParseTuple(args, "y*y*w*", &buffer, &pieces, &sums)) return NULL;
    const struct { int64_t offset, at, size; } *piece = pieces.buf;
    Py_ssize_t count = pieces.len / sizeof *piece;
    int usable = sums.len == count * (Py_ssize_t)sizeof(uint64_t);
    for (Py_ssize_t i = 0; i < count; i++)
        usable &= piece[i].at >= 0 && piece[i].size >= 0 && piece[i].size <= buffer.len - piece[i].at;
    if (!usable) return PyErr_Format(PyExc_ValueError, "the pieces do not match their buffers");
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < count; i++) {
        Checksum checksum;
        checksum_start(&checksum, 0);
        consume(&checksum, (char *)buffer.buf + piece[i].at, piece[i].size, VERIFY, 0, NULL, NULL, 0);
        ((uint64_t *)sums.buf)[i] = checksum_end(&checksum, piece[i].size);
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

MODULE(_checksums, METHOD(of_pieces))
