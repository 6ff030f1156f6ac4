/* Between a plane and its Fourier transform along straight lines, by way of the finer grid.
 *
 * The grid is complex and in natural order, with a row for each of the plane's frequencies in x. So the
 * grid's own x, here, is the plane's y. Only a band of its rows is held at a time, which stays in
 * the cache between the samples and the transform. A margin of repeated columns keeps each sample's
 * TAPS x TAPS patch from wrapping around.
 */
enum { TAPS = 6, TAP_STEPS = 128, TAP_PITCH = 32, RUNS_AHEAD = 4, MARGIN = 24, BAND = 32, OVERLAP = TAPS - 1 };
enum { PATCH_VECTORS = (2 * TAPS + 2 * LANES - 3) / LANES }; /* aligned, to cover a patch's row */
enum { TAP_VECTORS = (2 * TAPS + LANES - 1) / LANES };       /* not aligned */
enum { RUNS_PER_LINE = 2 };
enum { FRACTION = 40 }; /* bits: places are in fixed point */
enum { COARSE = 17 };   /* without these bits, 16 lie between two rows of taps */
#define CELL ((int64_t)1 << FRACTION)

/* Samples of one line, in the order of their rows. Places are those of a patch's first cell. */
typedef struct {
    int64_t x, y, dx, dy;
    float *values;
    int32_t sample, step, left;
    float re, im; /* the line's factor */
} Run;

typedef struct {
    float *cells; /* of the band's first row, with room for OVERLAP rows on both sides of the band */
    idx size, pitch, top;
    const float *taps; /* for each offset from a cell: 16 zeros, each tap twice, zeros; and then their slopes */
    const float *weights;
    idx length; /* of a line */
    Run *runs;
    idx count;
} Grid;

/* A line is (x, y) of its sample 0 at an offset of 1, (x, y) of the step between samples, and a complex
 * factor. It has a run for each time that it passes through the rows from `first_row` on, as the grid repeats. */
static void add_runs(Grid *g, const double *line, double offset, float *values, idx first_row) {
    const int step = line[3] < 0 ? -1 : 1, first = step > 0 ? -(g->length / 2) : (g->length - 1) / 2;
    const int64_t dx = llrint(line[2] * CELL), dy = llrint(line[3] * CELL), whole = g->size * CELL;
    const int64_t x = llrint((line[0] * offset - (TAPS / 2 - 1)) * CELL) + first * dx, rise = step * dy;
    int64_t y = llrint((line[1] * offset - (TAPS / 2 - 1)) * CELL) + first * dy;
    for (int turn = 0; turn < RUNS_PER_LINE; turn++, y += whole) {
#define BELOW(row) ((row) * CELL <= y ? 0 : !rise ? g->length : MIN(((row) * CELL - y - 1) / rise + 1, g->length))
        const idx start = BELOW(first_row), stop = BELOW(g->size);
        if (start < stop)
            g->runs[g->count++] = (Run){x + start * step * dx, y + start * rise, step * dx, rise, values,
                                        first + start * step, step, stop - start, line[4], line[5]};
    }
}

/* The taps for a place, from `shift` floats before the first. */
INLINE void taps_at(const Grid *g, uint64_t place, idx shift, vec *taps, const int count) {
    const float *row = g->taps + place % CELL / (CELL / TAP_STEPS) * 2 * TAP_PITCH + 16 - shift;
    const float beyond = (int32_t)(place % (CELL / TAP_STEPS) >> COARSE);
    OPAQUE(row);
    UNROLLED for (int v = 0; v < count; v++) taps[v] = load(row + v * LANES) + beyond * load(row + TAP_PITCH + v * LANES);
}

#define BOTH(i, first) first, first + 1

/* Adds a sample to its patch. Whole vectors are aligned, or the next sample would wait for these stores. */
INLINE void spread(const Grid *g, float *patch, int64_t x, const float *down, float re, float im) {
    const idx shift = (uintptr_t)patch / sizeof(float) % LANES;
    const vec pair = {re, im}, sample = SHUFFLE(pair, pair, EACH_PAIR(BOTH, 0));
    vec along[PATCH_VECTORS];
    taps_at(g, x, shift, along, PATCH_VECTORS);
    UNROLLED for (int v = 0; v < PATCH_VECTORS; v++) along[v] *= sample;
    patch -= shift;
    UNROLLED for (int row = 0; row < TAPS; row++, STEP(patch, g->pitch))
        UNROLLED for (int v = 0; v < PATCH_VECTORS; v++) ((vec *)patch)[v] += along[v] * down[2 * row];
}

