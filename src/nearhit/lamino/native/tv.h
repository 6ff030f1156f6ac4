/* One dual step of the TV proximal map, and the momentum step, in one pass over a tile.
 *
 * A tile is some depths z of a band of rows. The stages run as a wavefront along y, so every line of
 * the state is read from memory once and written once. Tiles overwrite what their neighbours would need, so
 * the *seams* between them are worked out first: for each row, the trial volume u on the upper
 * tile's first line, and the new dual along z on the lower one's last.
 *
 * The wavefront is one row of u, and the new dual along y of the row before it. A
 * band can be given the wavefront to start from, and can leave one for the next.
 *
 * Given the gradient, it takes that step too, and can leave the step of `ahead`, in floats or halves.
 */
#define DUAL_STEP (1.0f / 12)
#define UNIT 32767.0f /* a dual vector of length 1 */
enum { SEAM_U, SEAM_PZ, SEAM_LINES };

typedef struct {
    Lines lines;
    float weight, gain, floor, momentum;
    Py_buffer *gradient, *steps; /* the second only with the first */
    float size, scale;           /* their factors */
} State;

INLINE Line state_line(const State *s, idx y, idx z) {
    Line line = line_at(&s->lines, y, z);
    line.gradient = s->gradient ? at(s->gradient, y, z) : NULL;
    return line;
}

typedef struct {
    State s;
    float *below, *above; /* its seams, unless it ends at the volume's face */
    idx rows, z0, z1; /* the state may have one more row, which is only read */
} Tile;

static idx padded_length(idx n) { return (n + 63) / 64 * 64; }
static idx line_floats(idx n) { return padded_length(n) + 16; }
static idx seam_floats(idx rows, idx n) { return SEAM_LINES * (rows + 1) * line_floats(n); }
static idx work_floats(idx depth, idx n) { return (2 * depth + 8) * line_floats(n); }

INLINE float *seam_line(float *seam, idx y, int which, idx n) { return seam + (SEAM_LINES * y + which) * line_floats(n); }

INLINE vec load_ahead(Line line, idx i, const idx count) { return load_clipped((float *)line.ahead + i, 0, count); }

/* The volume after the gradient step, and the volume before it. */
INLINE vec load_v(const State *s, Line line, idx i, const idx count, const int descends) {
    const vec ahead = load_ahead(line, i, count);
    return descends ? ahead - s->size * load_clipped(line.gradient + i, 0, count) : ahead;
}
INLINE vec load_x(Line line, idx i, const idx count) { return load_clipped((float *)line.x + i, 0, count); }

INLINE vec load_dual(const void *dual, int c, idx n, idx i, const idx count) {
    const int16_t *from = (const int16_t *)dual + c * n + i;
    if (count == LANES) return widened(*(const shorts *)from); /* GCC 8 splits a memcpy */
    shorts values = {0};
    memcpy(&values, from, count * sizeof(int16_t));
    return widened(values);
}

INLINE void store_dual(const State *s, void *dual, const vec p[3], idx i, const idx count) {
    const idx n = s->lines.n;
    UNROLLED for (int c = 0; c < 3; c++) {
        shorts values = rounded(p[c]);
        if (count == LANES) *(shorts *)((int16_t *)dual + c * n + i) = values;
        else memcpy((int16_t *)dual + c * n + i, &values, count * sizeof(int16_t));
    }
}

/* `now`, moved up a lane to make room for the last of `*before`, which it then becomes. */
INLINE vec shifted(vec *before, vec now) {
#define FROM(i, first) first + 2 * i, first + 2 * i + 1
    vec result = SHUFFLE(*before, now, EACH_PAIR(FROM, LANES - 1));
    *before = now;
    return result;
}

