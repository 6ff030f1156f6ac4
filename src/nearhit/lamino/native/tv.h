/* One dual step of the TV proximal map, and the momentum step, in one pass over a tile.
 *
 * A tile is some depths z of a band of rows. The stages run as a wavefront along y, so every line of
 * the state is read from memory once and written once. A tile needs the old state of a rim of lines
 * above and below it, which its neighbours overwrite. So the thread that comes to a row first copies
 * the rims of every tile there.
 *
 * The wavefront is one row of the trial volume u, and the new dual along y of the row before it. A
 * band can be given the wavefront to start from, and can leave one for the next.
 */
#define DUAL_STEP (1.0f / 12)
enum { BEFORE = 2, AFTER = 1, SIDES = BEFORE + AFTER }; /* the rim's depth */

/* A narrow state takes its gradient step here. The gradient is integers, with a unit for each piece. */
typedef struct {
    Lines lines;
    Py_buffer *gradient, *gradient_units;
    float unit, weight, gain, floor, momentum, step; /* `unit` is a dual vector of length 1 */
    float dither;                                     /* is added to a narrow dual as it is rounded */
} State;

typedef struct {
    const char *counts, *units;
    idx stride;
} Slope;

typedef struct {
    State s;
    char *rim;
    idx rows, z0, z1; /* the state may have one more row, which is only read */
} Tile;

static idx line_floats(idx n) { return narrow_length(n) + 16; }
static idx line_bytes(idx n, int narrow) { return (narrow ? 7 : 14) * narrow_length(n) + 64; }
static idx rim_bytes(idx rows, idx n, int narrow) { return SIDES * rows * line_bytes(n, narrow); }
static idx work_floats(idx depth, idx n) { return (2 * (depth + 2) + 6) * line_floats(n); }

/* Where the state of a line before this step is. */
static Line old_line(const Tile *t, idx y, idx z) {
    if (y >= t->rows || (z >= t->z0 && z < t->z1)) return line_at(&t->s.lines, y, z);
    idx slot = y * SIDES + (z < t->z0 ? z - t->z0 : z - t->z1) + BEFORE, n = narrow_length(t->s.lines.n);
    char *dual = t->rim + slot * line_bytes(n, t->s.lines.narrow);
    if (t->s.lines.narrow) return (Line){dual + 6 * n, dual + 4 * n, dual, (float *)(dual + 7 * n)};
    return (Line){dual + 10 * n, dual + 6 * n, dual};
}

static void save_rim(const Tile *t, idx y) {
    const Lines *l = &t->s.lines;
    idx n = l->narrow ? narrow_length(l->n) : l->n;
    for (int side = -BEFORE; side < AFTER; side++) {
        const idx z = side + (side < 0 ? t->z0 : t->z1);
        if (z < 0 || z >= l->nz) continue;
        Line from = line_at(l, y, z), to = old_line(t, y, z);
        memcpy(to.dual, from.dual, (l->narrow ? 4 : 6) * n);
        if (side == -BEFORE) continue; /* only a divergence reads this far */
        memcpy(to.ahead, from.ahead, (l->narrow ? 1 : 4) * n);
        memcpy(to.x, from.x, (l->narrow ? 2 : 4) * n);
        if (l->narrow) memcpy(to.units, from.units, 2 * sizeof(float));
    }
}

INLINE Slope slope_at(const State *s, idx y, idx z) {
    if (!s->gradient) return (Slope){0};
    return (Slope){at(s->gradient, y, z), at(s->gradient_units, y, z), s->gradient->strides[2]};
}

/* The gradient step on one piece of a line. The counts are indexed as the whole line is. */
typedef struct {
    const int16_t *counts;
    float unit;
} Fall;

INLINE Fall fall_at(const State *s, Slope g, size_t first, const int narrow) {
    if (!narrow) return (Fall){0};
    idx offset = first / PIECE * g.stride;
    return (Fall){(const int16_t *)(g.counts + offset) - first, s->step * *(const float *)(g.units + offset)};
}

