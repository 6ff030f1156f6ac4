/* Folding values into a key. `key.py` describes the method. */
#include <Python.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_CPU __attribute__((target_clones("avx512f", "arch=haswell", "default")))
#else
#define FOR_EACH_CPU
#endif

enum {
    WIDTH = 128,    /* buckets of one fold, and values of one segment */
    OFFSETS = 1024, /* places in the table where a segment's run of signs may start */
    BATCH = 16,     /* segments gathered before they are folded */
    MAX_FOLDS = 8,
    VECTOR = 8,
};

#define UNROLLED _Pragma("GCC unroll 16")
typedef float Vector __attribute__((vector_size(4 * VECTOR), aligned(4), may_alias));

typedef struct {
    const float *signs; /* OFFSETS + WIDTH random signs, then the same negated */
    uint64_t seed;
    int folds;
} Sketch;

enum { SIGN_BYTES = 2 * (OFFSETS + WIDTH) * sizeof(float) };

static inline uint64_t scramble(uint64_t z) {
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
            uint64_t bits = scramble(sketch->seed + ((first + s) * MAX_FOLDS + fold) * 0x9E3779B97F4A7C15u);
            values[s] = batch[s] + bits % WIDTH;
            signs[s] = sketch->signs + (bits >> 16) % OFFSETS + (bits >> 63) * (OFFSETS + WIDTH);
        }
        for (int half = 0; half < WIDTH; half += WIDTH / 2) {
            Vector sum[WIDTH / 2 / VECTOR] = {0};
            for (int s = 0; s < count; s++) {
                UNROLLED for (int v = 0; v < WIDTH / 2 / VECTOR; v++)
                    sum[v] += ((Vector *)(signs[s] + half))[v] * ((Vector *)(values[s] + half))[v];
            }
            UNROLLED for (int v = 0; v < WIDTH / 2 / VECTOR; v++)
                ((Vector *)(key + fold * WIDTH + half))[v] += sum[v];
        }
    }
}

/* Adds `lines` lines of `length` values to a key, and returns the sum of their squares. Each line
 * starts a new segment, and `first` numbers the first segment within the whole input. */
FOR_EACH_CPU static double fold_lines(const Sketch *sketch, const char *data, Py_ssize_t lines,
                                Py_ssize_t stride, Py_ssize_t length, Py_ssize_t item,
                                uint64_t first, float *key) {
    _Alignas(64) float batch[BATCH][2 * WIDTH];
    Vector squares = {0};
    _Alignas(64) float converted[WIDTH];
    double total = 0;
    int count = 0;
    for (Py_ssize_t line = 0; line < lines; line++) {
        for (Py_ssize_t start = 0; start < length; start += WIDTH) {
            const char *source = data + line * stride + start * item;
            Py_ssize_t taken = length - start < WIDTH ? length - start : WIDTH;
            for (int b = 0; b < WIDTH * item; b += 64) __builtin_prefetch(source + 4096 + b);
            const float *values = (const float *)source;
            if (item == 8 || taken < WIDTH) {
                if (item == 8)
                    for (int c = 0; c < taken; c++) converted[c] = ((const double *)source)[c];
                else
                    memcpy(converted, source, taken * sizeof(float));
                memset(converted + taken, 0, (WIDTH - taken) * sizeof(float));
                values = converted;
            }
            Vector square = {0};
            UNROLLED for (int v = 0; v < WIDTH / VECTOR; v++) {
                Vector value = ((Vector *)values)[v];
                ((Vector *)batch[count])[v] = ((Vector *)(batch[count] + WIDTH))[v] = value;
                square += value * value;
            }
            squares += square;
            if (++count < BATCH) continue;
            fold_batch(sketch, batch, count, first, key);
            first += count;
            count = 0;
            for (int c = 0; c < VECTOR; c++) total += squares[c];
            squares = (Vector){0};
        }
    }
    fold_batch(sketch, batch, count, first, key);
    for (int c = 0; c < VECTOR; c++) total += squares[c];
    return total;
}