/* Runs a body on each vector of a line of `n`, at `i`, of `count` values: a constant, but for the last. */
#define EACH_VECTOR(...)                                          \
    idx i = 0;                                                    \
    for (const idx count = LANES; i + LANES <= n; i += LANES) {   \
        __VA_ARGS__                                               \
    }                                                             \
    if (__builtin_expect(i < n, 0)) {                             \
        const idx count = n - i;                                  \
        __VA_ARGS__                                               \
    }

#define DUAL(line, c) load_dual(line, c, n, i, count)

INLINE vec old_divergence(const void *dual, const void *y_before, const void *z_before, vec *px_before,
                          idx n, idx i, const idx count) {
    vec px = DUAL(dual, X), sum = px - shifted(px_before, px);
    sum += DUAL(dual, Y) - DUAL(y_before, Y);
    return sum + (DUAL(dual, Z) - DUAL(z_before, Z));
}

/* u = max(v + weight div p, floor) - momentum x, with u[n] repeating u[n - 1]. It is given the duals
 * of the lines before this one. Each of a line's three loops requests some of an upcoming line: this one its `x`. */
INLINE void trial_line(const State s, Line old, const void *y_before, const void *z_before, float *u,
                       const float *upcoming, const int descends) {
    const idx n = s.lines.n;
    vec px_before = {0};
    EACH_VECTOR(
        prefetch(upcoming + i, 1);
        vec divergence = old_divergence(old.dual, y_before, z_before, &px_before, n, i, count);
        vec value = at_least(load_v(&s, old, i, count, descends) + s.weight * divergence, s.floor);
        store(u + i, value - s.momentum * load_x(old, i, count));
    )
    u[n] = u[n - 1];
}

NOT_INLINED void trial(const State *s, Line old, const void *y_before, const void *z_before, float *u, const void *upcoming) {
    if (s->gradient) trial_line(*s, old, y_before, z_before, u, upcoming, 1);
    else trial_line(*s, old, y_before, z_before, u, upcoming, 0);
}

/* What `update` is given besides a line. `py` and `pz` hold those components of the lines before it,
 * and are given its own. `u` is on this line, and then on the next in y and in z. */
typedef struct {
    const float *u[3];
    float *py, *pz, *fresh;
    Line upcoming;
    int stores_dual, stores_x;
    void *step;
} Front;

/* The dual's step on one vector. Returns the new dual's divergence. */
INLINE vec step_dual(const State *s, Line line, const Front *f, vec *px_before, idx i, const idx count) {
    const idx n = s->lines.n;
    prefetch((float *)f->upcoming.dual + 3 * i / 2, 3 * LANES / 2), prefetch((float *)f->upcoming.ahead + i, 1);
    vec here = load(f->u[0] + i), next[3] = {load(f->u[1] + i), load(f->u[2] + i), load(f->u[0] + i + 1)};
    vec p[3], negative = {0}; /* the squared length, so that `at_least` can keep it finite */
    UNROLLED for (int c = 0; c < 3; c++) {
        p[c] = DUAL(line.dual, c) + s->gain * (next[c] - here);
        negative -= p[c] * p[c];
    }
    vec shrink = over_root(UNIT, at_least(-at_least(negative, -1e37f), UNIT * UNIT));
    UNROLLED for (int c = 0; c < 3; c++) p[c] *= shrink;
    vec divergence = p[X] - shifted(px_before, p[X]);
    divergence += (p[Y] - load(f->py + i)) + (p[Z] - load(f->pz + i));
    store(f->py + i, p[Y]), store(f->pz + i, p[Z]);
    if (f->stores_dual) store_dual(s, line.dual, p, i, count);
    return divergence;
}

