/* Between a plane and its Fourier transform along straight lines, by way of the finer grid.
 *
 * The grid is complex, in natural order, with a margin of repeated rows and columns so that no
 * sample's TAPS x TAPS patch wraps around.
 */
enum { TAPS = 6, TAP_STEPS = 128, TAP_PITCH = 32, MARGIN = 24, RING = 32 };
enum { PATCH_VECTORS = (2 * TAPS + 2 * LANES - 3) / LANES }; /* aligned, to cover a patch's row */

typedef struct {
    float *cells;
    idx size, pitch;
    const float *taps; /* for each offset from a cell: 16 zeros, then each tap twice, then zeros */
} Grid;

/* Where the samples of one stretch of a line fall: the first cell of the patch, the row of the tap
 * table and the part of a row beyond it, in x and in y. */
typedef struct {
    int32_t cell[2][RING], row[2][RING];
    float beyond[2][RING];
} Stretch;

/* A line is (x, y) of its sample 0, (x, y) of the step between samples, and a complex factor. */
INLINE void locate(const Grid *g, const double *line, int first, Stretch *out) {
    int32_t size = g->size;
    for (int axis = 0; axis < 2; axis++)
        for (int i = 0; i < RING; i++) {
            double place = line[axis] + (first + i) * line[2 + axis] + (2 * size - (TAPS / 2 - 1));
            int32_t fine = place * TAP_STEPS, cell = (uint32_t)fine / TAP_STEPS - size;
            cell -= cell >= size ? size : 0;
            out->cell[axis][i] = cell - (cell >= size ? size : 0);
            out->row[axis][i] = (fine & (TAP_STEPS - 1)) * TAP_PITCH + 16;
            out->beyond[axis][i] = place * TAP_STEPS - fine;
        }
}

INLINE vec taps_between(const float *row, float beyond) {
    return load(row) + beyond * (load(row + TAP_PITCH) - load(row));
}

/* Reads one sample from the grid (FORWARD) or adds it, times `re + i im` or its conjugate. */
INLINE void visit(const Grid *g, const Stretch *s, int i, float *value, float re, float im,
                  const Mode mode) {
#define BOTH(i, first) first, first + 1
    idx shift = 2 * s->cell[0][i] & (LANES - 1);
    float *patch = g->cells + s->cell[1][i] * g->pitch + 2 * s->cell[0][i] - shift;
    vec along[PATCH_VECTORS], down[PATCH_VECTORS], sums[PATCH_VECTORS] = {0};
    vec sample = {value[0] * re - value[1] * im, value[0] * im + value[1] * re};
    UNROLLED for (int v = 0; v < PATCH_VECTORS; v++) {
        along[v] = taps_between(g->taps + s->row[0][i] + v * LANES - shift, s->beyond[0][i]);
        down[v] = taps_between(g->taps + s->row[1][i] + v * LANES, s->beyond[1][i]);
        if (mode == INVERSE) along[v] *= SHUFFLE(sample, sample, EACH_PAIR(BOTH, 0));
    }
    UNROLLED for (int row = 0; row < TAPS; row++) UNROLLED for (int v = 0; v < PATCH_VECTORS; v++) {
        vec *cells = (vec *)(patch + row * g->pitch) + v;
        float weight = down[2 * row / LANES][2 * row % LANES];
        if (mode == INVERSE) *cells += along[v] * weight;
        else sums[v] += *cells * weight;
    }
    if (mode == INVERSE) return;
    vec sum = {0};
    float sum_re = 0, sum_im = 0;
    UNROLLED for (int v = 0; v < PATCH_VECTORS; v++) sum += sums[v] * along[v];
    UNROLLED for (int k = 0; k < LANES; k += 2) sum_re += sum[k], sum_im += sum[k + 1];
    value[0] = sum_re * re + sum_im * im, value[1] = sum_im * re - sum_re * im;
}

/* Goes round one ring of the grid after another, since neighbouring lines share its cells. */
INLINE void visit_lines(const Grid grid, const double *lines, const int32_t *turn,
                        const Py_buffer *values, const float *weights, const Mode mode) {
    const Grid *g = &grid;
    idx count = values->shape[0], length = values->shape[1], positive = (length + 1) / 2;
    for (idx start = 0, stop; start < length && count; start = stop) {
        stop = MIN(start + RING, start < positive ? positive : length);
        int first = start < positive ? start : start - length;
        Stretch stretches[2];
        locate(g, lines + 6 * turn[0], first, stretches);
        for (idx k = 0; k < count; k++) {
            Stretch *now = stretches + k % 2, *next = stretches + (k + 1) % 2;
            const double *line = lines + 6 * turn[k];
            float *value = at(values, turn[k], start), re = line[4], im = line[5];
            locate(g, lines + 6 * turn[MIN(k + 1, count - 1)], first, next);
            prefetch(at(values, turn[MIN(k + 2, count - 1)], start), 2 * RING + 16);
            for (int i = 0; i < stop - start; i++) {
                const float *ahead = g->cells + next->cell[1][i] * g->pitch + 2 * next->cell[0][i];
                UNROLLED for (int row = 0; row < TAPS; row++)
                    __builtin_prefetch(ahead + row * g->pitch + i % 2 * 16);
                visit(g, now, i, value + 2 * i, re * weights[start + i], im * weights[start + i],
                      mode);
            }
        }
    }
}