/* The volume after the gradient step, and the volume before it. */
INLINE vec load_v(Line line, Fall fall, idx i, const idx count, const int narrow) {
    if (!narrow) return load_clipped((float *)line.ahead + i, 0, count);
    return narrow_ahead(line, i) - widened(*(const shorts *)(fall.counts + i)) * fall.unit;
}

INLINE vec load_x(Line line, idx i, const idx count, const int narrow) {
    return narrow ? narrow_x(line, i) : load_clipped((float *)line.x + i, 0, count);
}

/* A narrow dual has its three components in ten bits each of one word. */
INLINE ivec dual_counts(const void *dual, int c, idx i) {
    return (ivec)(*(const words *)((int32_t *)dual + i) << (22 - 10 * c)) >> 22;
}

INLINE vec load_dual(const void *dual, int c, idx n, idx i, const idx count, const int narrow) {
    if (narrow) return as_floats(dual_counts(dual, c, i));
    const int16_t *from = (const int16_t *)dual + c * n + i;
    if (count == LANES) return widened(*(const shorts *)from); /* GCC 8 splits a memcpy */
    shorts values = {0};
    memcpy(&values, from, count * sizeof(int16_t));
    return widened(values);
}

INLINE void store_dual(const State *s, void *dual, const vec p[3], idx i, const idx count,
                       const int narrow) {
    const idx n = s->lines.n;
    words word = {0};
    UNROLLED for (int c = 0; c < 3; c++) {
        word |= ((words)((p[c] + s->dither) + NEAREST) & 1023) << 10 * c;
        if (narrow) continue;
        shorts values = rounded(p[c]);
        if (count == LANES) *(shorts *)((int16_t *)dual + c * n + i) = values;
        else memcpy((int16_t *)dual + c * n + i, &values, count * sizeof(int16_t));
    }
    if (narrow) *(words *)((int32_t *)dual + i) = word;
}

/* `now`, moved up a lane to make room for the last of `*before`, which it then becomes. */
INLINE vec shifted(vec *before, vec now) {
#define FROM(i, first) first + 2 * i, first + 2 * i + 1
    vec result = SHUFFLE(*before, now, EACH_PAIR(FROM, LANES - 1));
    *before = now;
    return result;
}

/* Runs over a line's pieces, from `first` to `end`. A wide line is one piece. */
#define EACH_PIECE(n, narrow) \
    for (idx first = 0, end; end = narrow ? MIN(first + PIECE, n) : n, first < n; first = end)

/* Runs a body on each vector of that range, at `i`, of `count` values: a constant, but for the last. */
#define EACH_VECTOR(...)                                          \
    idx i = first;                                                \
    for (const idx count = LANES; i + LANES <= end; i += LANES) { \
        __VA_ARGS__                                               \
    }                                                             \
    if (__builtin_expect(i < end, 0)) {                           \
        const idx count = end - i;                                \
        __VA_ARGS__                                               \
    }

#define DUAL(line, c) load_dual(line, c, n, i, count, narrow)

INLINE vec old_divergence(const void *dual, const void *y_before, const void *z_before, vec *px_before,
                          idx n, idx i, const idx count, const int narrow) {
    if (narrow) { /* in integers, so that only the sum is converted */
        ivec px = dual_counts(dual, X, i), sum = px - (ivec)shifted(px_before, (vec)px);
        sum += dual_counts(dual, Y, i) - dual_counts(y_before, Y, i);
        return as_floats(sum + (dual_counts(dual, Z, i) - dual_counts(z_before, Z, i)));
    }
    vec px = DUAL(dual, X), sum = px - shifted(px_before, px);
    sum += DUAL(dual, Y) - DUAL(y_before, Y);
    return sum + (DUAL(dual, Z) - DUAL(z_before, Z));
}

