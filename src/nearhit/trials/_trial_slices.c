/* Backprojection into one slice, for one geometry or for a run of rotation axes at once.

   It interpolates along a detector row and takes the nearest row, whose error averages out.
   Axes a whole pixel apart share their interpolation weights and read neighbouring columns, so
   one vector serves LANES of them. */
#include "../lamino/native/native.h"

#define LANES 16
#define MOST_VECTORS 8 /* in a run */
#define FRAMES 8       /* summed in registers */
#define SPAN 64        /* pixels of a row; with its neighbours in y, a tile that stays in the cache */
#define SIDE 8         /* pixels of a run's tile, which is smaller since they are deep */

typedef float lanes __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
#define DIFFERENCE(values) (*(lanes *)((values) + 1) - *(lanes *)(values))

/* Where pixel (y, x) falls on a frame: column = [0] + [1] y + [2] x, and the row likewise. */
typedef float Map[6];

typedef struct {
    const float *values;
    const Map *maps;
    int count, height, width;
} Frames;

/* For a rectangle of pixels: where each falls on frame `k`, and how far to the right of
   that column. `depth` values are read from there on. */
INLINE void locate(const Frames f, int k, int depth, int y0, int x0, const int rows,
                   const int columns, int *restrict index, float *restrict right) {
    const float last_column = f.width - depth, last_row = f.height - 1, *map = f.maps[k];
    for (int pixel = 0; pixel < rows * columns; pixel++) {
        const int y = y0 + pixel / columns, x = x0 + pixel % columns;
        const float column = MIN(MAX(map[0] + map[1] * y + map[2] * x, 0.f), last_column);
        const float row = MIN(MAX(map[3] + map[4] * y + 0.5f + map[5] * x, 0.f), last_row);
        index[pixel] = (int)row * f.width + (int)column;
        right[pixel] = column - (int)column;
    }
}

INLINE const float *frame(const Frames f, int k) { return f.values + (idx)k * f.height * f.width; }

FOR_EACH_CPU static void add_span(const Frames f, int first, int y, int x0, int length, float *out) {
    for (int k = first; k < first + FRAMES; k++) {
        int index[SPAN];
        float right[SPAN], pairs[SPAN][2];
        locate(f, k, 2, y, x0, 1, SPAN, index, right);
        for (int x = 0; x < SPAN; x++) memcpy(pairs[x], frame(f, k) + index[x], sizeof pairs[x]);
        for (int x = 0; x < length; x++)
            out[x] += pairs[x][0] + right[x] * (pairs[x][1] - pairs[x][0]);
    }
}

/* A row g, interpolated w to the right of a column, is g + w Δg. Half a pixel on, it is
   g + (w + ½) Δg + max(w - ½, 0) ΔΔg. The differences Δ are between lanes, and can be taken after
   the sum over frames. So each column is read once, into three sums that serve both kinds of axes,
   and a run's last two lanes stand for no axis. */
