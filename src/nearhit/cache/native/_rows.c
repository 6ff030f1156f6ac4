/* Passes over the rows of a split operator's pieces, each row with a checksum of its own: sealing,
 * verifying, and rounding differences to a few bits. `local/rows.py` describes the calls. */
#include "checksum.h"

#include <time.h>

enum { SEAL, CHECK, SEND, OPEN, ANSWER, TAKE, CLOSE };
enum { BLOCK = 32, OWED_BITS = 16, PIECE = 4 << 20, TINY = 0x05000000, STRIP = 16, PARTS = BLOCK / VECTOR };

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

/* Adding SHIFT to a float leaves its nearest integer in the low bits. */
#define SHIFT 12582912.0f
#define CONVERT(v, Type) (Type){(v)[0], (v)[1], (v)[2], (v)[3], (v)[4], (v)[5], (v)[6], (v)[7]}
typedef int32_t Word __attribute__((aligned(1), may_alias)); /* a float's bits, or a nibble from each lane */
typedef uint32_t Words __attribute__((vector_size(4 * VECTOR)));
#define NIBBLE_SHIFTS (Words){0, 4, 8, 12, 16, 20, 24, 28}
typedef uint16_t Shorts __attribute__((vector_size(2 * VECTOR), aligned(1), may_alias));

/* Rounds `values` into blocks, and leaves in them what the rounding lost. Each lane's four integers
 * lie side by side, in shorts and then nibbles. Separate loops keep dependent chains short. */
INLINE void pack(Vector *values, uint8_t *block, int blocks, const int bits) {
    const float half = 1 << (bits - 1);
    float unit[STRIP] = {0}, inverse[STRIP];
    Word *word = (Word *)unit;
    for (int b = 0; b < blocks; b++) { /* magnitudes are ordered as their bits are */
        int32_t top = 0;
#pragma omp simd reduction(max : top)
        for (int i = 0; i < BLOCK; i++) top = Py_MAX(top, ((Word *)values)[b * BLOCK + i] & INT32_MAX);
        word[b] = top;
    }
    for (int b = 0; b < STRIP; b++) unit[b] *= 1.001f / half;
    for (int b = 0; b < STRIP; b++) {
        int32_t top = (Py_MIN(word[b], 0x7FC00000) + 0xFFFF) & 0x7FFF0000;
        word[b] = top < TINY ? 0 : top;
    }
    for (int b = 0; b < STRIP; b++) inverse[b] = unit[b] == 0 ? 0 : 1 / unit[b];
    for (int b = 0; b < blocks; b++, values += PARTS, block += block_bytes(bits)) {
        Words packed[2] = {0};
        const float step = unit[b], over = inverse[b];
        UNROLLED for (int p = 0; p < PARTS; p++) {
            Vector level = (values[p] * over + (half - 0.5f)) + SHIFT;
            values[p] -= ((level - SHIFT) - (half - 0.5f)) * step;
            packed[p * bits / 32] |= ((Words)level & ((1 << bits) - 1)) << p * bits % 32;
        }
        block[0] = word[b] >> 16, block[1] = word[b] >> 24;
        UNROLLED for (int i = 0; i < bits / 4; i++) ((Shorts *)(block + 2))[i] = CONVERT(packed[i / 2] >> i % 2 * 16, Shorts);
        UNROLLED for (int i = bits / 4 * 4; i < bits; i++) {
            Words n = (packed[0] >> 4 * i & 15) << NIBBLE_SHIFTS;
            ((Word *)(block + 2))[i] = n[0] | n[1] | n[2] | n[3] | n[4] | n[5] | n[6] | n[7];
        }
    }
}

INLINE void unpack(const uint8_t *block, Vector values[PARTS], const int bits) {
    union { uint32_t word; float value; } unit = {(uint32_t)(block[0] | block[1] << 8) << 16};
    Words packed[2] = {0};
    UNROLLED for (int i = 0; i < bits / 4; i++) packed[i / 2] |= CONVERT(((Shorts *)(block + 2))[i], Words) << i % 2 * 16;
    UNROLLED for (int i = bits / 4 * 4; i < bits; i++) packed[0] |= ((uint32_t)((Word *)(block + 2))[i] >> NIBBLE_SHIFTS & 15) << 4 * i;
    UNROLLED for (int p = 0; p < PARTS; p++) {
        Words level = packed[p * bits / 32] >> p * bits % 32 & ((1 << bits) - 1);
        values[p] = (((Vector)(level | (Words)((Vector){0} + SHIFT)) - SHIFT) - ((1 << (bits - 1)) - 0.5f)) * unit.value;
    }
}

