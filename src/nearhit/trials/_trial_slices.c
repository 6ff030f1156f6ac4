/* Backprojection into one slice, for one geometry or for LANES rotation axes at once.

   It interpolates along a detector row and takes the nearest row, whose error averages out.
   Axes a whole pixel apart share their interpolation weights and read neighbouring columns, so
   one vector serves them all. */
#include "../lamino/native/native.h"

#define LANES 16
#define FRAMES 4 /* summed in registers */
#define SPAN 64  /* pixels of a row; with its neighbours in y, a tile that stays in the cache */

typedef float lanes __attribute__((vector_size(4 * LANES), aligned(4), may_alias));

/* Where pixel (y, x) falls on a frame: column = [0] + [1] y + [2] x, and the row likewise. */
typedef float Map[6];

FOR_EACH_CPU static void add_span(const float *frames, const Map *maps, int height, int width,
                                  int depth, int y, int x0, int length, float *out) {
    const float last_column = width - 1 - depth, last_row = height - 1;
    int index[FRAMES][SPAN];
    float right[FRAMES][SPAN];
    for (int k = 0; k < FRAMES; k++) {
        const float *map = maps[k];
        const float column0 = map[0] + map[1] * y, row0 = map[3] + map[4] * y + 0.5f;
        for (int x = 0; x < SPAN; x++) {
            float column = column0 + map[2] * (x0 + x), row = row0 + map[5] * (x0 + x);
            column = MIN(MAX(column, 0.f), last_column);
            index[k][x] = (int)MIN(MAX(row, 0.f), last_row) * width + (int)column;
            right[k][x] = column - (int)column;
        }
    }
    const idx size = (idx)height * width;
    if (depth == LANES)
        for (int x = 0; x < length; x++) {
            lanes sum = ((lanes *)out)[x];
            for (int k = 0; k < FRAMES; k++) {
                const float *left = frames + k * size + index[k][x];
                sum += *(lanes *)left + right[k][x] * (*(lanes *)(left + 1) - *(lanes *)left);
            }
            ((lanes *)out)[x] = sum;
        }
    else
        for (int k = 0; k < FRAMES; k++) {
            float pairs[SPAN][2];
            for (int x = 0; x < SPAN; x++)
                memcpy(pairs[x], frames + k * size + index[k][x], sizeof pairs[x]);
            for (int x = 0; x < length; x++)
                out[x] += pairs[x][0] + right[k][x] * (pairs[x][1] - pairs[x][0]);
        }
}

static PyObject *py_add(PyObject *self, PyObject *args) {
    PyObject *frames, *maps, *rows;
    int y0;
    if (!PyArg_ParseTuple(args, "OOOi", &frames, &maps, &rows, &y0)) return NULL;
    Arrays arrays = {0};
    Py_buffer *f = TAKE(&arrays, frames, READ, "f", 3, ANY, ANY, ANY);
    Py_buffer *m = TAKE(&arrays, maps, READ, "f", 2, f->shape[0], 6);
    Py_buffer *r = TAKE(&arrays, rows, WRITE, "f", 3, ANY, ANY, ANY);
    const idx height = f->shape[1], width = f->shape[2], n = r->shape[1], depth = r->shape[2];
    require(&arrays, depth == 1 || depth == LANES, "rows");
    require(&arrays, height > 1 && width > depth && MAX(height, width) < 1 << 15, "frames");
    require(&arrays, f->shape[0] % FRAMES == 0, "the number of frames");
    if (arrays.failed) return finish(&arrays);
    Py_BEGIN_ALLOW_THREADS
    for (idx x = 0; x < n; x += SPAN)
        for (idx k = 0; k < f->shape[0]; k += FRAMES)
            for (idx y = 0; y < r->shape[0]; y++)
                add_span(at(f, k, 0), at(m, k, 0), height, width, depth, y0 + y, x,
                         MIN(SPAN, n - x), at(r, y, x));
    Py_END_ALLOW_THREADS
    return finish(&arrays);
}

MODULE(_trial_slices, METHOD(add))