INLINE void trial_line(const State s, Line old, Slope g, const void *y_before, const void *z_before,
                       float *u, const int narrow) {
    const idx n = s.lines.n;
    vec px_before = {0};
    EACH_PIECE (n, narrow) {
        const Fall fall = fall_at(&s, g, first, narrow);
        EACH_VECTOR(
            vec divergence = old_divergence(old.dual, y_before, z_before, &px_before, n, i, count, narrow);
            vec value = at_least(load_v(old, fall, i, count, narrow) + s.weight * divergence, s.floor);
            store(u + i, value - s.momentum * load_x(old, i, count, narrow));
        )
    }
    u[n] = u[n - 1];
}

/* u = max(v + weight div p, floor) - momentum x, with u[n] repeating u[n - 1]. It is given the duals
 * of the lines before this one. */
NOT_INLINED void trial(const State *s, Line old, Slope g, const void *y_before, const void *z_before,
                       float *u) {
    float units[2] = {s->lines.narrow ? old.units[0] : 0, s->lines.narrow ? old.units[1] : 0};
    old.units = units; /* which the stores cannot alias */
    if (!s->lines.narrow) trial_line(*s, old, g, y_before, z_before, u, 0);
    else FOR_ITS_FORM(old, trial_line(*s, old, g, y_before, z_before, u, 1))
}

/* What `update` is given besides a line. `py` and `pz` hold those components of the lines before it,
 * and are given its own. `u` is on this line, and then on the next in y and in z. */
typedef struct {
    const float *u[3];
    float *py, *pz, *fresh; /* `fresh` has room for two lines */
    Line upcoming;
    Slope slope, upcoming_slope;
    int stores_dual, stores_x;
} Front;

INLINE float top_of(ivec bits) {
    int32_t top = 0;
#pragma omp simd reduction(max : top)
    for (int lane = 0; lane < LANES; lane++) top = MAX(top, bits[lane]);
    return (Unit){top}.value;
}

/* Rounds the new x and step, which are `fresh`, and leaves the new `ahead` in place of x. */
INLINE void store_narrow(Line line, float *fresh, idx n, float momentum, ivec tops[2], int nonnegative) {
    float units[2] = {top_of(tops[0]) / (nonnegative ? -65535.0f * 65535 : 32767), top_of(tops[1]) / 127}, inverse[2];
    for (int i = 0; i < 2; i++) inverse[i] = fabsf(units[i]) > 1e-35f ? 1 / units[i] : 0;
    line.units[0] = units[0], line.units[1] = units[1] *= momentum;
    const float *steps = fresh + line_floats(n);
    FOR_ITS_FORM(line, for (idx i = 0; i < n; i += LANES) {
        shorts x = to_counts(load(fresh + i), inverse[0], line.is_squared);
        ivec step = nearest(load(steps + i) * inverse[1]);
        *(shorts *)((int16_t *)line.x + i) = x;
        *(bytes *)((int8_t *)line.ahead + i) = as_bytes(step);
        store(fresh + i, from_counts(x, units[0], line.is_squared) + as_floats(step) * units[1]);
    })
}

/* The dual's step on one vector. Returns the new dual's divergence. */
INLINE vec step_dual(const State *s, Line line, const Front *f, vec *px_before, idx i, const idx count,
                     const int narrow) {
    const idx n = s->lines.n;
    prefetch((float *)f->upcoming.dual + (narrow ? i : 3 * i / 2), narrow ? 1 : 3 * LANES / 2);
    vec here = load(f->u[0] + i), next[3] = {load(f->u[1] + i), load(f->u[2] + i), load(f->u[0] + i + 1)};
    vec p[3], negative = {0}; /* the squared length, so that `at_least` can keep it finite */
    UNROLLED for (int c = 0; c < 3; c++) {
        p[c] = DUAL(line.dual, c) + s->gain * (next[c] - here);
        negative -= p[c] * p[c];
    }
    vec shrink = narrow ? at_most(s->unit * rough_inverse_root(1 - negative), 1)
                        : over_root(s->unit, at_least(-at_least(negative, -1e37f), s->unit * s->unit));
    UNROLLED for (int c = 0; c < 3; c++) p[c] *= shrink;
    vec divergence = p[X] - shifted(px_before, p[X]);
    divergence += (p[Y] - load(f->py + i)) + (p[Z] - load(f->pz + i));
    store(f->py + i, p[Y]), store(f->pz + i, p[Z]);
    if (f->stores_dual) store_dual(s, line.dual, p, i, count, narrow);
    return divergence;
}

