/* Bilinear backprojection into one slice, for one geometry or for LANES rotation axes at once.

   Axes a whole pixel apart share their interpolation weights and read neighbouring columns, so
   one vector serves them all. */
#include "native.h"

#define LANES 16
#define SPAN 64 /* pixels of a row that stay in the first-level cache through all the frames */

typedef float lanes __attribute__((vector_size(4 * LANES), aligned(4), may_alias));

/* Where pixel (y, x) falls on a frame: column = [0] + [1] y + [2] x, and the row likewise. */
typedef float Map[6];

FOR_EACH_CPU static void add_span(const float *frames, const Map *maps, idx count, int height,
                                  int width, int depth, int y, int x0, int length, float *out) {
    const float last_column = width - 1 - depth, last_row = height - 2;
    int index[SPAN];
    float right[SPAN], down[SPAN], upper[SPAN][2], lower[SPAN][2];
    for (idx angle = 0; angle < count; angle++) {
        const float *frame = frames + angle * height * width, *map = maps[angle];
        const float column0 = map[0] + map[1] * y, row0 = map[3] + map[4] * y;
        for (int x = 0; x < SPAN; x++) {
            float column = column0 + map[2] * (x0 + x), row = row0 + map[5] * (x0 + x);
            column = MIN(MAX(column, 0.f), last_column);
            row = MIN(MAX(row, 0.f), last_row);
            index[x] = (int)row * width + (int)column;
            right[x] = column - (int)column;
            down[x] = row - (int)row;
        }
        if (depth == LANES) {
            for (int x = 0; x < length; x++) {
                const float *a = frame + index[x], *b = a + width;
                lanes top = *(lanes *)a + right[x] * (*(lanes *)(a + 1) - *(lanes *)a);
                lanes bottom = *(lanes *)b + right[x] * (*(lanes *)(b + 1) - *(lanes *)b);
                ((lanes *)out)[x] += top + down[x] * (bottom - top);
            }
            continue;
        }
        for (int x = 0; x < length; x++) {
            memcpy(upper[x], frame + index[x], sizeof upper[x]);
            memcpy(lower[x], frame + index[x] + width, sizeof lower[x]);
        }
        for (int x = 0; x < length; x++) {
            float top = upper[x][0] + right[x] * (upper[x][1] - upper[x][0]);
            float bottom = lower[x][0] + right[x] * (lower[x][1] - lower[x][0]);
            out[x] += top + down[x] * (bottom - top);
        }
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
    if (arrays.failed) return finish(&arrays);
    Py_BEGIN_ALLOW_THREADS
    for (idx x = 0; x < n; x += SPAN)
        for (idx y = 0; y < r->shape[0]; y++)
            add_span(f->buf, m->buf, f->shape[0], height, width, depth, y0 + y, x,
                     MIN(SPAN, n - x), at(r, y, x));
    Py_END_ALLOW_THREADS
    return finish(&arrays);
}

MODULE(_trial_slices, METHOD(add))
