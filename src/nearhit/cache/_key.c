/* The two hot loops of deciding: folding an input into its key, and inner products of keys. */
#include <Python.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__)
#define CLONED __attribute__((target_clones("avx512f", "arch=haswell", "default")))
#else
#define CLONED
#endif

enum {
    WIDTH = 128,    /* buckets of one fold, and values of one segment */
    OFFSETS = 1024, /* places in the table where a segment's run of signs may start */
    BATCH = 16,     /* segments gathered before they are folded */
    MAX_FOLDS = 8,
    LANES = 8,
};

#define UNROLLED _Pragma("GCC unroll 16")
typedef float Lanes __attribute__((vector_size(4 * LANES), aligned(4), may_alias));

typedef struct {
    const float *signs; /* OFFSETS + WIDTH random signs, then the same negated */
    uint64_t seed;
    int folds;
} Sketch;

static inline uint64_t mix(uint64_t z) {
    z = (z ^ (z >> 30)) * 0xBF58476D1CE4E5B9u;
    z = (z ^ (z >> 27)) * 0x94D049BB133111EBu;
    return z ^ (z >> 31);
}

/* Each segment is held twice in a row, so that a rotation is only an offset. */
static inline __attribute__((always_inline)) void
fold_batch(const Sketch *sketch, float batch[][2 * WIDTH], int count, uint64_t first, float *key) {
    for (int fold = 0; fold < sketch->folds; fold++) {
        const float *values[BATCH], *signs[BATCH];
        for (int s = 0; s < count; s++) {
            uint64_t bits = mix(sketch->seed + ((first + s) * MAX_FOLDS + fold) * 0x9E3779B97F4A7C15u);
            values[s] = batch[s] + bits % WIDTH;
            signs[s] = sketch->signs + (bits >> 16) % OFFSETS + (bits >> 63) * (OFFSETS + WIDTH);
        }
        for (int half = 0; half < WIDTH; half += WIDTH / 2) {
            Lanes sum[WIDTH / 2 / LANES] = {0};
            for (int s = 0; s < count; s++) {
                UNROLLED for (int v = 0; v < WIDTH / 2 / LANES; v++)
                    sum[v] += ((Lanes *)(signs[s] + half))[v] * ((Lanes *)(values[s] + half))[v];
            }
            UNROLLED for (int v = 0; v < WIDTH / 2 / LANES; v++)
                ((Lanes *)(key + fold * WIDTH + half))[v] += sum[v];
        }
    }
}

/* Adds `lines` lines of `length` values to a key, and returns the sum of their squares. */
CLONED static double fold_lines(const Sketch *sketch, const char *data, Py_ssize_t lines,
                                Py_ssize_t stride, Py_ssize_t length, Py_ssize_t item,
                                uint64_t first_line, float *key) {
    _Alignas(64) float batch[BATCH][2 * WIDTH];
    Lanes squares = {0};
    _Alignas(64) float converted[WIDTH];
    uint64_t first = first_line * ((length + WIDTH - 1) / WIDTH);
    Py_ssize_t ahead = lines > 1 ? stride * (1 + 4096 / (length * item)) : 4096;
    double total = 0;
    int count = 0;
    for (Py_ssize_t line = 0; line < lines; line++) {
        for (Py_ssize_t start = 0; start < length; start += WIDTH) {
            const char *source = data + line * stride + start * item;
            Py_ssize_t taken = length - start < WIDTH ? length - start : WIDTH;
            for (int b = 0; b < WIDTH * item; b += 64) __builtin_prefetch(source + ahead + b);
            const float *values = (const float *)source;
            if (item == 8 || taken < WIDTH) {
                if (item == 8)
                    for (int c = 0; c < taken; c++) converted[c] = ((const double *)source)[c];
                else
                    memcpy(converted, source, taken * sizeof(float));
                memset(converted + taken, 0, (WIDTH - taken) * sizeof(float));
                values = converted;
            }
            Lanes square = {0};
            UNROLLED for (int v = 0; v < WIDTH / LANES; v++) {
                Lanes value = ((Lanes *)values)[v];
                ((Lanes *)batch[count])[v] = ((Lanes *)(batch[count] + WIDTH))[v] = value;
                square += value * value;
            }
            squares += square;
            if (++count < BATCH) continue;
            fold_batch(sketch, batch, count, first, key);
            first += count;
            count = 0;
            for (int c = 0; c < LANES; c++) total += squares[c];
            squares = (Lanes){0};
        }
    }
    fold_batch(sketch, batch, count, first, key);
    for (int c = 0; c < LANES; c++) total += squares[c];
    return total;
}