/* A sample, in the first two lanes. */
INLINE vec interpolated(const Grid *g, const float *patch, int64_t x, const float *down) {
    vec sums[TAP_VECTORS] = {0}, sum = {0}, along[TAP_VECTORS];
    taps_at(g, x, 0, along, TAP_VECTORS);
    UNROLLED for (int row = 0; row < TAPS; row++, STEP(patch, g->pitch))
        UNROLLED for (int v = 0; v < TAP_VECTORS; v++) sums[v] += load(patch + v * LANES) * down[2 * row];
    UNROLLED for (int v = 0; v < TAP_VECTORS; v++) sum += sums[v] * along[v];
    if (LANES > 8) sum += SHUFFLE(sum, sum, EACH_PAIR(SWAPPED_PAIR, 8));
    if (LANES > 4) sum += SHUFFLE(sum, sum, EACH_PAIR(SWAPPED_PAIR, 4));
    return sum + SHUFFLE(sum, sum, EACH_PAIR(SWAPPED_PAIR, 2));
}

/* Reads (FORWARD) or adds the remaining samples whose patches begin before row `stop`. */
INLINE void visit_runs(const Grid grid, idx stop, const Mode mode) {
    const Grid *g = &grid;
    for (Run *run = g->runs; run < g->runs + g->count; run++) {
        Run r = *run;
        if (run + RUNS_AHEAD < g->runs + g->count && run[RUNS_AHEAD].left && run[RUNS_AHEAD].y < stop * CELL) {
            const Run *later = run + RUNS_AHEAD;
            const float *first = later->values + 2 * (later->sample + (later->sample < 0 ? g->length : 0));
            UNROLLED for (int i = 0; i < 2 * BAND; i += 16) __builtin_prefetch(first + i * later->step);
        }
        if (!r.left || r.y >= stop * CELL) continue;
        do {
            const idx index = r.sample + (r.sample < 0 ? g->length : 0), column = r.x >> FRACTION;
            float *patch = g->cells + ((r.y >> FRACTION) - g->top) * g->pitch + 2 * (column + (column < 0 ? g->size : 0));
            float *value = r.values + 2 * index, re = r.re * g->weights[index], im = r.im * g->weights[index];
            vec taps[TAP_VECTORS];
            taps_at(g, r.y, 0, taps, TAP_VECTORS);
            const float *down = (const float *)taps;
            __asm__("" : "+m"(taps)); /* from memory, each is broadcast without a shuffle */
            if (mode == FORWARD) {
                vec sum = interpolated(g, patch, r.x, down);
                value[0] = sum[0] * re + sum[1] * im, value[1] = sum[1] * re - sum[0] * im;
            } else spread(g, patch, r.x, down, value[0] * re - value[1] * im, value[0] * im + value[1] * re);
            r.x += r.dx, r.y += r.dy, r.sample += r.step;
        } while (--r.left && r.y < stop * CELL);
        *run = r;
    }
}

/* Moves LANES rows from the panel to the band (FORWARD), or back. The plane's origin is in the middle of
 * the panel's samples, which gives the frequencies (fx, fy) a factor of i to the power fx + fy. */
INLINE void move_grid_block(const Plane p, const Grid g, idx row, const Mode mode) {
    float *first = g.cells + row * g.pitch;
    const idx stride = g.pitch;
    cvec turn = {0};
    for (int i = 0; i < LANES; i++) {
        int power = (mode == FORWARD ? 1 : 3) * i % 4;
        turn.re[i] = (power == 0) - (power == 2), turn.im[i] = (power == 1) - (power == 3);
    }
    for (idx x = 0; x < g.size; x += LANES / 2) {
        vec tile[LANES];
        UNROLLED for (int i = 0; i < LANES && mode == INVERSE; i++) tile[i] = load(first + i * stride + 2 * x);
        if (mode == INVERSE) transpose(tile);
        UNROLLED for (int i = 0; i < LANES; i += 2) {
            cvec *place = p.panel + p.places[x + i / 2], v = mode == FORWARD ? *place : (cvec){tile[i], tile[i + 1]};
            v = (cvec){v.re * turn.re - v.im * turn.im, v.re * turn.im + v.im * turn.re};
            turn = mode == FORWARD ? (cvec){-turn.im, turn.re} : (cvec){turn.im, -turn.re};
            if (mode == FORWARD) tile[i] = v.re, tile[i + 1] = v.im;
            else *place = v;
        }
        if (mode == FORWARD) transpose(tile);
        UNROLLED for (int i = 0; i < LANES && mode == FORWARD; i++) store(first + i * stride + 2 * x, tile[i]);
    }
}

