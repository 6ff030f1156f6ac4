/* Floats as counts of one step, each block of them in as many bits as its largest needs.
 *
 * A block is a byte for that width, its whole planes of bytes, and then its planes of bits. One that
 * is short, or that can't be counted, is a byte for FLOATS + its length - 1, and then the floats.
 */
#include "../lamino/native/native.h"

enum { LANES = 16, BLOCK = 8 * LANES, FLOATS = 256 - BLOCK };
#define MOST_COUNT 0x1p29f
#define EACH(i, count) _Pragma("omp simd") for (int i = 0; i < (count); i++)

INLINE uint8_t *write_block(uint8_t *restrict to, const float *restrict values, int length, float inverse) {
    uint32_t folded[BLOCK], any = length < BLOCK ? UINT32_MAX : 0;
    if (length == BLOCK)
        for (int i = 0; i < BLOCK; i++) {
            const float scaled = values[i] * inverse;
            const int32_t count = __builtin_rintf(fabsf(scaled) < MOST_COUNT ? scaled : 2 * MOST_COUNT);
            any |= folded[i] = (uint32_t)count << 1 ^ (uint32_t)(count >> 31);
        }
    if (any >> 31) {
        *to++ = FLOATS + length - 1;
        return (uint8_t *)memcpy(to, values, 4 * length) + 4 * length;
    }
    const int width = *to++ = 31 - __builtin_clz(2 * any + 1);
    int bit = 0;
    for (; bit + 8 <= width; bit += 8, to += BLOCK) EACH(i, BLOCK) to[i] = folded[i] >> bit;
    for (; bit < width; bit++, to += LANES) {
        uint32_t plane[LANES] = {0};
        for (int row = 0; row < 8; row++) EACH(i, LANES) plane[i] |= (folded[row * LANES + i] >> bit & 1) << row;
        EACH(i, LANES) to[i] = plane[i];
    }
    return to;
}

INLINE void read_block(const uint8_t *restrict from, int width, float *restrict values, float step) {
    uint32_t folded[BLOCK] = {0};
    int bit = 0;
    for (; bit + 8 <= width; bit += 8, from += BLOCK) EACH(i, BLOCK) folded[i] |= (uint32_t)from[i] << bit;
    for (; bit < width; bit++, from += LANES) {
        uint32_t plane[LANES];
        EACH(i, LANES) plane[i] = from[i];
        for (int row = 0; row < 8; row++) EACH(i, LANES) folded[row * LANES + i] |= (plane[i] >> row & 1) << bit;
    }
    EACH(i, BLOCK) values[i] = (int32_t)(folded[i] >> 1 ^ -(folded[i] & 1)) * step;
}

FOR_EACH_CPU static uint8_t *write_all(uint8_t *to, const float *values, idx count, float inverse) {
    for (idx done = 0; done < count; done += BLOCK) to = write_block(to, values + done, MIN(BLOCK, count - done), inverse);
    return to;
}

/* Whether the blocks are whole, and hold exactly `count` values. */
FOR_EACH_CPU static int read_all(const uint8_t *from, const uint8_t *end, float *values, idx count, float step) {
    while (from < end) {
        const int head = *from++, length = head < FLOATS ? BLOCK : head - FLOATS + 1;
        const int size = head < FLOATS ? head * LANES : 4 * length;
        if ((head > 31 && head < FLOATS) || size > end - from || length > count) return 0;
        if (head < FLOATS) read_block(from, head, values, step);
        else memcpy(values, from, size);
        from += size, values += length, count -= length;
    }
    return !count;
}

/* `ends` are those of the pieces among the values, and become those of their bytes in `out`. */
static PyObject *py_squeeze(PyObject *self, PyObject *args) {
    PyObject *values, *ends, *out;
    float step;
    if (!PyArg_ParseTuple(args, "OOOf", &values, &ends, &out, &step)) return NULL;
    Arrays arrays = {0};
    const Py_buffer *v = TAKE(&arrays, values, READ, "f", 1, ANY), *o = TAKE(&arrays, out, WRITE, "B", 1, ANY);
    const Py_buffer *e = TAKE(&arrays, ends, WRITE, "l", 1, ANY);
    const idx count = v->shape[0], pieces = e->shape[0];
    long *end = e->buf;
    for (idx i = 0; i < pieces; i++) require(&arrays, (i ? end[i - 1] : 0) <= end[i] && end[i] <= count, "ends");
    require(&arrays, o->shape[0] >= 4 * count + count / BLOCK + pieces, "out");
    if (arrays.failed) return finish(&arrays);
    Py_BEGIN_ALLOW_THREADS
    uint8_t *to = o->buf;
    for (idx i = 0, first = 0; i < pieces; i++) {
        to = write_all(to, (float *)v->buf + first, end[i] - first, 1 / step);
        first = end[i], end[i] = to - (uint8_t *)o->buf;
    }
    Py_END_ALLOW_THREADS
    return finish(&arrays);
}

static PyObject *py_spread(PyObject *self, PyObject *args) {
    PyObject *blocks, *values;
    float step;
    if (!PyArg_ParseTuple(args, "OOf", &blocks, &values, &step)) return NULL;
    Arrays arrays = {0};
    const Py_buffer *b = TAKE(&arrays, blocks, READ, "B", 1, ANY), *v = TAKE(&arrays, values, WRITE, "f", 1, ANY);
    if (arrays.failed) return finish(&arrays);
    int are_whole;
    Py_BEGIN_ALLOW_THREADS
    are_whole = read_all(b->buf, (uint8_t *)b->buf + b->len, v->buf, v->shape[0], step);
    Py_END_ALLOW_THREADS
    require(&arrays, are_whole, "blocks");
    return finish(&arrays);
}

MODULE(_rounded, METHOD(squeeze), METHOD(spread))
