/* Passes over the rows of a split operator's pieces, each row with a checksum of its own: sealing,
 * verifying, and rounding differences to a few bits. `local/rows.py` describes the calls. */
#include "fold.h"

#include <time.h>

enum { SEAL, CHECK, SEND, OPEN, ANSWER, TAKE };
enum { BLOCK = 32, OWED_BITS = 16, PIECE = 4 << 20 };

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

/* A block is the top 16 bits of a float `unit`, then integers that count units from the lowest. */
INLINE size_t block_bytes(int bits) { return 2 + BLOCK * bits / 8; }

/* Rounds `values` into a block, and leaves in them what the rounding lost. */
INLINE void pack(float *restrict values, uint8_t *restrict block, const int bits) {
    union { float value[BLOCK]; int32_t word[BLOCK]; } copy;
    union { float value; uint32_t word; } unit;
    const float half = 1 << (bits - 1);
    int32_t most = 0, levels[BLOCK];
    memcpy(&copy, values, sizeof copy);
    for (int i = 0; i < BLOCK; i++) most = Py_MAX(most, copy.word[i] & INT32_MAX);
    unit.word = most, unit.value *= 1.001f / half;
    uint16_t top = unit.value < 1e-35f ? 0 : Py_MIN(unit.word + 0xFFFF, INT32_MAX) >> 16;
    unit.word = (uint32_t)top << 16;
    const float step = unit.value, inverse = top ? 1 / step : 0;
    for (int i = 0; i < BLOCK; i++) {
        levels[i] = (int32_t)(values[i] * inverse + half);
        values[i] -= (levels[i] - (half - 0.5f)) * step;
    }
    memcpy(block, &top, 2), block += 2;
    if (bits == 4)
        for (int i = 0; i < BLOCK / 2; i++) block[i] = levels[i] | levels[i + BLOCK / 2] << 4;
    for (int byte = 0; byte < bits / 8; byte++)
        for (int i = 0; i < BLOCK; i++) block[byte * BLOCK + i] = levels[i] >> 8 * byte;
}

INLINE void unpack(const uint8_t *restrict block, float *restrict values, const int bits) {
    union { uint32_t word; float value; } unit = {(uint32_t)(block[0] | block[1] << 8) << 16};
    const float middle = (1 << (bits - 1)) - 0.5f, step = unit.value;
    block += 2;
    if (bits == 4)
        for (int i = 0; i < BLOCK / 2; i++) {
            values[i] = ((block[i] & 15) - middle) * step;
            values[i + BLOCK / 2] = ((block[i] >> 4) - middle) * step;
        }
    else
        for (int i = 0; i < BLOCK; i++)
            values[i] = ((block[i] | (bits == 16 ? block[BLOCK + i] << 8 : 0)) - middle) * step;
}

/* One block's `count` values. `kept` is what is stored between calls, and `given` this call's. */
INLINE void code_block(const int action, const int bits, const int count, const float *given,
                       float *kept, uint8_t *owed, uint8_t *block, float *restrict squares) {
    float d[BLOCK] = {0};
    if (action == SEND) {
        for (int i = 0; i < count; i++) d[i] = given[i] - kept[i];
        pack(d, block, bits);
        for (int i = 0; i < count; i++) kept[i] = given[i] - d[i];
    } else if (action == ANSWER) {
        unpack(owed, d, OWED_BITS);
        for (int i = 0; i < count; i++) d[i] += given[i];
        pack(d, block, bits), pack(d, owed, OWED_BITS);
    } else {
        unpack(block, d, bits);
        for (int i = 0; i < count; i++) {
            float value = kept[i] = action == TAKE ? kept[i] + d[i] : d[i];
            if (action == TAKE) squares[i] += d[i] * d[i], squares[BLOCK + i] += value * value;
        }
    }
}

INLINE void code_blocks(const int action, const int bits, Py_ssize_t width, const float *given,
                        char *kept, uint8_t *codes, double *totals) {
    float squares[2 * BLOCK] = {0};
    Py_ssize_t b = 0, whole = width / BLOCK;
#define AT(b) given + b * BLOCK, (float *)kept + b * BLOCK, \
        (uint8_t *)kept + b * block_bytes(OWED_BITS), codes + b * block_bytes(bits), squares
    for (; b < whole; b++) code_block(action, bits, BLOCK, AT(b));
    if (width % BLOCK) code_block(action, bits, width % BLOCK, AT(b));
    for (int i = 0; i < 2 * BLOCK && action == TAKE; i++) totals[i / BLOCK] += squares[i];
}