static PyObject *fold(PyObject *self, PyObject *args) {
    PyObject *source, *result = NULL;
    Py_buffer data, signs, keys;
    unsigned long long seed, first_line;
    if (!PyArg_ParseTuple(args, "OKy*Kw*", &source, &first_line, &signs, &seed, &keys)) return NULL;
    if (PyObject_GetBuffer(source, &data, PyBUF_RECORDS_RO) == 0) {
        int usable = data.ndim == 3 && (!strcmp(data.format, "f") || !strcmp(data.format, "d")) &&
                     data.shape[1] > 0 && data.shape[2] > 0 &&
                     (data.shape[2] == 1 || data.strides[2] == data.itemsize) &&
                     signs.len == 2 * (OFFSETS + WIDTH) * sizeof(float);
        Py_ssize_t unit = usable ? data.shape[1] * WIDTH * sizeof(float) : 0;
        if (!usable || keys.len % unit || keys.len / unit > MAX_FOLDS) {
            PyErr_SetString(PyExc_ValueError, "fold needs float lines [r, m, n] and keys [m, K]");
        } else {
            Sketch sketch = {signs.buf, seed, keys.len / unit};
            double squares = 0;
            Py_BEGIN_ALLOW_THREADS
            for (Py_ssize_t m = 0; m < data.shape[1]; m++)
                squares += fold_lines(&sketch, (char *)data.buf + m * data.strides[1], data.shape[0],
                                      data.strides[0], data.shape[2], data.itemsize, first_line,
                                      (float *)keys.buf + m * sketch.folds * WIDTH);
            Py_END_ALLOW_THREADS
            result = PyFloat_FromDouble(squares);
        }
        PyBuffer_Release(&data);
    }
    PyBuffer_Release(&signs);
    PyBuffer_Release(&keys);
    return result;
}

CLONED static double dot(const float *a, const float *b, Py_ssize_t size) {
    double lanes[32] = {0}, sum = 0;
    for (Py_ssize_t i = 0; i < size; i += 32)
        for (int c = 0; c < 32; c++) lanes[c] += (double)a[i + c] * b[i + c];
    for (int c = 0; c < 8; c++) sum += (lanes[c] + lanes[8 + c]) + (lanes[16 + c] + lanes[24 + c]);
    return sum;
}

static PyObject *gram(PyObject *self, PyObject *args) {
    Py_buffer keys, table, index, out;
    Py_ssize_t count, depth, size;
    if (!PyArg_ParseTuple(args, "y*y*y*nnnw*", &keys, &table, &index, &count, &depth, &size, &out))
        return NULL;
    const int64_t *rows = index.buf;
    Py_ssize_t side = depth + 1;
    int usable = size > 0 && size % 32 == 0 && depth >= 0 && keys.len == count * size * 4 &&
                 index.len == count * depth * 8 && out.len == count * side * side * 8;
    for (Py_ssize_t i = 0; usable && i < count * depth; i++) usable = rows[i] < table.len / size / 4;
    for (Py_ssize_t p = 0; usable && p < count; p++) {
        double *products = (double *)out.buf + p * side * side;
        const float *key = (float *)keys.buf + p * size;
        for (Py_ssize_t i = 0; i < side; i++)
            for (Py_ssize_t j = 0; j <= i; j++) {
                int64_t a = i ? rows[p * depth + i - 1] : 0, b = j ? rows[p * depth + j - 1] : 0;
                products[i * side + j] = products[j * side + i] =
                    a < 0 || b < 0 ? 0
                                   : dot(i ? (float *)table.buf + a * size : key,
                                         j ? (float *)table.buf + b * size : key, size);
            }
    }
    PyBuffer_Release(&keys);
    PyBuffer_Release(&table);
    PyBuffer_Release(&index);
    PyBuffer_Release(&out);
    if (!usable) return PyErr_Format(PyExc_ValueError, "gram was given arrays that do not match");
    return Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {
    {"fold", fold, METH_VARARGS, NULL},
    {"gram", gram, METH_VARARGS, NULL},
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