/* The volume's step, given the new dual's divergence in `fresh`. */
INLINE void step_x(const State s, Line line, const Front f, double sums[2], const int narrow) {
    const idx n = s.lines.n;
    vec change = {0}, size = {0};
    float units[2] = {narrow ? line.units[0] : 0, narrow ? line.units[1] : 0};
    const Line old = {line.ahead, line.x, line.dual, units, line.is_squared};
    ivec tops[2] = {{0}, {0}};
    float *steps = f.fresh + line_floats(n);
    EACH_PIECE (n, narrow) {
        const Fall fall = fall_at(&s, f.slope, first, narrow);
        if (narrow) {
            prefetch((float *)((int8_t *)f.upcoming.ahead + first), PIECE / 4);
            prefetch((float *)((int16_t *)f.upcoming.x + first), PIECE / 2);
            prefetch((float *)(f.upcoming_slope.counts + (size_t)first / PIECE * f.slope.stride), PIECE / 2 + 1);
        }
        EACH_VECTOR(
            if (!narrow) prefetch((float *)f.upcoming.ahead + i, 1), prefetch((float *)f.upcoming.x + i, 1);
            vec divergence = load(f.fresh + i);
            vec value = at_least(load_v(old, fall, i, count, narrow) + s.weight * divergence, s.floor);
            for (idx lane = count; lane < LANES; lane++) value[lane] = 0;
            vec step = value - load_x(old, i, count, narrow);
            change += step * step, size += value * value;
            if (narrow) {
                store(f.fresh + i, value), store(steps + i, step);
                tops[0] = larger(tops[0], (ivec)value & INT32_MAX);
                tops[1] = larger(tops[1], (ivec)step & INT32_MAX);
            } else {
                store_clipped((float *)line.x + i, 0, count, value);
                store_clipped((float *)line.ahead + i, 0, count, value + s.momentum * step);
            }
        )
    }
    if (narrow) prefetch(f.upcoming.units, 1), store_narrow(line, f.fresh, n, s.momentum, tops, !s.floor);
    sums[0] += total(change), sums[1] += total(size);
}

/* Two loops keep the chains of dependent steps short. The dual's step must have only one copy: a
 * compiler may round two differently, and the result would then depend on the tiles. */
INLINE void update_line(const State s, Line line, const Front f, double sums[2], const int narrow) {
    const idx first = 0, end = s.lines.n;
    vec px_before = {0};
    EACH_VECTOR(store(f.fresh + i, step_dual(&s, line, &f, &px_before, i, count, narrow));)
    if (!f.stores_x) return;
    if (!narrow) step_x(s, line, f, sums, 0);
    else FOR_ITS_FORM(line, step_x(s, line, f, sums, 1))
}

/* p = shorten(p + gain grad u), and from it the new x and `ahead`. */
NOT_INLINED void update(const State *s, Line line, const Front *f, double sums[2]) {
    if (s->lines.narrow) update_line(*s, line, *f, sums, 1);
    else update_line(*s, line, *f, sums, 0);
}

INLINE void copy_u(float *u, const Py_buffer *row, idx z, idx n) {
    memcpy(u, at(row, 0, z), n * sizeof(float));
    u[n] = u[n - 1];
}

/* Float rows [1, z, x], any of which may be missing. LAST is the band's own last row of u. */
enum { FIRST_U, FIRST_PY, LAST_U, NEXT_U, END_U, END_PY, EDGES };