ALSO_FOR("avx2") static void code_row(int action, int bits, Py_ssize_t width, const float *given,
                                      char *kept, uint8_t *codes, double *totals) {
#define CASE(a, b) if (action == a && bits == b) code_blocks(a, b, width, given, kept, codes, totals);
#define CASES(a) CASE(a, 4) CASE(a, 8) CASE(a, 16)
    CASES(SEND) CASES(OPEN) CASES(ANSWER) CASES(TAKE)
}

INLINE char *row_of(const Py_buffer *view, Py_ssize_t place, Py_ssize_t row) {
    return (char *)view->buf + place * view->strides[0] + row * view->strides[1];
}

/* Whether `view` is [places, rows, ...] like `like`, with rows of `bytes` side by side. */
static int fits(const Py_buffer *view, const Py_buffer *like, size_t bytes) {
    return view->ndim == 3 && view->shape[0] == like->shape[0] && view->shape[1] == like->shape[1] &&
           (size_t)(view->shape[2] * view->itemsize) == bytes &&
           (view->shape[2] == 1 || view->strides[2] == view->itemsize);
}

static PyObject *run(PyObject *self, PyObject *args) {
    enum { KEPT, SUMS, GIVEN, CODES, ARRAYS };
    PyObject *arrays[ARRAYS];
    Py_buffer views[ARRAYS] = {0}, places, found, signs, keys;
    Py_ssize_t width;
    unsigned long long seed;
    int action, bits, usable = 1;
    if (!PyArg_ParseTuple(args, "iinOOOOy*w*y*Kw*", &action, &bits, &width, arrays, arrays + 1,
                          arrays + 2, arrays + 3, &places, &found, &signs, &seed, &keys))
        return NULL;
    Py_ssize_t count = places.len / 8, blocks = (width + BLOCK - 1) / BLOCK;
    Py_ssize_t segments = (width + WIDTH - 1) / WIDTH;
    size_t size = 4 * (action == ANSWER ? (blocks * block_bytes(OWED_BITS) + 3) / 4 : (size_t)width);
    size_t bytes[ARRAYS] = {size, 8, 4 * width, blocks * block_bytes(bits)};
    int used[ARRAYS] = {1, action != OPEN, action == SEND || action == ANSWER, action >= SEND};
    for (int i = 0; i < ARRAYS && usable; i++)
        usable = !used[i] || (!PyObject_GetBuffer(arrays[i], views + i, i == GIVEN
                                  ? PyBUF_STRIDED_RO : PyBUF_STRIDED) && fits(views + i, views, bytes[i]));
    const int64_t *place = places.buf;
    for (Py_ssize_t i = 0; i < count && usable; i++) usable = (uint64_t)place[i] < (uint64_t)views->shape[0];
    Sketch sketch = {signs.buf, seed, 1};
    usable = usable && width > 0 && found.len == count * 4 * 8 &&
             (!keys.len || (action == SEAL && keys.len == count * WIDTH * 4 && signs.len == SIGN_BYTES));
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < count && usable; i++) {
        double *figures = (double *)found.buf + 4 * i, began = now(); /* as `rows.Found` */
        for (Py_ssize_t r = 0, rows = views->shape[1]; r < rows; r++) {
            char *row[ARRAYS];
            for (int a = 0; a < ARRAYS; a++) row[a] = used[a] ? row_of(views + a, place[i], r) : NULL;
            uint64_t *sum = (uint64_t *)row[SUMS];
            if (action != SEAL && action != OPEN) figures[0] += *sum != sum_of(row[KEPT], size);
            if (action >= SEND)
                code_row(action, bits, width, (float *)row[GIVEN], row[KEPT], (uint8_t *)row[CODES], figures + 2);
            if (action != CHECK && action != OPEN) *sum = sum_of(row[KEPT], size);
            if (keys.len)
                fold_lines(&sketch, row[KEPT], 1, 0, width, 4, r * segments,
                           (float *)keys.buf + i * WIDTH, NULL);
            if (r + 1 < rows && (r + 1) * size / PIECE == r * size / PIECE) continue;
            double ended = now();
            figures[1] = Py_MAX(figures[1], ended - began), began = ended;
        }
    }
    Py_END_ALLOW_THREADS
    for (int i = 0; i < ARRAYS; i++) PyBuffer_Release(views + i);
    PyBuffer_Release(&places), PyBuffer_Release(&found), PyBuffer_Release(&signs), PyBuffer_Release(&keys);
    if (usable) return Py_NewRef(Py_None);
    return PyErr_Occurred() ? NULL : PyErr_Format(PyExc_ValueError, "the rows' arrays do not match");
}

static PyMethodDef methods[] = {{"run", run, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_rows", NULL, 0, methods};

PyMODINIT_FUNC PyInit__rows(void) { return PyModuleDef_Init(&module); }
