/* The hot loops of deciding: an input's key, and inner products. */
#include "dot.h"
#include "fold.h"

static PyObject *fold(PyObject *self, PyObject *args) {
    PyObject *source;
    Py_buffer BORROWED(data), BORROWED(signs), BORROWED(keys);
    unsigned long long seed, first_line;
    if (!PyArg_ParseTuple(args, "OKy*Kw*", &source, &first_line, &signs, &seed, &keys) ||
        PyObject_GetBuffer(source, &data, PyBUF_RECORDS_RO))
        return NULL;
    int usable = data.ndim == 3 && (!strcmp(data.format, "f") || !strcmp(data.format, "d")) &&
                 data.shape[1] > 0 && data.shape[2] > 0 &&
                 (data.shape[2] == 1 || data.strides[2] == data.itemsize) &&
                 signs.len == SIGN_BYTES;
    Py_ssize_t unit = usable ? data.shape[1] * WIDTH * sizeof(float) : 0;
    if (!usable || !keys.len || keys.len % unit || keys.len / unit > MAX_FOLDS)
        return PyErr_Format(PyExc_ValueError, "fold needs float lines [r, m, n] and keys [m, K]");
    Sketch sketch = {signs.buf, seed, keys.len / unit};
    double squares = 0;
    PyThreadState *thread = data.len > BRIEF ? PyEval_SaveThread() : NULL;
    /* A few rows at a time, so that memory is read nearly in order. */
    Py_ssize_t segments = (data.shape[2] + WIDTH - 1) / WIDTH;
    Py_ssize_t rows = (BATCH + segments - 1) / segments;
    for (Py_ssize_t y = 0; y < data.shape[0]; y += rows)
        for (Py_ssize_t m = 0; m < data.shape[1]; m++)
            squares += fold_lines(
                &sketch, (char *)data.buf + y * data.strides[0] + m * data.strides[1],
                Py_MIN(rows, data.shape[0] - y), data.strides[0], data.shape[2],
                data.itemsize, (first_line + y) * segments,
                (float *)keys.buf + m * sketch.folds * WIDTH);
    if (thread) PyEval_RestoreThread(thread);
    return PyFloat_FromDouble(squares);
}

static PyObject *fold_whole(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(data), BORROWED(signs), BORROWED(key);
    unsigned long long seed;
    int item;
    if (!PyArg_ParseTuple(args, "y*iy*Kw*", &data, &item, &signs, &seed, &key)) return NULL;
    Sketch sketch = {signs.buf, seed, key.len / (WIDTH * sizeof(float))};
    if ((item != 4 && item != 8) || signs.len != SIGN_BYTES || sketch.folds > MAX_FOLDS)
        return PyErr_Format(PyExc_ValueError, "fold_whole needs floats and a key");
    memset(key.buf, 0, key.len);
    PyThreadState *thread = data.len > BRIEF ? PyEval_SaveThread() : NULL;
    double squares = fold_lines(&sketch, data.buf, 1, 0, data.len / item, item, 0, key.buf);
    if (thread) PyEval_RestoreThread(thread);
    return PyFloat_FromDouble(sqrt(squares));
}

/* Another module's loop can have lines folded while they are in the CPU's cache. It gets a capsule
 * that points at a function, which is to be called with the same pointer. */
#define NAME "nearhit.line_reader"
typedef struct Folder {
    void (*read)(const struct Folder *, Py_ssize_t y, Py_ssize_t m, const float *, Py_ssize_t n);
    Sketch sketch;
    unsigned long long first_row;
    Py_buffer signs, keys;
} Folder;

static void fold_line(const Folder *f, Py_ssize_t y, Py_ssize_t m, const float *line, Py_ssize_t n) {
    Py_ssize_t size = f->sketch.folds * WIDTH, segments = (n + WIDTH - 1) / WIDTH;
    if ((m + 1) * size * (Py_ssize_t)sizeof(float) > f->keys.len) return;
    const uint64_t first = (f->first_row + y) * segments;
    float *key = (float *)f->keys.buf + m * size;
    if (n % WIDTH) fold_lines(&f->sketch, (const char *)line, 1, 0, n, sizeof(float), first, key);
    else fold_near_line(&f->sketch, line, segments, first, key);
}

static void release(PyObject *capsule) {
    Folder *f = PyCapsule_GetPointer(capsule, NAME);
    PyBuffer_Release(&f->signs), PyBuffer_Release(&f->keys), PyMem_Free(f);
}

static PyObject *folder(PyObject *self, PyObject *args) {
    Folder *f = PyMem_Calloc(1, sizeof(Folder));
    PyObject *capsule = f ? PyCapsule_New(f, NAME, release) : PyErr_NoMemory();
    unsigned long long seed;
    int folds;
    if (capsule &&
        PyArg_ParseTuple(args, "Ky*Kiw*", &f->first_row, &f->signs, &seed, &folds, &f->keys)) {
        f->read = fold_line, f->sketch = (Sketch){f->signs.buf, seed, folds};
        if (f->signs.len == SIGN_BYTES && folds > 0 && folds <= MAX_FOLDS) return capsule;
        PyErr_SetString(PyExc_ValueError, "folder was given a sketch that it can't use");
    }
    Py_XDECREF(capsule);
    return NULL;
}

ALSO_FOR("fma") static double dot_doubles(const double *a, const double *b, size_t n) {
    double sum = 0;
#pragma omp simd reduction(+ : sum) simdlen(16)
    for (size_t i = 0; i < n; i++) sum += a[i] * b[i];
    return sum;
}

static PyObject *product(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(a), BORROWED(b);
    int doubles = 0;
    if (!PyArg_ParseTuple(args, "y*y*|p", &a, &b, &doubles)) return NULL;
    size_t size = Py_MIN(a.len, b.len);
    return PyFloat_FromDouble(doubles ? dot_doubles(a.buf, b.buf, size / sizeof(double))
                                      : dot(a.buf, b.buf, size / sizeof(float)));
}

MODULE(_key, METHOD(fold), METHOD(fold_whole), METHOD(folder), METHOD(product))