/* Takes the wavefront on by one row: it reads row `y`, and changes the one before. */
static void step_tile(const Tile *t, idx y, Py_buffer *edges[EDGES], float *work,
                      const Reader *reader, double sums[2]) {
    const State *s = &t->s;
    idx n = s->lines.n, nz = s->lines.nz, pitch = line_floats(n);
    idx y_end = t->rows + (edges[NEXT_U] || s->lines.count > t->rows);
    idx z_first = MAX(t->z0 - 1, 0), depth = MIN(t->z1 + 1, nz) - z_first;
    if (!y) memset(work, 0, work_floats(t->z1 - t->z0, n) * sizeof(float));
    /* u is a ring of one line more than a row has: the new line takes the place of a used one. */
    float *zero = work, *pz = work + 2 * pitch, *fresh = pz + pitch, *py = fresh + 2 * pitch;
    float *ring = py + depth * pitch;
    for (idx k = 0; k < depth && !y && edges[FIRST_PY]; k++) copy_u(py + k * pitch, edges[FIRST_PY], z_first + k, n);
#define RING_LINE(back) (ring + (turn + depth + 1 - (back)) % (depth + 1) * pitch)
    Py_buffer *given = y == t->rows ? edges[NEXT_U] : y == t->rows - 1 ? edges[LAST_U] : NULL;
    if (!y && edges[FIRST_U]) given = edges[FIRST_U];
    memset(pz, 0, pitch * sizeof(float));
    for (idx k = 0, z = z_first, turn = y * depth; k < depth; k++, z++, turn++) {
        if (given) copy_u(RING_LINE(0), given, z, n);
        else if (y < y_end)
            trial(s, old_line(t, y, z), slope_at(s, y, z), y ? old_line(t, y - 1, z).dual : zero,
                  z ? old_line(t, y, z - 1).dual : zero, RING_LINE(0));
        if (!y || z == t->z1) continue;
        idx y_up = MIN(y + (k + 2) / depth, s->lines.count - 1), z_up = z_first + (k + 2) % depth;
        int inside = z >= t->z0;
        Front front = {{RING_LINE(depth), RING_LINE(y < y_end ? 0 : depth),
                        RING_LINE(z + 1 < nz ? depth - 1 : depth)},
                       py + k * pitch, pz, fresh, old_line(t, y_up, z_up), slope_at(s, y - 1, z),
                       slope_at(s, y_up, z_up), inside, inside};
        Line line = old_line(t, y - 1, z);
        update(s, line, &front, sums);
        if (inside && reader) reader->read(reader, y - 1, z, s->lines.narrow ? fresh : line.ahead, n);
        if (inside && y == t->rows && edges[END_U] && edges[END_PY]) {
            memcpy(at(edges[END_U], 0, z), RING_LINE(0), n * sizeof(float));
            memcpy(at(edges[END_PY], 0, z), front.py, n * sizeof(float));
        }
    }
}

/* The tiles of some rows, which threads share. */
typedef struct {
    Tile whole;
    const int32_t *bounds; /* in z */
    Py_buffer *rims;
    int32_t *drawn, *is_copied; /* how many rows' rims threads have begun to copy, and each row's flag */
} Slab;

static Tile tile_of(const Slab *slab, idx number) {
    return (Tile){slab->whole.s, at(slab->rims, number, 0), slab->whole.rows, slab->bounds[number], slab->bounds[number + 1]};
}

/* While another thread is at work on the `wanted` row, this one goes on to later rows. */
static void copy_rims(const Slab *slab, idx wanted) {
    for (int are_drawn = 0; !__atomic_load_n(slab->is_copied + wanted, __ATOMIC_ACQUIRE);) {
        const uint32_t y = __atomic_fetch_add(slab->drawn, !are_drawn, __ATOMIC_RELAXED);
        if ((are_drawn = y >= slab->whole.rows)) {
            nap();
            continue;
        }
        for (idx number = 0; number < slab->rims->shape[0]; number++) {
            const Tile t = tile_of(slab, number);
            save_rim(&t, y);
        }
        __atomic_store_n(slab->is_copied + y, 1, __ATOMIC_RELEASE);
    }
}

