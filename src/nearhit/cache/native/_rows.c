/* A checksum for each row of a split operator's results. `local/rows.py` describes the call. */
#include "checksum.h"

#include <time.h>

enum { TIMED_BYTES = 4 << 20 };

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static uint64_t sum_of(const char *row, size_t size) {
    Checksum checksum;
    checksum_start(&checksum, 0);
    consume(&checksum, row, size, VERIFY, 0, NULL, NULL, 0);
    return checksum_end(&checksum, size);
}

static PyObject *checksums(PyObject *self, PyObject *args) {
    PyObject *array;
    Py_buffer BORROWED(kept), BORROWED(places), BORROWED(sums), BORROWED(seconds);
    if (!PyArg_ParseTuple(args, "Oy*w*w*", &array, &places, &sums, &seconds) ||
        PyObject_GetBuffer(array, &kept, PyBUF_STRIDED_RO))
        return NULL;
    const int64_t *place = places.buf;
    Py_ssize_t count = places.len / 8;
    int usable = kept.ndim == 3 && (kept.shape[2] < 2 || kept.strides[2] == kept.itemsize) &&
                 sums.len == 8 * count * kept.shape[1] && seconds.len == 8 * count;
    for (Py_ssize_t i = 0; i < count && usable; i++) usable = (uint64_t)place[i] < (uint64_t)kept.shape[0];
    if (!usable) return PyErr_Format(PyExc_ValueError, "the rows' arrays do not match");
    Py_BEGIN_ALLOW_THREADS
    size_t size = kept.shape[2] * kept.itemsize;
    for (Py_ssize_t i = 0, rows = kept.shape[1]; i < count; i++) {
        double *longest = (double *)seconds.buf + i, began = now();
        for (Py_ssize_t r = 0; r < rows; r++) {
            const char *row = (char *)kept.buf + place[i] * kept.strides[0] + r * kept.strides[1];
            ((uint64_t *)sums.buf)[i * rows + r] = sum_of(row, size);
            if (r + 1 < rows && (r + 1) * size / TIMED_BYTES == r * size / TIMED_BYTES) continue;
            double ended = now();
            *longest = Py_MAX(*longest, ended - began), began = ended;
        }
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

MODULE(_rows, METHOD(checksums))
