/* Lines of integers, each less the line before it, as planes of their first, second, ... bytes. */
#include "../lamino/native/native.h"

/* 128 is added to each byte, so that a small difference's high bytes don't depend on its sign. */
#define CENTRE 0x8080808080808080u

/* Counts are noisy, so the mean of three neighbours predicts them better than the nearest one. */
#define GUESS(U, S, x) \
    (sizeof(U) > 2 ? above[x] : (U)(above[x] + (((S)(above[x - 1] - above[x]) + (S)(above[x + 1] - above[x])) >> 2)))

#define PIXEL(U, guess)                                                                 \
    do {                                                                                \
        U difference = joins ? 0 : line[x] - (guess) + (U)CENTRE;                       \
        for (size_t byte = 0; byte < sizeof(U); byte++)                                 \
            if (joins) difference |= (U)planes[byte * count + x] << 8 * byte;           \
            else planes[byte * count + x] = difference >> 8 * byte;                     \
        if (joins) line[x] = difference + (guess) - (U)CENTRE;                          \
    } while (0)

#define CODER(U, S)                                                                                    \
    INLINE void code_##U(U *line, uint8_t *planes, idx count, idx width, const int joins) {            \
        for (idx x = 0; x < width; x++) PIXEL(U, x ? line[x - 1] : 0);                                 \
        for (idx done = width; done < count; done += width) {                                          \
            const U *above = line;                                                                     \
            line += width, planes += width;                                                            \
            for (idx x = 0; x < width; x += MAX(width - 1, 1)) PIXEL(U, above[x]);                     \
            _Pragma("omp simd") for (idx x = 1; x < width - 1; x++) PIXEL(U, GUESS(U, S, x));          \
        }                                                                                              \
    }
CODER(uint8_t, int8_t)
CODER(uint16_t, int16_t)
CODER(uint32_t, int32_t)
CODER(uint64_t, int64_t)

#define EITHER_WAY(U) \
    if (size == sizeof(U)) joins ? code_##U(lines, planes, count, width, 1) : code_##U(lines, planes, count, width, 0)

FOR_EACH_CPU static void code(void *lines, uint8_t *planes, idx size, idx count, idx width, int joins) {
    EITHER_WAY(uint8_t);
    EITHER_WAY(uint16_t);
    EITHER_WAY(uint32_t);
    EITHER_WAY(uint64_t);
}

/* The lines are bytes `[line, value, byte]`, and the planes `[byte, line, value]`. */
static PyObject *convert(PyObject *args, int joins) {
    PyObject *lines, *planes;
    if (!PyArg_ParseTuple(args, "OO", &lines, &planes)) return NULL;
    Arrays arrays = {0};
    const Py_buffer *l = TAKE(&arrays, lines, joins ? WRITE : READ, "B", 3, ANY, ANY, ANY);
    const idx height = l->shape[0], width = l->shape[1], size = l->shape[2];
    const Py_buffer *p = TAKE(&arrays, planes, joins ? READ : WRITE, "B", 3, size, height, width);
    require(&arrays, size && size <= 8 && !(size & (size - 1)) && !((uintptr_t)l->buf % size), "lines");
    if (!arrays.failed && height) {
        Py_BEGIN_ALLOW_THREADS
        code(l->buf, p->buf, size, height * width, width, joins);
        Py_END_ALLOW_THREADS
    }
    return finish(&arrays);
}

static PyObject *py_split(PyObject *self, PyObject *args) { return convert(args, 0); }
static PyObject *py_join(PyObject *self, PyObject *args) { return convert(args, 1); }

MODULE(_byte_planes, METHOD(split), METHOD(join))
