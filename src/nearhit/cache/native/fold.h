/* Folding values into a key. `key.py` describes the method. */
#include "native.h"

enum {
    WIDTH = 128,    /* buckets of one fold, and values of one segment */
    OFFSETS = 1024, /* places in the table where a segment's run of signs may start */
    BATCH = 16,     /* segments gathered before they are folded */
    MAX_FOLDS = 8,
    AHEAD = 8192,   /* bytes between a long line's last gathered segment and what is fetched */
    HALF = WIDTH / 2, /* buckets that are summed at a time, in registers */
};

typedef struct {
    const float *signs; /* OFFSETS + WIDTH random signs */
    uint64_t seed;
    int folds;
} Sketch;

enum { SIGN_BYTES = (OFFSETS + WIDTH) * sizeof(float) };

typedef struct {
    /* Each segment is followed by its own first half, so that a rotation is only an offset. */
    _Alignas(64) float values[BATCH][WIDTH + HALF];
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
        first[v] = value * signs[v];
        if (v < HALF / VECTOR) second[v] = first[v];
        square[v % 4] += value * value;
    }
    *squares += (square[0] + square[1]) + (square[2] + square[3]);
    batch->turns[batch->count++] = turns;
}

/* At each step it also fetches `pace` more bytes of `wanted`, so that memory and sums overlap. */
INLINE void fold_batch(const Sketch *sketch, Batch *batch, float *key, const char *wanted, int pace) {
    static const float flips[2] = {1, -1};
    for (int part = 0; part < sketch->folds * WIDTH; part += HALF) {
        Vector sum[HALF / VECTOR] = {0};
        for (int s = 0; s < batch->count; s++) {
            uint8_t turn = batch->turns[s] >> 8 * (part / WIDTH);
            const Vector *values = (Vector *)(batch->values[s] + (turn + (unsigned)part) % WIDTH);
            for (int b = 0; b < pace; b += 64, wanted += 64) __builtin_prefetch(wanted, 0, 2);
            UNROLLED for (int v = 0; v < HALF / VECTOR; v++)
                sum[v] += flips[turn / WIDTH] * values[v];
        }
        UNROLLED for (int v = 0; v < HALF / VECTOR; v++) ((Vector *)(key + part))[v] += sum[v];
    }
    batch->count = 0;
}

/* What `fold_lines` adds for one line of whole segments of floats, which is in the nearest cache. */
ALSO_FOR("fma") static void fold_near_line(const Sketch *sketch, const float *line, Py_ssize_t segments,
                                           uint64_t segment, float *key) {
    Batch batch;
    batch.count = 0;
    while (segments--) {
        gather(sketch, &batch, line, segment++, &(Vector){0});
        line += WIDTH;
        if (batch.count == BATCH || !segments) fold_batch(sketch, &batch, key, NULL, 0);
    }
}

/* Adds `lines` lines of `length` values to a key, and returns the sum of their squares. Each line
 * starts a new segment, and `segment` numbers the first within the whole input. */
ALSO_FOR("fma") static double fold_lines(const Sketch *sketch, const char *data, Py_ssize_t lines,
                                         Py_ssize_t stride, Py_ssize_t length, Py_ssize_t item,
                                         uint64_t segment, float *key) {
    Batch batch;
    _Alignas(64) float converted[WIDTH];
    Vector squares = {0};
    double total = 0;
    /* A long line comes from memory, and four folds take as many steps as it has cache lines. */
    int streaming = length > BRIEF && sketch->folds == 4;
    batch.count = 0;
    for (Py_ssize_t line = 0; line < lines; line++) {
        for (Py_ssize_t start = 0; start < length; start += WIDTH) {
            const char *source = data + line * stride + start * item;
            Py_ssize_t taken = Py_MIN(length - start, WIDTH);
            for (int b = 0; !streaming && b < WIDTH * item; b += 64)
                __builtin_prefetch(source + 4096 + b, 0, 2);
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
            if (!streaming)
                fold_batch(sketch, &batch, key, NULL, 0);
            else if (item == 4)
                fold_batch(sketch, &batch, key, source + AHEAD, 64);
            else
                fold_batch(sketch, &batch, key, source + AHEAD, 128);
            for (int c = 0; c < VECTOR; c++) total += squares[c];
            squares = (Vector){0};
        }
    }
    return total;
}