/* Reads (lines, (gradient, its units) or None, (weight, momentum, nonnegative, step, dither)). */
static State take_state(Arrays *a, PyObject *description) {
    PyObject *lines = NULL, *slopes = NULL, *gradient = NULL, *units = NULL;
    double weight = 0;
    int nonnegative = 0;
    State s = {0};
    a->failed = a->failed || !PyArg_ParseTuple(description, "OO(dfpff)", &lines, &slopes, &weight,
                                               &s.momentum, &nonnegative, &s.step, &s.dither);
    const Lines l = s.lines = take_lines(a, lines, WRITE);
    require(a, l.dual && l.count && l.n, "state");
    if (l.narrow && !a->failed) {
        a->failed = !PyArg_ParseTuple(slopes, "OO", &gradient, &units);
        s.gradient = TAKE(a, gradient, READ, "h", 1, l.count, l.nz, (l.n + PIECE - 1) / PIECE, PIECE);
        s.gradient_units = TAKE(a, units, READ, "f", 0, l.count, l.nz, s.gradient->shape[2]);
        require(a, l.n <= PIECE || s.gradient->strides[2] == s.gradient_units->strides[2], "units");
    }
    s.unit = l.narrow ? 510 : 32767, s.weight = weight / s.unit;
    s.gain = weight > 1e-25 ? DUAL_STEP * s.unit / weight : 0, s.floor = nonnegative ? 0 : -INFINITY;
    return s;
}

static Py_buffer *take_row(Arrays *a, const State *s, PyObject *row) {
    return row == Py_None ? NULL : TAKE(a, row, WRITE, "f", 1, 1, s->lines.nz, s->lines.n);
}

/* Reads (state, rows, z0, z1). */
static Tile take_tile(Arrays *a, PyObject *description) {
    PyObject *state = NULL;
    Tile t = {0};
    a->failed = !PyArg_ParseTuple(description, "Onnn", &state, &t.rows, &t.z0, &t.z1);
    t.s = take_state(a, state);
    require(a, 0 < t.rows && t.rows <= t.s.lines.count, "tile");
    require(a, 0 <= t.z0 && t.z0 < t.z1 && t.z1 <= t.s.lines.nz, "tile");
    return t;
}

/* Reads (a tile of all depths, bounds, rims, `drawn` and then the flags). */
static Slab take_slab(Arrays *a, PyObject *description) {
    PyObject *whole, *bounds, *rims, *progress;
    Slab slab = {0};
    a->failed = !PyArg_ParseTuple(description, "OOOO", &whole, &bounds, &rims, &progress);
    if (a->failed) return slab;
    const Tile t = slab.whole = take_tile(a, whole);
    slab.rims = TAKE(a, rims, WRITE, "B", 1, ANY, ANY);
    require(a, slab.rims->shape[1] >= rim_bytes(t.rows, t.s.lines.n, t.s.lines.narrow), "rims");
    slab.bounds = take_indices(a, bounds, slab.rims->shape[0] + 1, t.s.lines.nz + 1)->buf;
    for (idx i = 0; i < slab.rims->shape[0] && !a->failed; i++) require(a, slab.bounds[i] < slab.bounds[i + 1], "bounds");
    slab.drawn = TAKE(a, progress, WRITE, "i", 1, 1 + t.rows)->buf, slab.is_copied = slab.drawn + 1;
    return slab;
}

static PyObject *py_tv_sizes(PyObject *self, PyObject *args) {
    idx rows, depth, n;
    int narrow = 0;
    if (!PyArg_ParseTuple(args, "nnn|p", &rows, &depth, &n, &narrow)) return NULL;
    return Py_BuildValue("nn", rim_bytes(rows, n, narrow), work_floats(depth, n));
}