/* Copies the first rows and columns into the margin (FORWARD), or adds the margin to them. */
static void wrap_margin(const Grid *g, Mode mode) {
    for (idx y = 0; y < g->size + MARGIN; y++)
        for (idx x = y < g->size ? 2 * g->size : 0; x < g->pitch; x++) {
            float *outer = g->cells + y * g->pitch + x;
            float *inner = g->cells + (y < g->size ? y : y - g->size) * g->pitch +
                           (x < 2 * g->size ? x : x - 2 * g->size);
            if (mode == FORWARD) *outer = *inner;
            else *inner += *outer;
        }
}

/* Moves a block from the panel to the grid (FORWARD), or back. The plane's origin is in the middle of
 * the panel's samples, which gives the frequencies (fx, fy) a factor of i to the power fx + fy. */
INLINE void move_grid_block(const Plane p, const Grid g, idx block, const Mode mode) {
    float *first = g.cells + block * g.pitch;
    idx stride = p.blocks * g.pitch;
    cvec turn;
    for (int i = 0; i < LANES; i++) {
        int power = (mode == FORWARD ? 1 : 3) * (block + i * p.blocks) % 4;
        turn.re[i] = (power == 0) - (power == 2), turn.im[i] = (power == 1) - (power == 3);
    }
    for (idx x = 0; x < g.size; x += LANES / 2) {
        vec tile[LANES];
        UNROLLED for (int i = 0; i < LANES; i++) prefetch(first + i * stride + 2 * x + 64, 1);
        UNROLLED for (int i = 0; i < LANES && mode == INVERSE; i++) tile[i] = load(first + i * stride + 2 * x);
        if (mode == INVERSE) transpose(tile);
        UNROLLED for (int i = 0; i < LANES; i += 2) {
            cvec *place = p.panel + p.order[x + i / 2], v = mode == FORWARD ? *place : (cvec){tile[i], tile[i + 1]};
            v = (cvec){v.re * turn.re - v.im * turn.im, v.re * turn.im + v.im * turn.re};
            turn = mode == FORWARD ? (cvec){-turn.im, turn.re} : (cvec){turn.im, -turn.re};
            if (mode == FORWARD) tile[i] = v.re, tile[i + 1] = v.im;
            else *place = v;
        }
        if (mode == FORWARD) transpose(tile);
        UNROLLED for (int i = 0; i < LANES && mode == FORWARD; i++) store(first + i * stride + 2 * x, tile[i]);
    }
}

INLINE PyObject *with_grid(PyObject *args, const Mode mode) {
    PyObject *tables, *plane, *work, *grid, *taps, *lines, *order, *values, *weights;
    if (!PyArg_ParseTuple(args, "O!OOOOOOOO", &PyTuple_Type, &tables, &plane, &work, &grid, &taps,
                          &lines, &order, &values, &weights))
        return NULL;
    Arrays a = {0};
    Plane p = take_plane(&a, tables, plane, work, 0);
    Grid g = {.size = 2 * p.m, .pitch = 2 * (2 * p.m + MARGIN)};
    g.cells = TAKE(&a, grid, WRITE, "Zf", 2, g.size + MARGIN, g.size + MARGIN)->buf;
    require(&a, (uintptr_t)g.cells % sizeof(vec) == 0 && g.size < 1 << 20, "grid");
    g.taps = TAKE(&a, taps, READ, "f", 2, TAP_STEPS + 3, TAP_PITCH)->buf;
    Py_buffer *samples = TAKE(&a, values, mode == FORWARD ? WRITE : READ, "Zf", 1, ANY, ANY);
    idx count = samples->shape[0], length = samples->shape[1];
    const double *line = TAKE(&a, lines, READ, "d", 2, count, 6)->buf;
    const int32_t *turn = take_indices(&a, order, count, count)->buf;
    const float *weight = TAKE(&a, weights, READ, "f", 1, length)->buf;
    for (idx i = 0; i < 6 * count && !a.failed; i++)
        if (i % 6 < 2)
            require(&a, fabs(line[i]) + length / 2 * fabs(line[i + 2]) < g.size - TAPS, "lines");
    if (a.failed) return finish(&a);

    PyThreadState *thread = PyEval_SaveThread();
    arrange_blocks(&p, p.blocks);
    if (mode == FORWARD) {
        forward_along_y(&p, p.blocks);
        for (idx block = 0; block < p.blocks; block++) {
            load_block(&p, block);
            expect_block(&p, block + 1);
            transform_panel(&p, (Task){FORWARD}, p.panel);
            move_grid_block(p, g, block, FORWARD);
        }
        wrap_margin(&g, FORWARD);
    } else {
        memset(g.cells, 0, (g.size + MARGIN) * g.pitch * sizeof(float));
    }
    visit_lines(g, line, turn, samples, weight, mode);
    if (mode == INVERSE) {
        wrap_margin(&g, INVERSE);
        for (idx block = 0; block < p.blocks; block++) {
            move_grid_block(p, g, block, INVERSE);
            expect_block(&p, block);
            transform_panel(&p, (Task){INVERSE}, p.panel);
            store_block(&p, block);
        }
        inverse_along_y(&p);
    }
    PyEval_RestoreThread(thread);
    return finish(&a);
}

static PyObject *py_to_lines(PyObject *self, PyObject *args) { return with_grid(args, FORWARD); }
static PyObject *py_from_lines(PyObject *self, PyObject *args) { return with_grid(args, INVERSE); }