/* One row, a strip of blocks at a time. `kept` is stored between calls, and `given` is this call's. */
INLINE void code_blocks(const int action, const int bits, Py_ssize_t width, const float *given,
                        char *kept, uint8_t *codes, double *totals) {
    _Alignas(64) float d[STRIP * BLOCK];
    const int read = action == ANSWER ? OWED_BITS : bits; /* the width of the codes that come in */
    for (Py_ssize_t first = 0; first < width; first += STRIP * BLOCK) {
        const int count = Py_MIN(width - first, STRIP * BLOCK), blocks = (count + BLOCK - 1) / BLOCK;
        const float *restrict new = given + first;
        float *restrict old = (float *)kept + first, added = 0, size = 0;
        uint8_t *block = codes + first / BLOCK * block_bytes(bits);
        uint8_t *owed = (uint8_t *)kept + first / BLOCK * block_bytes(OWED_BITS);
        for (int b = 0; b < blocks && action != SEND && action != CLOSE; b++)
            unpack((action == ANSWER ? owed : block) + b * block_bytes(read), (Vector *)d + b * PARTS, read);
        for (int i = count; i < blocks * BLOCK; i++) d[i] = 0;
        if (action == SEND || action == CLOSE) {
            for (int i = 0; i < count; i++) d[i] = action == SEND ? new[i] - old[i] : old[i];
            pack((Vector *)d, block, blocks, bits);
            for (int i = 0; i < count && action == SEND; i++) old[i] = new[i] - d[i];
        } else if (action == ANSWER) {
            for (int i = 0; i < count; i++) d[i] += new[i];
            pack((Vector *)d, block, blocks, bits), pack((Vector *)d, owed, blocks, OWED_BITS);
        } else if (action == OPEN) {
            memcpy(old, d, 4 * count);
        } else {
#pragma omp simd reduction(+ : added, size)
            for (int i = 0; i < count; i++) old[i] += d[i], added += d[i] * d[i], size += old[i] * old[i];
            totals[0] += added, totals[1] += size;
        }
    }
}

ALSO_FOR("avx2") static void code_row(int action, int bits, Py_ssize_t width, const float *given,
                                      char *kept, uint8_t *codes, double *totals) {
#define CASE(a, b) if (action == a && bits == b) code_blocks(a, b, width, given, kept, codes, totals);
#define CASES(a) CASE(a, 2) CASE(a, 3) CASE(a, 4) CASE(a, 5) CASE(a, 6) CASE(a, 8) CASE(a, 16)
    CASES(SEND) CASES(OPEN) CASES(ANSWER) CASES(TAKE) CASES(CLOSE)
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
    Py_buffer views[ARRAYS] = {0}, BORROWED(places), BORROWED(found);
    Py_ssize_t width;
    int action, bits;
    if (!PyArg_ParseTuple(args, "iinOOOOy*w*", &action, &bits, &width, arrays, arrays + 1,
                          arrays + 2, arrays + 3, &places, &found))
        return NULL;
    Py_ssize_t count = places.len / 8, blocks = (width + BLOCK - 1) / BLOCK;
    size_t size = 4 * (action == ANSWER ? (blocks * block_bytes(OWED_BITS) + 3) / 4 : (size_t)width);
    size_t bytes[ARRAYS] = {size, 8, 4 * width, blocks * block_bytes(bits)};
    int used[ARRAYS] = {1, action != OPEN && action != CLOSE, action == SEND || action == ANSWER, action >= SEND};
    int usable = width > 0 && found.len == count * 4 * 8;
    for (int i = 0; i < ARRAYS && usable; i++)
        usable = !used[i] || (!PyObject_GetBuffer(arrays[i], views + i, i == GIVEN
                                  ? PyBUF_STRIDED_RO : PyBUF_STRIDED) && fits(views + i, views, bytes[i]));
    const int64_t *place = places.buf;
    for (Py_ssize_t i = 0; i < count && usable; i++) usable = (uint64_t)place[i] < (uint64_t)views->shape[0];
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < count && usable; i++) {
        double *figures = (double *)found.buf + 4 * i, began = now(); /* as `rows.Found` */
        for (Py_ssize_t r = 0, rows = views->shape[1]; r < rows; r++) {
            char *row[ARRAYS];
            for (int a = 0; a < ARRAYS; a++) row[a] = used[a] ? row_of(views + a, place[i], r) : NULL;
            uint64_t *sum = (uint64_t *)row[SUMS];
            if (action != SEAL && used[SUMS]) figures[0] += *sum != sum_of(row[KEPT], size);
            if (action >= SEND)
                code_row(action, bits, width, (float *)row[GIVEN], row[KEPT], (uint8_t *)row[CODES], figures + 2);
            if (action != CHECK && used[SUMS]) *sum = sum_of(row[KEPT], size);
            if (r + 1 < rows && (r + 1) * size / PIECE == r * size / PIECE) continue;
            double ended = now();
            figures[1] = Py_MAX(figures[1], ended - began), began = ended;
        }
    }
    Py_END_ALLOW_THREADS
    for (int i = 0; i < ARRAYS; i++) PyBuffer_Release(views + i);
    if (usable) return Py_NewRef(Py_None);
    return PyErr_Occurred() ? NULL : PyErr_Format(PyExc_ValueError, "the rows' arrays do not match");
}

MODULE(_rows, METHOD(run))
