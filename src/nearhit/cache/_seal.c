/* Checksums of results that stay where they were computed, and their keys in the same pass. */
#include "fold.h"

#include <time.h>

#pragma GCC diagnostic ignored "-Wunused-function" /* only verifying is needed of it */
#include "checksum.h"

enum { CHUNK = 16 << 10, PIECE = 4 << 20 };

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

/* Returns the checksum, and sets `slowest` to the longest time that any 4 MB took. */
static uint64_t seal_one(const Sketch *sketch, const char *data, Py_ssize_t size, uint64_t seed,
                         float *key, double *slowest) {
    Checksum checksum;
    checksum_start(&checksum, seed);
    *slowest = 0;
    for (Py_ssize_t piece = 0; piece < size; piece += PIECE) {
        double started = now();
        for (Py_ssize_t at = piece; at < Py_MIN(size, piece + PIECE); at += CHUNK) {
            Py_ssize_t run = Py_MIN(CHUNK, size - at);
            consume(&checksum, data + at, run, VERIFY, 0, NULL, NULL, 0);
            if (key) fold_lines(sketch, data + at, 1, 0, run / 4, 4, at / 4 / WIDTH, key);
        }
        double taken = now() - started;
        *slowest = Py_MAX(*slowest, taken);
    }
    return checksum_end(&checksum, size);
}

static int usable(const Py_buffer *results, const Py_buffer *chosen) {
    if (results->ndim != 2 || strcmp(results->format, "f")) return 0;
    for (Py_ssize_t i = 0; i < chosen->len / 8; i++)
        if (((uint64_t *)chosen->buf)[i] >= (uint64_t)results->shape[0]) return 0;
    return results->shape[1] < 2 || results->strides[1] == 4;
}

static PyObject *seal(PyObject *self, PyObject *args) {
    PyObject *source;
    Py_buffer results, chosen, signs, sums, seconds, keys;
    unsigned long long seed;
    if (!PyArg_ParseTuple(args, "Oy*y*Kw*w*w*", &source, &chosen, &signs, &seed, &sums, &seconds,
                          &keys))
        return NULL;
    Py_ssize_t count = chosen.len / 8;
    if (PyObject_GetBuffer(source, &results, PyBUF_RECORDS_RO) == 0) {
        if (!usable(&results, &chosen) || signs.len != SIGN_BYTES || sums.len != chosen.len ||
            seconds.len != chosen.len || (keys.len && keys.len != count * WIDTH * 4)) {
            PyErr_SetString(PyExc_ValueError, "seal needs rows of float32 and outputs to match");
        } else {
            Sketch sketch = {signs.buf, seed, 1};
            Py_BEGIN_ALLOW_THREADS
            for (Py_ssize_t i = 0; i < count; i++) {
                int64_t row = ((int64_t *)chosen.buf)[i];
                ((uint64_t *)sums.buf)[i] = seal_one(
                    &sketch, (char *)results.buf + row * results.strides[0], 4 * results.shape[1],
                    mix(seed + row), keys.len ? (float *)keys.buf + i * WIDTH : NULL,
                    (double *)seconds.buf + i);
            }
            Py_END_ALLOW_THREADS
        }
        PyBuffer_Release(&results);
    }
    Py_buffer *held[] = {&chosen, &signs, &sums, &seconds, &keys};
    for (size_t i = 0; i < sizeof held / sizeof *held; i++) PyBuffer_Release(held[i]);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {{"seal", seal, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_seal", NULL, -1, methods};

PyMODINIT_FUNC PyInit__seal(void) { return PyModule_Create(&module); }
