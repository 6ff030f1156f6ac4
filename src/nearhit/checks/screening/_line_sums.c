/* The figures of `LineSums`, in one pass over each row of pixels and without Python's lock. */
#include "../../lamino/native/native.h"

#include <float.h>

#define SPOT 3 /* pixels a side */

/* Within 2e-7, and exactly 0 for 1. The library's would keep the loop from being vectorised. */
INLINE float logarithm(float x) {
    union { float real; int32_t bits; } u = {x};
    const int32_t power = (u.bits - 0x3f3504f3) >> 23;
    u.bits -= power * (1 << 23); /* now between √½ and √2 */
    const float s = (u.real - 1) / (u.real + 1), q = s * s;
    return power * 0.69314718f + s * (2 + q * (2.f / 3 + q * (2.f / 5 + q * (2.f / 7))));
}

/* The logarithm of a transmission over the darkest that counts. NaN counts as that one. */
INLINE float brightness(float passed, float darkest, float brightest) {
    const float above = logarithm(MAX(MIN(passed, brightest) * (1 / darkest), 1.f));
    return passed > darkest ? above : 0;
}

typedef struct {
    idx width, strips, spots;
    const int32_t *edges, *spot_starts; /* columns */
    float darkest, brightest;
    int are_counts, are_logs;
} Layout;

/* Adds the row's logarithms to `columns`, and to `spots` unless that is NULL. Writes the sum of
   each strip to `pieces`, `stride` apart. */
FOR_EACH_CPU static void add_row(const Layout *layout, const void *pixels,
                                 const float *restrict dark, const float *restrict gain,
                                 float *restrict line, float *restrict columns,
                                 float *restrict pieces, idx stride, float *restrict spots) {
    const idx width = layout->width;
    const float darkest = layout->darkest, brightest = layout->brightest;
    if (layout->are_counts)
        for (idx x = 0; x < width; x++) line[x] = ((const uint16_t *)pixels)[x];
    else
        memcpy(line, pixels, width * sizeof *line);
    if (layout->are_logs)
        for (idx x = 0; x < width; x++) {
            const float value = -gain[x] * line[x];
            columns[x] += line[x] = fabsf(value) <= FLT_MAX ? value : 0;
        }
    else
        for (idx x = 0; x < width; x++)
            columns[x] += line[x] = brightness((line[x] - dark[x]) * gain[x], darkest, brightest);
    for (idx strip = 0; strip < layout->strips; strip++) {
        const idx left = layout->edges[strip], right = layout->edges[strip + 1];
        double sum = 0; /* so that the width of the vectors changes no bit */
#pragma omp simd reduction(+ : sum)
        for (idx x = left; x < right; x++) sum += line[x];
        pieces[strip * stride] = sum;
    }
    for (idx spot = 0; spots && spot < layout->spots; spot++)
        for (int x = 0; x < SPOT; x++) spots[spot] += line[layout->spot_starts[spot] + x];
}

/* For each row of `frames`, `strip_of` has its strip in `columns`, and `spot_of` its row of `spots`
   or their number if it is in none. */
static PyObject *py_add(PyObject *self, PyObject *args) {
    PyObject *frames, *dark, *gain, *strip_of, *spot_of, *edges, *starts, *rows, *columns, *spots;
    Layout layout;
    if (!PyArg_ParseTuple(args, "OOOp(ff)OOOOOOO", &frames, &dark, &gain, &layout.are_logs,
                          &layout.darkest, &layout.brightest, &strip_of, &spot_of, &edges, &starts,
                          &rows, &columns, &spots))
        return NULL;
    Py_buffer any;
    if (PyObject_GetBuffer(frames, &any, PyBUF_RECORDS_RO) < 0) return NULL;
    layout.are_counts = any.itemsize == sizeof(uint16_t);
    PyBuffer_Release(&any);
    Arrays arrays = {0};
    Py_buffer *f = TAKE(&arrays, frames, READ, layout.are_counts ? "H" : "f", 1, ANY, ANY, ANY);
    const idx count = f->shape[0], height = f->shape[1], width = layout.width = f->shape[2];
    Py_buffer *d = TAKE(&arrays, dark, READ, "f", 1, height, width);
    Py_buffer *g = TAKE(&arrays, gain, READ, "f", 1, height, width);
    Py_buffer *r = TAKE(&arrays, rows, WRITE, "f", 1, count, ANY, height);
    Py_buffer *c = TAKE(&arrays, columns, WRITE, "f", 1, count, ANY, width);
    Py_buffer *s = TAKE(&arrays, spots, WRITE, "f", 1, count, ANY, ANY);
    layout.strips = r->shape[1], layout.spots = s->shape[2];
    const int32_t *strip = take_indices(&arrays, strip_of, height, c->shape[1])->buf;
    const int32_t *spot = take_indices(&arrays, spot_of, height, s->shape[1] + 1)->buf;
    layout.edges = take_indices(&arrays, edges, layout.strips + 1, width + 1)->buf;
    layout.spot_starts = take_indices(&arrays, starts, layout.spots, width - SPOT + 1)->buf;
    if (arrays.failed) return finish(&arrays);
    float *line = PyMem_Malloc(width * sizeof *line);
    if ((arrays.failed = !line)) return PyErr_NoMemory(), finish(&arrays);
    Py_BEGIN_ALLOW_THREADS
    for (idx y = 0; y < height; y++)
        for (idx k = 0; k < count; k++)
            add_row(&layout, at(f, k, y), at(d, y, 0), at(g, y, 0), line, at(c, k, strip[y]),
                    (float *)at(r, k, 0) + y, r->strides[1] / (idx)sizeof(float),
                    spot[y] < s->shape[1] ? at(s, k, spot[y]) : NULL);
    Py_END_ALLOW_THREADS
    PyMem_Free(line);
    return finish(&arrays);
}

MODULE(_line_sums, METHOD(add))
