/* Folding values into a key. `key.py` describes the method. */
#include "checksum.h"

enum {
    WIDTH = 128,    /* buckets of one fold, and values of one segment */
    OFFSETS = 1024, /* places in the table where a segment's run of signs may start */
    BATCH = 16,     /* segments gathered before they are folded */
    MAX_FOLDS = 8,
};

typedef struct {
    const float *signs; /* OFFSETS + WIDTH random signs */
    uint64_t seed;
    int folds;
} Sketch;

enum { SIGN_BYTES = (OFFSETS + WIDTH) * sizeof(float) };

typedef struct {
    /* Each segment is held twice in a row, so that a rotation is only an offset. */
    _Alignas(64) float values[BATCH][2 * WIDTH];
    uint64_t turns[BATCH]; /* a byte for each fold: seven bits of rotation, and a sign */
    int count;
} Batch;

/* Gives each value a random sign, and adds the squares to `squares`. */
INLINE void gather(const Sketch *sketch, Batch *batch, const float *values, uint64_t segment,
                    Vector *squares) {
    uint64_t turns = mix(sketch->seed + segment * 0x9E3779B97F4A7C15u);
    const Vector *signs = (Vector *)(sketch->signs + mix(turns) % OFFSETS);
    Vector *first = (Vector *)batch->values[batch->count], *second = first + WIDTH / VECTOR;
    Vector square[4] = {0};
    UNROLLED for (int v = 0; v < WIDTH / VECTOR; v++) {
        Vector value = ((Vector *)values)[v];
        first[v] = second[v] = value * signs[v];
        square[v % 4] += value * value;
    }
    *squares += (square[0] + square[1]) + (square[2] + square[3]);
    batch->turns[batch->count++] = turns;
}

INLINE void fold_batch(const Sketch *sketch, Batch *batch, float *key) {
    static const float flips[2] = {1, -1};
    for (int part = 0; part < sketch->folds * WIDTH; part += WIDTH / 2) {
        Vector sum[WIDTH / 2 / VECTOR] = {0};
        for (int s = 0; s < batch->count; s++) {
            uint8_t turn = batch->turns[s] >> 8 * (part / WIDTH);
            const Vector *values = (Vector *)(batch->values[s] + turn % WIDTH + part % WIDTH);
            UNROLLED for (int v = 0; v < WIDTH / 2 / VECTOR; v++)
                sum[v] += flips[turn / WIDTH] * values[v];
        }
        UNROLLED for (int v = 0; v < WIDTH / 2 / VECTOR; v++) ((Vector *)(key + part))[v] += sum[v];
    }
    batch->count = 0;
}

/* Adds `lines` lines of `length` values to a key, and returns the sum of their squares. Each line
 * starts a new segment, and `segment` numbers the first within the whole input. A single line may
 * also go into a `checksum`, a batch at a time, while that is still in the nearest cache. */
ALSO_FOR("fma") static double fold_lines(const Sketch *sketch, const char *data, Py_ssize_t lines,
                                         Py_ssize_t stride, Py_ssize_t length, Py_ssize_t item,
                                         uint64_t segment, float *key, Checksum *checksum) {
    Batch batch;
    _Alignas(64) float converted[WIDTH];
    Vector squares = {0};
    double total = 0;
    batch.count = 0;
    for (Py_ssize_t line = 0; line < lines; line++) {
        for (Py_ssize_t start = 0; start < length; start += WIDTH) {
            const char *source = data + line * stride + start * item;
            Py_ssize_t taken = Py_MIN(length - start, WIDTH);
            for (int b = 0; b < WIDTH * item; b += 64) __builtin_prefetch(source + 4096 + b, 0, 2);
            const float *values = (const float *)source;
            if (item == 8 || taken < WIDTH) {
                if (item == 8)
                    for (int c = 0; c < taken; c++) converted[c] = ((const double *)source)[c];
                else
                    memcpy(converted, source, taken * sizeof(float));
                memset(converted + taken, 0, (WIDTH - taken) * sizeof(float));
                values = converted;
            }
            gather(sketch, &batch, values, segment++, &squares);
            if (batch.count < BATCH && (line + 1 < lines || start + WIDTH < length)) continue;
            Py_ssize_t before = (batch.count - 1) * WIDTH * item, bytes = before + taken * item;
            if (checksum) consume(checksum, source - before, bytes, VERIFY, 0, NULL, NULL, 0);
            fold_batch(sketch, &batch, key);
            for (int c = 0; c < VECTOR; c++) total += squares[c];
            squares = (Vector){0};
        }
    }
    return total;
}