/* The volume's step, given the new dual's divergence in `fresh`. */
INLINE void step_x(const State s, Line line, const Front f, double sums[2], const int descends) {
    const idx n = s.lines.n;
    half *const halves = s.steps && s.steps->itemsize == sizeof(half) ? f.step : NULL;
    float *const floats = halves ? NULL : f.step;
    vec change = {0}, size = {0};
    EACH_VECTOR(
        if (descends) prefetch(f.upcoming.gradient + i, 1);
        vec divergence = load(f.fresh + i);
        vec value = at_least(load_v(&s, line, i, count, descends) + s.weight * divergence, s.floor);
        for (idx lane = 0; lane < LANES; lane++) if (lane >= count) value[lane] = 0;
        vec step = value - load_x(line, i, count);
        change += step * step, size += value * value;
        const vec ahead = value + s.momentum * step, moved = s.scale * (ahead - load_ahead(line, i, count));
        store_clipped((float *)line.x + i, 0, count, value);
        store_clipped((float *)line.ahead + i, 0, count, ahead);
        if (descends && halves) count == LANES ? stream_halves(halves + i, moved) : store_halves(halves + i, 0, count, moved);
        if (descends && floats) store_clipped(floats + i, 0, count, moved);
    )
    sums[0] += total(change), sums[1] += total(size);
}

/* Two loops keep the chains of dependent steps short. The dual's step must have only one copy: a
 * compiler may round two differently, and the result would then depend on the tiles. */
INLINE void update_line(const State s, Line line, const Front f, double sums[2]) {
    const idx n = s.lines.n;
    vec px_before = {0};
    EACH_VECTOR(store(f.fresh + i, step_dual(&s, line, &f, &px_before, i, count));)
    if (f.stores_x) s.gradient ? step_x(s, line, f, sums, 1) : step_x(s, line, f, sums, 0);
}

/* p = shorten(p + gain grad u), and from it the new x and `ahead`. */
NOT_INLINED void update(const State *s, Line line, const Front *f, double sums[2]) {
    update_line(*s, line, *f, sums);
}

INLINE void copy_u(float *u, const Py_buffer *row, idx z, idx n) {
    memcpy(u, at(row, 0, z), n * sizeof(float));
    u[n] = u[n - 1];
}

/* Float rows [1, z, x], any of which may be missing. LAST is the band's own last row of u. */
enum { FIRST_U, FIRST_PY, LAST_U, NEXT_U, END_U, END_PY, EDGES };

/* Whether the volume has a row after the tile's row `y`. */
INLINE int has_row_after(const Tile *t, idx y, Py_buffer *edges[EDGES]) {
    return y + 1 < t->rows || edges[NEXT_U] || t->s.lines.count > t->rows;
}

/* One line of u, from the edges or else from the old state. */
static void find_u(const Tile *t, idx y, idx z, Py_buffer *edges[EDGES], const void *zero, float *u, const void *upcoming) {
    const Lines *l = &t->s.lines;
    Py_buffer *given = y == t->rows ? edges[NEXT_U] : y == t->rows - 1 ? edges[LAST_U] : NULL;
    if (!y && edges[FIRST_U]) given = edges[FIRST_U];
    if (given) copy_u(u, given, z, l->n);
    else trial(&t->s, state_line(&t->s, y, z), y ? line_at(l, y - 1, z).dual : zero, z ? line_at(l, y, z - 1).dual : zero,
               u, upcoming);
}

INLINE void stream_line(float *to, const float *from, idx n) {
    for (idx i = 0; i < line_floats(n); i += LANES) stream(to + i, load(from + i));
}

/* The seam below a tile. It changes nothing else. */
static void find_seam(const Tile *t, Py_buffer *edges[EDGES], float *work) {
    const State *s = &t->s;
    const idx n = s->lines.n, pitch = line_floats(n), z = t->z0;
    memset(work, 0, work_floats(1, n) * sizeof(float));
    float *zero = work, *pz = work + 2 * pitch, *unused = pz + pitch, *us = unused + 2 * pitch;
    for (idx y = 0; y <= t->rows; y++) {
        float *lower = us + y % 2 * 2 * pitch, *last = us + (y + 1) % 2 * 2 * pitch;
        const int is_inside = !y || has_row_after(t, y - 1, edges);
        const idx later = MIN(y + 1, s->lines.count - 1);
        const Line upcoming = state_line(s, later, z - 1);
        if (is_inside) {
            find_u(t, y, z - 1, edges, zero, lower, upcoming.x);
            find_u(t, y, z, edges, zero, lower + pitch, state_line(s, later, z).x);
            stream_line(seam_line(t->below, y, SEAM_U, n), lower + pitch, n);
        }
        if (!y) continue;
        const Front front = {{last, is_inside ? lower : last, last + pitch}, unused, pz, unused + pitch, upcoming};
        update(s, state_line(s, y - 1, z - 1), &front, NULL);
        stream_line(seam_line(t->below, y - 1, SEAM_PZ, n), pz, n);
    }
}