static void read_lines(const Plane *p, Grid g) {
    along_x(p, FORWARD, 0, p->strips);
    for (g.top = 0; g.top < g.size + OVERLAP; g.top += BAND) {
        const idx rows = MIN(BAND, g.size + OVERLAP - g.top);
        for (idx row = 0; row < rows; row += LANES) {
            const idx block = (g.top + row) / LANES % p->blocks;
            expect_block(p, block + 1);
            transform_block(p, block, (Task){FORWARD});
            move_grid_block(*p, g, row, FORWARD);
        }
        for (float *line = g.cells; line < g.cells + rows * g.pitch; line += g.pitch)
            memcpy(line + 2 * g.size, line, 2 * MARGIN * sizeof(float));
        visit_runs(g, g.top + rows - OVERLAP, FORWARD);
        memcpy(g.cells - OVERLAP * g.pitch, g.cells + (BAND - OVERLAP) * g.pitch, OVERLAP * g.pitch * sizeof(float));
    }
}

static void add_lines(const Plane *p, Grid g) {
    const size_t row_bytes = g.pitch * sizeof(float);
    memset(g.cells - OVERLAP * g.pitch, 0, 2 * OVERLAP * row_bytes);
    for (g.top = 0; g.top < g.size; g.top += BAND) {
        const idx rows = MIN(BAND, g.size - g.top);
        memset(g.cells + OVERLAP * g.pitch, 0, BAND * row_bytes);
        visit_runs(g, g.top + rows, INVERSE);
        for (float *line = g.cells; line < g.cells + rows * g.pitch; line += g.pitch)
            for (int x = 0; x < 2 * MARGIN; x++) line[x] += line[2 * g.size + x];
        for (idx row = 0; row < rows; row += LANES) {
            move_grid_block(*p, g, row, INVERSE);
            transform_block(p, (g.top + row) / LANES, (Task){INVERSE});
        }
        memcpy(g.cells, g.cells + BAND * g.pitch, OVERLAP * row_bytes);
    }
    along_x(p, INVERSE, 0, p->strips);
}

INLINE PyObject *with_grid(PyObject *args, const Mode mode) {
    PyObject *tables, *plane, *work, *band, *runs, *taps, *lines, *order, *values, *weights;
    double offset;
    if (!PyArg_ParseTuple(args, "O!OOOOO(Od)OOO", &PyTuple_Type, &tables, &plane, &work, &band, &runs,
                          &taps, &lines, &offset, &order, &values, &weights))
        return NULL;
    Arrays a = {0};
    Plane p = take_plane(&a, tables, plane, work);
    Grid g = {.size = 2 * p.m, .pitch = 2 * (2 * p.m + MARGIN)};
    g.cells = TAKE(&a, band, WRITE, "Zf", 2, BAND + 2 * OVERLAP, g.size + MARGIN)->buf;
    require(&a, (uintptr_t)g.cells % sizeof(vec) == 0 && g.size < 1 << 20, "band");
    g.taps = TAKE(&a, taps, READ, "f", 2, TAP_STEPS + 1, 2 * TAP_PITCH)->buf;
    Py_buffer *samples = TAKE(&a, values, mode == FORWARD ? WRITE : READ, "Zf", 1, ANY, ANY);
    idx count = samples->shape[0], length = samples->shape[1];
    const double *line = TAKE(&a, lines, READ, "d", 2, count, 6)->buf;
    const int32_t *turn = take_indices(&a, order, count, count)->buf;
    g.length = length, g.weights = TAKE(&a, weights, READ, "f", 1, length)->buf;
    g.runs = take_work(&a, runs, RUNS_PER_LINE * count * sizeof(Run) / sizeof(float));
    for (idx i = 0; i < 6 * count && !a.failed; i++)
        if (i % 6 < 2)
            require(&a, fabs(line[i] * offset) + length / 2 * fabs(line[i + 2]) < g.size - TAPS, "lines");
    if (a.failed) return finish(&a);

    PyThreadState *thread = PyEval_SaveThread();
    g.cells += OVERLAP * g.pitch;
    for (idx f = 0; f < g.size; f++) p.places[f] = place_of(&p, p.order[f]); /* a block is neighbouring rows */
    for (idx k = 0; k < count; k++)
        add_runs(&g, line + 6 * turn[k], offset, at(samples, turn[k], 0), mode == FORWARD ? 0 : -OVERLAP);
    mode == FORWARD ? read_lines(&p, g) : add_lines(&p, g);
    PyEval_RestoreThread(thread);
    return finish(&a);
}

static PyObject *py_to_lines(PyObject *self, PyObject *args) { return with_grid(args, FORWARD); }
static PyObject *py_from_lines(PyObject *self, PyObject *args) { return with_grid(args, INVERSE); }
