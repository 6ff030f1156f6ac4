/* The two steps of the coarse `Projector` in one pass, and their adjoint.

   A vector holds a cell in LANES layers. Those fall on rows that follow one another almost as the
   layers do, so the sum along the rays needs only a few diagonals of its matrix. */
#include "../native/native.h"

#define LANES 16

/* Two halves, since GCC sums a vector through memory if it is wider than AVX2's registers. */
typedef float half __attribute__((vector_size(2 * LANES), aligned(4), may_alias));
typedef half lanes[2];
#define EACH_HALF for (int i = 0; i < 2; i++)

/* One group of layers. The diagonals of the `n` cells along the beam start at `starts`. */
typedef struct {
    lanes *cells; /* [y, x] */
    lanes *sums;  /* for each diagonal: the one numbered d has its last lane on row d */
    float *line;  /* the rows, with LANES - 1 more on both sides */
    const lanes *weights;
    const int32_t *starts, *diagonals;
    idx n, rows;
} Group;

/* One detector column, whose rays cross the cells at these `xs` and `ys`. */
FOR_EACH_CPU static void trace(const Group g, const float *xs, const float *ys, float *column,
                               int backwards) {
    const idx n = g.n, count = g.rows + LANES - 1;
    memset(g.line, 0, (count + LANES - 1) * sizeof(float));
    if (backwards) {
        memcpy(g.line + LANES - 1, column, g.rows * sizeof(float));
        for (idx d = 0; d < count; d++) EACH_HALF g.sums[d][i] = ((half *)(g.line + d))[i];
    } else
        memset(g.sums, 0, count * sizeof(lanes));
    for (idx j = 0; j < n; j++) {
        const idx first = g.starts[j], stop = g.starts[j + 1];
        if (first >= stop || !(xs[j] >= 0 && ys[j] >= 0 && xs[j] < n - 1 && ys[j] < n - 1)) continue;
        const idx left = xs[j], low = ys[j];
        const float x = xs[j] - left, y = ys[j] - low;
        lanes *cell = g.cells + low * n + left, value = {{0}};
        if (backwards) {
            for (idx k = first; k < stop; k++) {
                const half *sum = g.sums[g.diagonals[k]];
                EACH_HALF value[i] += g.weights[k][i] * sum[i];
            }
            EACH_HALF {
                const half lower = (1 - y) * value[i], upper = y * value[i];
                cell[0][i] += (1 - x) * lower, cell[1][i] += x * lower;
                cell[n][i] += (1 - x) * upper, cell[n + 1][i] += x * upper;
            }
        } else {
            EACH_HALF value[i] = (1 - y) * ((1 - x) * cell[0][i] + x * cell[1][i]) +
                                 y * ((1 - x) * cell[n][i] + x * cell[n + 1][i]);
            for (idx k = first; k < stop; k++) {
                half *sum = g.sums[g.diagonals[k]];
                EACH_HALF sum[i] += g.weights[k][i] * value[i];
            }
        }
    }
    if (backwards) return;
    for (idx phase = 0; phase < LANES; phase++) /* so that no store overlaps the one before */
        for (idx d = phase; d < count; d += LANES) EACH_HALF ((half *)(g.line + d))[i] += g.sums[d][i];
    for (idx row = 0; row < g.rows; row++) column[row] += g.line[row + LANES - 1];
}

/* Between the group's cells and up to LANES layers of `volume[cell, layer]`, from `first` on. */
FOR_EACH_CPU static void move(const Group g, const Py_buffer *volume, idx first, int backwards) {
    const idx count = volume->shape[1] - first;
    for (idx cell = 0; cell < g.n * g.n; cell++) {
        float *ours = (float *)(g.cells + cell), *theirs = at(volume, cell, first);
        float *to = backwards ? theirs : ours, *from = backwards ? ours : theirs;
        if (count >= LANES) memcpy(to, from, sizeof(lanes));
        else memcpy(to, from, count * sizeof(float));
    }
}

/* Adds the shadow of `volume` to `columns[angle * col, row]`, or else replaces the volume with
   their backprojection. */
static PyObject *py_trace(PyObject *self, PyObject *args) {
    PyObject *starts, *diagonals, *weights, *turn, *volume, *columns;
    int backwards;
    if (!PyArg_ParseTuple(args, "(OOO)OOOp", &starts, &diagonals, &weights, &turn, &volume,
                          &columns, &backwards))
        return NULL;
    Arrays a = {0};
    Py_buffer *t = TAKE(&a, turn, READ, "f", 1, 2, ANY, ANY);
    Py_buffer *c = TAKE(&a, columns, backwards ? READ : WRITE, "f", 1, t->shape[1], ANY);
    Py_buffer *w = TAKE(&a, weights, READ, "f", 2, ANY, LANES);
    Group g = {.weights = w->buf, .n = t->shape[2], .rows = c->shape[1]};
    Py_buffer *v = TAKE(&a, volume, backwards ? WRITE : READ, "f", 1, g.n * g.n, ANY);
    const idx groups = (v->shape[1] + LANES - 1) / LANES, count = g.rows + LANES - 1;
    g.starts = take_indices(&a, starts, groups * g.n + 1, w->shape[0] + 1)->buf;
    g.diagonals = take_indices(&a, diagonals, w->shape[0], count)->buf;
    if (a.failed) return finish(&a);
    char *room = PyMem_Malloc((g.n * g.n + 2 * count + 2) * sizeof(lanes));
    if ((a.failed = !room)) return PyErr_NoMemory(), finish(&a);
    g.cells = (lanes *)(room + -(uintptr_t)room % sizeof(lanes));
    g.sums = g.cells + g.n * g.n, g.line = (float *)(g.sums + count);
    Py_BEGIN_ALLOW_THREADS
    for (idx group = 0; group < groups; group++, g.starts += g.n) {
        memset(g.cells, 0, g.n * g.n * sizeof(lanes));
        if (!backwards) move(g, v, group * LANES, 0);
        for (idx k = 0; k < t->shape[1]; k++) trace(g, at(t, 0, k), at(t, 1, k), at(c, k, 0), backwards);
        if (backwards) move(g, v, group * LANES, 1);
    }
    Py_END_ALLOW_THREADS
    PyMem_Free(room);
    return finish(&a);
}

MODULE(_coarse, METHOD(trace))