/* Takes the wavefront on by one row: it reads row `y`, and changes the one before. */
static void step_tile(const Tile *t, idx y, Py_buffer *edges[EDGES], float *work,
                      const Reader *reader, double sums[2]) {
    const State *s = &t->s;
    const idx n = s->lines.n, pitch = line_floats(n), depth = t->z1 - t->z0;
    const int is_inside = !y || has_row_after(t, y - 1, edges);
    if (!y) memset(work, 0, work_floats(depth, n) * sizeof(float));
    /* u is a ring of one line more than a row has: the new line takes the place of a used one. */
    float *zero = work, *pz = work + 2 * pitch, *fresh = pz + pitch, *py = fresh + 2 * pitch;
    float *ring = py + depth * pitch;
    for (idx k = 0; k < depth && !y && edges[FIRST_PY]; k++) copy_u(py + k * pitch, edges[FIRST_PY], t->z0 + k, n);
#define RING_LINE(back) (ring + (turn + depth + 1 - (back)) % (depth + 1) * pitch)
    memcpy(pz, y && t->below ? seam_line(t->below, y - 1, SEAM_PZ, n) : zero, pitch * sizeof(float));
    for (idx k = 0, z = t->z0, turn = y * depth; k < depth; k++, z++, turn++) {
        const Line upcoming = state_line(s, MIN(y + (k + 2) / depth, s->lines.count - 1), t->z0 + (k + 2) % depth);
        if (is_inside && !k && t->below) memcpy(RING_LINE(0), seam_line(t->below, y, SEAM_U, n), pitch * sizeof(float));
        else if (is_inside) find_u(t, y, z, edges, zero, RING_LINE(0), upcoming.x);
        if (!y) continue;
        const float *above = k + 1 < depth ? RING_LINE(depth - 1) : t->above ? seam_line(t->above, y - 1, SEAM_U, n) : RING_LINE(depth);
        const Front front = {{RING_LINE(depth), RING_LINE(is_inside ? 0 : depth), above}, py + k * pitch, pz, fresh,
                             upcoming, 1, 1, s->steps ? at(s->steps, y - 1, z) : NULL};
        const Line line = state_line(s, y - 1, z);
        update(s, line, &front, sums);
        if (reader) reader->read(reader, y - 1, z, line.ahead, n);
        if (y == t->rows && edges[END_U] && edges[END_PY]) {
            memcpy(at(edges[END_U], 0, z), RING_LINE(0), n * sizeof(float));
            memcpy(at(edges[END_PY], 0, z), front.py, n * sizeof(float));
        }
    }
}

/* Reads (lines, (weight, momentum, nonnegative), (gradient, size, steps, scale, are halves) or None). The
 * steps may be None. */