/* Writes u for a tile's first row, given the dual of the row before it, if there is one. */
static PyObject *py_tv_trial(PyObject *self, PyObject *args) {
    PyObject *tile, *lines_before, *out, *work;
    if (!PyArg_ParseTuple(args, "OOOO", &tile, &lines_before, &out, &work)) return NULL;
    Arrays a = {0};
    Tile t = take_tile(&a, tile);
    const Lines *l = &t.s.lines, before = lines_before == Py_None ? *l : take_lines(&a, lines_before, READ);
    Py_buffer *row = take_row(&a, &t.s, out);
    float *u = take_work(&a, work, 3 * line_floats(l->n));
    require(&a, row && before.dual && before.count && before.nz == l->nz && before.n == l->n &&
                    before.narrow == l->narrow, "rows");
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    void *zero = memset(u + line_floats(l->n), 0, 2 * line_floats(l->n) * sizeof(float));
    for (idx z = t.z0; z < t.z1; z++) {
        trial(&t.s, line_at(l, 0, z), slope_at(&t.s, 0, z),
              lines_before == Py_None ? zero : line_at(&before, 0, z).dual,
              z ? line_at(l, 0, z - 1).dual : zero, u);
        memcpy(at(row, 0, z), u, l->n * sizeof(float));
    }
    PyEval_RestoreThread(thread);
    return finish(&a);
}

/* Writes the new dual along y of a tile's first row, given u there and on the next row. */
static PyObject *py_tv_dual(PyObject *self, PyObject *args) {
    PyObject *tile, *own, *next, *out, *work;
    int stores;
    if (!PyArg_ParseTuple(args, "OOOOpO", &tile, &own, &next, &out, &stores, &work)) return NULL;
    Arrays a = {0};
    Tile t = take_tile(&a, tile);
    Py_buffer *rows[3] = {take_row(&a, &t.s, own), take_row(&a, &t.s, next), take_row(&a, &t.s, out)};
    idx n = t.s.lines.n, pitch = line_floats(n);
    float *u = take_work(&a, work, 6 * pitch);
    require(&a, rows[0] && rows[1] && rows[2], "rows");
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    memset(u, 0, 6 * pitch * sizeof(float));
    for (idx z = t.z0; z < t.z1; z++) {
        Line line = line_at(&t.s.lines, 0, z);
        copy_u(u, rows[0], z, n), copy_u(u + pitch, rows[1], z, n);
        copy_u(u + 2 * pitch, rows[0], MIN(z + 1, t.s.lines.nz - 1), n);
        Front front = {{u, u + pitch, u + 2 * pitch}, u + 3 * pitch, u + 4 * pitch, u + 5 * pitch, line,
                       .stores_dual = stores};
        update(&t.s, line, &front, (double[2]){0});
        memcpy(at(rows[2], 0, z), front.py, n * sizeof(float));
    }
    PyEval_RestoreThread(thread);
    return finish(&a);
}

/* One tile of a slab. */
static PyObject *py_tv_step(PyObject *self, PyObject *args) {
    PyObject *description, *e[EDGES], *work;
    Reader *reader;
    idx number;
    if (!PyArg_ParseTuple(args, "On(OOOOOO)O&O", &description, &number, e, e + 1, e + 2, e + 3, e + 4,
                          e + 5, take_reader, &reader, &work))
        return NULL;
    Arrays a = {0};
    const Slab slab = take_slab(&a, description);
    require(&a, a.failed || (number >= 0 && number < slab.rims->shape[0]), "tile");
    if (a.failed) return finish(&a);
    const Tile t = tile_of(&slab, number);
    Py_buffer *edges[EDGES];
    for (int i = 0; i < EDGES; i++) edges[i] = take_row(&a, &t.s, e[i]);
    float *space = take_work(&a, work, work_floats(t.z1 - t.z0, t.s.lines.n));
    if (a.failed) return finish(&a);
    double sums[2] = {0, 0};
    PyThreadState *thread = PyEval_SaveThread();
    for (idx y = 0; y <= t.rows; y++) {
        if (y < t.rows) copy_rims(&slab, y);
        step_tile(&t, y, edges, space, reader, sums);
    }
    PyEval_RestoreThread(thread);
    Py_DECREF(finish(&a));
    return Py_BuildValue("dd", sums[0], sums[1]);
}