FOR_EACH_CPU static void add_tile(const Frames f, const Py_buffer *rows, int y0, int top, int x0) {
    const int vectors = rows->shape[1], depth = vectors * LANES, planes = rows->shape[0] * vectors;
    const int down = MIN(SIDE, rows->shape[2] - top), across = MIN(SIDE, rows->shape[3] - x0);
    const idx line = rows->shape[3], corner = top * line + x0;
    _Alignas(64) float sums[3 * SIDE * SIDE * MOST_VECTORS * LANES + 2];
    memset(sums, 0, (3 * SIDE * SIDE * depth + 2) * sizeof(float));
    for (int first = 0; first < f.count; first += FRAMES) {
        const float *places[FRAMES][SIDE * SIDE];
        float right[FRAMES][SIDE * SIDE], beyond[FRAMES][SIDE * SIDE];
        for (int k = 0, index[SIDE * SIDE]; k < FRAMES; k++) {
            locate(f, first + k, depth, y0 + top, x0, SIDE, SIDE, index, right[k]);
            for (int pixel = 0; pixel < SIDE * SIDE; pixel++) {
                places[k][pixel] = frame(f, first + k) + index[pixel];
                beyond[k][pixel] = MAX(right[k][pixel] - 0.5f, 0.f);
            }
            /* Frames are summed by parts, since compilers load a value anew for each use. */
            for (int pixel = 0; k && pixel < SIDE * SIDE; pixel++)
                right[k - 1][pixel] -= right[k][pixel], beyond[k - 1][pixel] -= beyond[k][pixel];
        }
        const int next = first / FRAMES % planes;
        const lanes *upcoming = (lanes *)at(rows, next / vectors, next % vectors) + corner;
        for (int pixel = 0; pixel < SIDE * SIDE; pixel++) {
            __builtin_prefetch(upcoming + pixel / SIDE * line + pixel % SIDE, 1, 2);
            const float *columns[FRAMES];
            float w[FRAMES], m[FRAMES], *levels = sums + 3 * pixel * depth;
            float *slopes = levels + depth, *bends = slopes + depth;
            for (int k = 0; k < FRAMES; k++)
                columns[k] = places[k][pixel], w[k] = right[k][pixel], m[k] = beyond[k][pixel];
#pragma omp simd
            for (size_t lane = 0; lane < (size_t)vectors * LANES; lane++) {
                float level = columns[0][lane];
                float slope = slopes[lane] + w[0] * level, bend = bends[lane] + m[0] * level;
#pragma GCC unroll 8
                for (int k = 1; k < FRAMES; k++)
                    level += columns[k][lane], slope += w[k] * level, bend += m[k] * level;
                levels[lane] += level, slopes[lane] = slope, bends[lane] = bend;
            }
        }
    }
    for (int vector = 0; vector < vectors; vector++)
        for (int y = 0; y < down; y++)
            for (int x = 0; x < across; x++) {
                const float *levels = sums + 3 * (y * SIDE + x) * depth + vector * LANES;
                const float *slopes = levels + depth, *bends = slopes + depth;
                const lanes whole = *(lanes *)levels + DIFFERENCE(slopes);
                ((lanes *)at(rows, 0, vector))[corner + y * line + x] += whole;
                if (rows->shape[0] > 1)
                    ((lanes *)at(rows, 1, vector))[corner + y * line + x] +=
                        whole + DIFFERENCE(levels) / 2 + DIFFERENCE(bends + 1) - DIFFERENCE(bends);
            }
}

/* `rows` is [whole or half pixels, vector, y, x, lane]. For one geometry it is [1, 1, y, x, 1]. */
static PyObject *py_add(PyObject *self, PyObject *args) {
    PyObject *frames, *maps, *rows;
    int y0;
    if (!PyArg_ParseTuple(args, "OOOi", &frames, &maps, &rows, &y0)) return NULL;
    Arrays arrays = {0};
    Py_buffer *f = TAKE(&arrays, frames, READ, "f", 3, ANY, ANY, ANY);
    Py_buffer *m = TAKE(&arrays, maps, READ, "f", 2, f->shape[0], 6);
    Py_buffer *r = TAKE(&arrays, rows, WRITE, "f", 3, ANY, ANY, ANY, ANY, ANY);
    const idx height = f->shape[1], width = f->shape[2], count = r->shape[2], n = r->shape[3];
    const idx vectors = r->shape[1], depth = vectors * r->shape[4];
    const int is_run = r->shape[4] == LANES && 0 < vectors && vectors <= MOST_VECTORS;
    require(&arrays, r->shape[0] > 0 && (depth == 1 || is_run), "rows");
    require(&arrays, height > 1 && width > depth && MAX(height, width) < 1 << 15, "frames");
    require(&arrays, f->shape[0] % FRAMES == 0, "the number of frames");
    if (arrays.failed) return finish(&arrays);
    const Frames all = {f->buf, m->buf, f->shape[0], height, width};
    Py_BEGIN_ALLOW_THREADS
    if (depth == 1)
        for (idx x = 0; x < n; x += SPAN)
            for (idx k = 0; k < all.count; k += FRAMES)
                for (idx y = 0; y < count; y++)
                    add_span(all, k, y0 + y, x, MIN(SPAN, n - x), (float *)r->buf + y * n + x);
    else
        for (idx x = 0; x < n; x += SIDE)
            for (idx y = 0; y < count; y += SIDE) add_tile(all, r, y0, y, x);
    Py_END_ALLOW_THREADS
    return finish(&arrays);
}

MODULE(_trial_slices, METHOD(add))