static State take_state(Arrays *a, PyObject *description) {
    PyObject *lines = NULL, *descent = Py_None, *gradient, *steps;
    double weight = 0;
    int nonnegative = 0, halves = 0;
    State s = {0};
    a->failed = a->failed || !PyArg_ParseTuple(description, "O(dfp)O", &lines, &weight, &s.momentum, &nonnegative, &descent);
    const Lines l = s.lines = take_lines(a, lines, WRITE, "f");
    if (descent != Py_None && !a->failed && !(a->failed = !PyArg_ParseTuple(descent, "OfOfp", &gradient, &s.size, &steps, &s.scale, &halves))) {
        s.gradient = TAKE(a, gradient, READ, "f", 1, l.count, l.nz, l.n);
        if (steps != Py_None) s.steps = TAKE(a, steps, WRITE, halves ? "e" : "f", 1, l.count, l.nz, l.n);
        require(a, !halves || (s.steps && is_aligned(s.steps, 1)), "steps");
    }
    require(a, l.dual && l.count && l.n, "state");
    s.weight = weight / UNIT, s.floor = nonnegative ? 0 : -INFINITY;
    s.gain = weight > 1e-33 ? DUAL_STEP * UNIT / weight : 0; /* under that, neither is a normal float */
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

static PyObject *py_tv_sizes(PyObject *self, PyObject *args) {
    idx rows, depth, n;
    if (!PyArg_ParseTuple(args, "nnn", &rows, &depth, &n)) return NULL;
    return Py_BuildValue("nn", seam_floats(rows, n), work_floats(depth, n));
}

/* Writes u for a tile's first row, given the dual of the row before it, if there is one. */
static PyObject *py_tv_trial(PyObject *self, PyObject *args) {
    PyObject *tile, *lines_before, *out, *work;
    if (!PyArg_ParseTuple(args, "OOOO", &tile, &lines_before, &out, &work)) return NULL;
    Arrays a = {0};
    Tile t = take_tile(&a, tile);
    const Lines *l = &t.s.lines, before = lines_before == Py_None ? *l : take_lines(&a, lines_before, READ, "f");
    Py_buffer *row = take_row(&a, &t.s, out);
    float *u = take_work(&a, work, 3 * line_floats(l->n));
    require(&a, row && before.dual && before.count && before.nz == l->nz && before.n == l->n, "rows");
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    void *zero = memset(u + line_floats(l->n), 0, 2 * line_floats(l->n) * sizeof(float));
    for (idx z = t.z0; z < t.z1; z++) {
        trial(&t.s, state_line(&t.s, 0, z),
              lines_before == Py_None ? zero : line_at(&before, 0, z).dual,
              z ? line_at(l, 0, z - 1).dual : zero, u, u);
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

/* Reads (tile, (its seam below, and above), edges, reader, work), and takes the step or finds the seam below. */
static PyObject *on_tile(PyObject *args, int steps) {
    PyObject *tile, *below, *above, *e[EDGES], *work;
    Reader *reader;
    if (!PyArg_ParseTuple(args, "O(OO)(OOOOOO)O&O", &tile, &below, &above, e, e + 1, e + 2, e + 3, e + 4,
                          e + 5, take_reader, &reader, &work))
        return NULL;
    Arrays a = {0};
    Tile t = take_tile(&a, tile);
    if (t.z0) t.below = take_work(&a, below, seam_floats(t.rows, t.s.lines.n));
    if (t.z1 < t.s.lines.nz) t.above = take_work(&a, above, seam_floats(t.rows, t.s.lines.n));
    Py_buffer *edges[EDGES];
    for (int i = 0; i < EDGES; i++) edges[i] = take_row(&a, &t.s, e[i]);
    float *space = take_work(&a, work, work_floats(t.z1 - t.z0, t.s.lines.n));
    if (a.failed) return finish(&a);
    double sums[2] = {0, 0};
    PyThreadState *thread = PyEval_SaveThread();
    if (!steps && t.below) find_seam(&t, edges, space);
    for (idx y = 0; y <= t.rows && steps; y++) step_tile(&t, y, edges, space, reader, sums);
    finish_streams();
    PyEval_RestoreThread(thread);
    Py_DECREF(finish(&a));
    return Py_BuildValue("dd", sums[0], sums[1]);
}

static PyObject *py_tv_seam(PyObject *self, PyObject *args) { return on_tile(args, 0); }
static PyObject *py_tv_step(PyObject *self, PyObject *args) { return on_tile(args, 1); }
