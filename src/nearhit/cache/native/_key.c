/* The two hot loops of deciding: folding an input into its key, and inner products of keys. */
#include "fold.h"

static PyObject *fold(PyObject *self, PyObject *args) {
    PyObject *source, *result = NULL;
    Py_buffer data, signs, keys;
    unsigned long long seed, first_line;
    int digesting = 0;
    if (!PyArg_ParseTuple(args, "OKy*Kw*|p", &source, &first_line, &signs, &seed, &keys, &digesting))
        return NULL;
    if (PyObject_GetBuffer(source, &data, PyBUF_RECORDS_RO) == 0) {
        int usable = data.ndim == 3 && (!strcmp(data.format, "f") || !strcmp(data.format, "d")) &&
                     data.shape[1] > 0 && data.shape[2] > 0 &&
                     (data.shape[2] == 1 || data.strides[2] == data.itemsize) &&
                     signs.len == SIGN_BYTES && (!digesting || data.shape[0] == 1);
        Py_ssize_t unit = usable ? data.shape[1] * WIDTH * sizeof(float) : 0;
        if (!usable || keys.len % unit || keys.len / unit > MAX_FOLDS) {
            PyErr_SetString(PyExc_ValueError, "fold needs float lines [r, m, n] and keys [m, K]");
        } else {
            Sketch sketch = {signs.buf, seed, keys.len / unit};
            double squares = 0;
            Checksum checksum;
            checksum_start(&checksum, seed);
            Py_BEGIN_ALLOW_THREADS
            /* A few rows at a time, so that memory is read nearly in order. */
            Py_ssize_t segments = (data.shape[2] + WIDTH - 1) / WIDTH;
            Py_ssize_t rows = (BATCH + segments - 1) / segments;
            for (Py_ssize_t y = 0; y < data.shape[0]; y += rows)
                for (Py_ssize_t m = 0; m < data.shape[1]; m++)
                    squares += fold_lines(
                        &sketch, (char *)data.buf + y * data.strides[0] + m * data.strides[1],
                        Py_MIN(rows, data.shape[0] - y), data.strides[0], data.shape[2],
                        data.itemsize, (first_line + y) * segments,
                        (float *)keys.buf + m * sketch.folds * WIDTH, digesting ? &checksum : NULL);
            Py_END_ALLOW_THREADS
            result = Py_BuildValue("dK", squares, checksum_end(&checksum, data.len));
        }
        PyBuffer_Release(&data);
    }
    PyBuffer_Release(&signs);
    PyBuffer_Release(&keys);
    return result;
}

ALSO_FOR("fma") static double dot(const float *a, const float *b, Py_ssize_t size) {
    double lanes[32] = {0}, sum = 0;
    for (Py_ssize_t i = 0; i < size; i += 32)
        for (int c = 0; c < 32; c++) lanes[c] += (double)a[i + c] * b[i + c];
    for (int c = 0; c < 8; c++) sum += (lanes[c] + lanes[8 + c]) + (lanes[16 + c] + lanes[24 + c]);
    return sum;
}

static PyObject *gram(PyObject *self, PyObject *args) {
    Py_buffer keys, stored, out;
    Py_ssize_t count, depth, size;
    if (!PyArg_ParseTuple(args, "y*y*nnnw*", &keys, &stored, &count, &depth, &size, &out))
        return NULL;
    Py_ssize_t side = depth + 1;
    int usable = size > 0 && size % 32 == 0 && depth >= 0 && keys.len == count * size * 4 &&
                 stored.len == depth * keys.len && out.len == count * side * side * 8;
    for (Py_ssize_t p = 0; usable && p < count; p++) {
        double *products = (double *)out.buf + p * side * side;
        const float *key = (float *)keys.buf + p * size;
        const float *others = (float *)stored.buf + p * depth * size;
        for (Py_ssize_t i = 0; i < side; i++)
            for (Py_ssize_t j = 0; j <= i; j++)
                products[i * side + j] = products[j * side + i] =
                    dot(i ? others + (i - 1) * size : key, j ? others + (j - 1) * size : key, size);
    }
    PyBuffer_Release(&keys);
    PyBuffer_Release(&stored);
    PyBuffer_Release(&out);
    if (!usable) return PyErr_Format(PyExc_ValueError, "gram was given arrays that do not match");
    return Py_NewRef(Py_None);
}

static PyObject *product(PyObject *self, PyObject *args) {
    Py_buffer a, b;
    if (!PyArg_ParseTuple(args, "y*y*", &a, &b)) return NULL;
    Py_ssize_t size = Py_MIN(a.len, b.len) / sizeof(float), i = size / 32 * 32;
    double sum = dot(a.buf, b.buf, i);
    for (; i < size; i++) sum += (double)((float *)a.buf)[i] * ((float *)b.buf)[i];
    PyBuffer_Release(&a);
    PyBuffer_Release(&b);
    return PyFloat_FromDouble(sum);
}

static PyMethodDef methods[] = {
    {"fold", fold, METH_VARARGS, NULL},
    {"gram", gram, METH_VARARGS, NULL},
    {"product", product, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_key", NULL, -1, methods};

PyMODINIT_FUNC PyInit__key(void) {
    PyObject *made = PyModule_Create(&module);
    if (made && (PyModule_AddIntConstant(made, "WIDTH", WIDTH) ||
                 PyModule_AddIntConstant(made, "OFFSETS", OFFSETS)))
        Py_CLEAR(made);
    return made;
}
