/* One dual step of the TV proximal map, and the momentum step, in one pass over a tile.
 *
 * A line is the n values at one (y, z). The stages run as a wavefront along y, so every line of the
 * state is read from memory once and written once. A tile needs the old state of a rim of lines
 * around it, which its neighbours overwrite: `tv_save_rim` copies that first. Of the rows beside
 * the whole block it is given the trial volume u, and the dual of the one before. Where u has two
 * rows, the inner one stands for the block's own.
 */
#define UNIT 32767.0f /* the stored length of a dual vector of length 1 */
#define DUAL_STEP (1.0f / 12)
enum { BEFORE = 2, AFTER = 1, SIDES = BEFORE + AFTER }; /* the rim's depth */
enum { Y, Z, X };                                       /* the dual's components */

typedef struct {
    float *v, *x;
    int16_t *dual;
} Line;

typedef struct {
    Py_buffer *v, *x, *dual;
} Block;

typedef struct {
    Block own;
    Py_buffer *u_before, *dual_before, *new_dual_before, *u_after; /* empty at a face */
    char *rim;
    idx rows, nz, n, y0, y1, z0, z1;
} Tile;

typedef struct {
    float weight, gain, floor, momentum;
} Step;

static idx line_floats(idx n) { return (n + 15) / 16 * 16 + 16; }
static idx line_bytes(idx n) { return (14 * n + 63) / 64 * 64; }
static idx rim_bytes(idx rows, idx depth, idx n) {
    return SIDES * (rows + depth + SIDES) * line_bytes(n);
}
static idx work_floats(idx depth, idx n) { return (2 * (depth + 2) + 3) * line_floats(n); }

INLINE int in_tile(const Tile *t, idx y, idx z) {
    return y >= t->y0 && y < t->y1 && z >= t->z0 && z < t->z1;
}

INLINE Line block_line(Block b, idx y, idx z) {
    return (Line){at(b.v, y, z), at(b.x, y, z), at(b.dual, y, z)};
}

/* Where the state of a line before this step is. */
static Line old_line(const Tile *t, idx y, idx z) {
    if (in_tile(t, y, z)) return block_line(t->own, y, z);
    if (y < 0) return (Line){NULL, NULL, at(t->dual_before, 0, z)};
    idx height = t->y1 - t->y0, depth = t->z1 - t->z0, j = y - t->y0, k = z - t->z0, slot;
    if (j >= 0 && j < height) slot = j * SIDES + (k < 0 ? k : k - depth) + BEFORE;
    else slot = height * SIDES + ((j < 0 ? j : j - height) + BEFORE) * (depth + SIDES) + k + BEFORE;
    float *line = (float *)(t->rim + slot * line_bytes(t->n));
    return (Line){line, line + t->n, (int16_t *)(line + 2 * t->n)};
}

static void save_rim(const Tile *t) {
    for (idx y = MAX(t->y0 - BEFORE, 0); y < MIN(t->y1 + AFTER, t->rows); y++)
        for (idx z = MAX(t->z0 - BEFORE, 0); z < MIN(t->z1 + AFTER, t->nz); z++) {
            if (in_tile(t, y, z)) continue;
            Line from = block_line(t->own, y, z), to = old_line(t, y, z);
            idx component = y == t->y0 - BEFORE ? Y : Z, bytes = t->n * sizeof(int16_t);
            if (y == t->y0 - BEFORE || z == t->z0 - BEFORE) { /* only a divergence reads this far */
                memcpy(to.dual + component * t->n, from.dual + component * t->n, bytes);
                continue;
            }
            memcpy(to.v, from.v, 2 * bytes), memcpy(to.x, from.x, 2 * bytes);
            memcpy(to.dual, from.dual, 3 * bytes);
        }
}

INLINE vec load_dual(const int16_t *from, const idx count) {
    if (count == LANES) return widened(*(const shorts *)from); /* GCC 8 splits a memcpy */
    shorts values = {0};
    memcpy(&values, from, count * sizeof(int16_t));
    return widened(values);
}

INLINE void store_dual(int16_t *to, const idx count, vec value) {
    shorts values = rounded(value);
    if (count == LANES) *(shorts *)to = values;
    else memcpy(to, &values, count * sizeof(int16_t));
}

/* `now`, moved up a lane to make room for the last of `*before`, which it then becomes. */
INLINE vec shifted(vec *before, vec now) {
#define FROM(i, first) first + 2 * i, first + 2 * i + 1
    vec result = SHUFFLE(*before, now, EACH_PAIR(FROM, LANES - 1));
    *before = now;
    return result;
}

/* Runs a body on each vector of a line, at `i`, of `count` values: a constant, but for the last. */
#define EACH_VECTOR(n, ...)                                     \
    idx i = 0;                                                  \
    for (const idx count = LANES; i + LANES <= n; i += LANES) { \
        __VA_ARGS__                                             \
    }                                                           \
    for (const idx count = n - i; i < n; i += LANES) {          \
        __VA_ARGS__                                             \
    }

/* u = max(v + weight div p, floor) - momentum x, with u[n] repeating u[n - 1] */
NOT_INLINED void trial(Step s, idx n, Line old, const int16_t *py_before, const int16_t *pz_before,
                       float *u) {
    vec px_before = {0};
    EACH_VECTOR(n,
        vec px = load_dual(old.dual + X * n + i, count), divergence = px - shifted(&px_before, px);
        divergence += load_dual(old.dual + Y * n + i, count) - load_dual(py_before + i, count);
        divergence += load_dual(old.dual + Z * n + i, count) - load_dual(pz_before + i, count);
        vec value = at_least(load_clipped(old.v + i, 0, count) + s.weight * divergence, s.floor);
        store(u + i, value - s.momentum * load_clipped(old.x + i, 0, count));
    )
    u[n] = u[n - 1];
}

/* p = shorten(p + gain grad u), stored in `new_dual` if given, and in the tile the new x and v. `py`
 * and `pz` hold those components of the lines before this one, and are given this line's. `lines`
 * is u on this line, then the next in y, z. */
NOT_INLINED void update(Step s, idx n, Line line, Line ahead, const float *const lines[3],
                        float *py, float *pz, int16_t *new_dual, double sums[2], int inside) {
    const float *u[3] = {lines[0], lines[1], lines[2]};
    vec px_before = {0}, change = {0}, size = {0};
    EACH_VECTOR(n,
        prefetch(ahead.v + i, 1), prefetch(ahead.x + i, 1);
        prefetch((float *)(ahead.dual + 3 * i), 3 * LANES / 2);
        vec here = load(u[0] + i), next[3] = {load(u[1] + i), load(u[2] + i), load(u[0] + i + 1)};
        vec p[3], negative = {0}; /* the squared length, so that `at_least` can keep it finite */
        UNROLLED for (int c = 0; c < 3; c++) {
            p[c] = load_dual(line.dual + c * n + i, count) + s.gain * (next[c] - here);
            negative -= p[c] * p[c];
        }
        vec shrink = over_root(UNIT, at_least(-at_least(negative, -1e37f), UNIT * UNIT));
        UNROLLED for (int c = 0; c < 3; c++) p[c] *= shrink;
        vec divergence = p[X] - shifted(&px_before, p[X]);
        divergence += (p[Y] - load(py + i)) + (p[Z] - load(pz + i));
        store(py + i, p[Y]), store(pz + i, p[Z]);
        if (!new_dual) continue;
        UNROLLED for (int c = 0; c < 3; c++) store_dual(new_dual + c * n + i, count, p[c]);
        if (!inside) continue;
        vec value = at_least(load_clipped(line.v + i, 0, count) + s.weight * divergence, s.floor);
        for (idx lane = count; lane < LANES; lane++) value[lane] = 0;
        vec step = value - load_clipped(line.x + i, 0, count);
        store_clipped(line.x + i, 0, count, value);
        store_clipped(line.v + i, 0, count, value + s.momentum * step);
        change += step * step, size += value * value;
    )
    sums[0] += total(change), sums[1] += total(size);
}

static void step_tile(const Tile *t, Step s, float *work, const Reader *reader, double sums[2]) {
    idx n = t->n, pitch = line_floats(n);
    idx before = t->u_before->shape[0], after = t->u_after->shape[0];
    idx y_start = -(before > 0), y_end = t->rows + (after > 0);
    idx y_first = MAX(t->y0 - 1, y_start), y_last = MIN(t->y1, t->rows - 1);
    idx z_first = MAX(t->z0 - 1, 0), depth = MIN(t->z1 + 1, t->nz) - z_first;
    memset(work, 0, work_floats(t->z1 - t->z0, n) * sizeof(float));
    /* u is a ring of one line more than a row has: the new line takes the place of a used one. */
    float *zero = work, *pz = work + pitch, *py = work + 2 * pitch, *ring = py + depth * pitch;
#define RING_LINE(back) (ring + (turn + depth + 1 - (back)) % (depth + 1) * pitch)
    for (idx y = y_first, turn = 0; y <= t->y1; y++) {
        memset(pz, 0, pitch * sizeof(float));
        for (idx k = 0, z = z_first; k < depth; k++, z++, turn++) {
            if (y + 1 < before || (y >= y_end - after && y < y_end)) {
                float *u = RING_LINE(0), *given = y + 1 < before ? at(t->u_before, y + 1, z)
                                                                 : at(t->u_after, y - y_end + after, z);
                memcpy(u, given, n * sizeof(float));
                u[n] = u[n - 1];
            } else if (y < y_end)
                trial(s, n, old_line(t, y, z),
                      y > y_start ? old_line(t, y - 1, z).dual + Y * n : (int16_t *)zero,
                      z > 0 ? old_line(t, y, z - 1).dual + Z * n : (int16_t *)zero, RING_LINE(0));
            if (y == y_first || z == t->z1) continue;
            const float *u[3] = {RING_LINE(depth), RING_LINE(y < y_end ? 0 : depth),
                                 RING_LINE(z + 1 < t->nz ? depth - 1 : depth)};
            idx y_ahead = MIN(y + (k + 2) / depth, y_last);
            Line line = old_line(t, y - 1, z),
                 ahead = old_line(t, y_ahead, z_first + (k + 2) % depth);
            int inside = in_tile(t, y - 1, z);
            int16_t *new_dual = inside ? line.dual : NULL;
            if (!y && z >= t->z0 && t->new_dual_before->len) new_dual = at(t->new_dual_before, 0, z);
            update(s, n, line, ahead, u, py + k * pitch, pz, new_dual, sums, inside);
            if (inside && reader) reader->read(reader, y - 1, z, line.v, n);
        }
    }
}

/* Reads (v, x, dual). */
static Block take_block(Arrays *a, PyObject *arrays) {
    PyObject *v = NULL, *x = NULL, *dual = NULL;
    a->failed = a->failed || !PyArg_ParseTuple(arrays, "OOO", &v, &x, &dual);
    Block b = {TAKE(a, v, WRITE, "f", 1, ANY, ANY, ANY)};
    idx *shape = b.v->shape;
    b.x = TAKE(a, x, WRITE, "f", 1, shape[0], shape[1], shape[2]);
    b.dual = TAKE(a, dual, WRITE, "h", 2, shape[0], shape[1], 3, shape[2]);
    return b;
}

/* Reads (weight, momentum, nonnegative), as a converter of `PyArg_ParseTuple`. */
static int take_step(PyObject *settings, Step *s) {
    double weight, momentum;
    int nonnegative;
    if (!PyArg_ParseTuple(settings, "ddp", &weight, &momentum, &nonnegative)) return 0;
    *s = (Step){weight / UNIT, weight > 1e-25 ? DUAL_STEP * UNIT / weight : 0,
                nonnegative ? 0 : -INFINITY, momentum};
    return 1;
}

/* Reads ((block, u_before, dual_before, new_dual_before, u_after), (y0, y1, z0, z1), rim). */
static Tile take_tile(Arrays *a, PyObject *description) {
    PyObject *own = NULL, *before = NULL, *dual = NULL, *new_dual = NULL, *after = NULL, *rim = NULL;
    Tile t = {0};
    a->failed = !PyArg_ParseTuple(description, "(OOOOO)(nnnn)O", &own, &before, &dual, &new_dual,
                                  &after, &t.y0, &t.y1, &t.z0, &t.z1, &rim);
    t.own = take_block(a, own);
    t.rows = t.own.v->shape[0], t.nz = t.own.v->shape[1], t.n = t.own.v->shape[2];
    t.u_before = TAKE(a, before, READ, "f", 1, ANY, t.nz, t.n);
    t.dual_before = TAKE(a, dual, READ, "h", 2, t.u_before->shape[0] > 0, t.nz, 3, t.n);
    t.new_dual_before = TAKE(a, new_dual, WRITE, "h", 2, ANY, t.nz, 3, t.n);
    t.u_after = TAKE(a, after, READ, "f", 1, ANY, t.nz, t.n);
    require(a, t.u_before->shape[0] <= 2 && t.u_after->shape[0] <= 2, "halo");
    Py_buffer *space = TAKE(a, rim, WRITE, "B", 1, ANY);
    t.rim = space->buf;
    require(a, t.n > 0 && 0 <= t.y0 && t.y0 < t.y1 && t.y1 <= t.rows, "tile");
    require(a, 0 <= t.z0 && t.z0 < t.z1 && t.z1 <= t.nz, "tile");
    require(a, space->len >= rim_bytes(t.y1 - t.y0, t.z1 - t.z0, t.n), "rim");
    return t;
}

static PyObject *py_tv_sizes(PyObject *self, PyObject *args) {
    idx rows, depth, n;
    if (!PyArg_ParseTuple(args, "nnn", &rows, &depth, &n)) return NULL;
    return Py_BuildValue("nn", rim_bytes(rows, depth, n), work_floats(depth, n));
}

static PyObject *py_tv_save_rim(PyObject *self, PyObject *args) {
    Arrays a = {0};
    Tile t = take_tile(&a, args);
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    save_rim(&t);
    PyEval_RestoreThread(thread);
    return finish(&a);
}

/* Writes u for the first row of a block, given the dual of the row before it, if there is one. */
static PyObject *py_tv_trial(PyObject *self, PyObject *args) {
    PyObject *block, *dual, *out, *work;
    Step s;
    if (!PyArg_ParseTuple(args, "OOOOO&", &block, &dual, &out, &work, take_step, &s)) return NULL;
    Arrays a = {0};
    Block b = take_block(&a, block);
    idx nz = b.v->shape[1], n = b.v->shape[2];
    Py_buffer *before = TAKE(&a, dual, READ, "h", 2, ANY, nz, 3, n);
    Py_buffer *row = TAKE(&a, out, WRITE, "f", 1, 1, nz, n);
    float *u = take_work(&a, work, 2 * line_floats(n));
    require(&a, b.v->len > 0, "block");
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    int16_t *zero = memset(u + line_floats(n), 0, n * sizeof(int16_t));
    for (idx z = 0; z < nz; z++) {
        trial(s, n, block_line(b, 0, z), before->len ? (int16_t *)at(before, 0, z) + Y * n : zero,
              z ? block_line(b, 0, z - 1).dual + Z * n : zero, u);
        memcpy(at(row, 0, z), u, n * sizeof(float));
    }
    PyEval_RestoreThread(thread);
    return finish(&a);
}

static PyObject *py_tv_step(PyObject *self, PyObject *args) {
    PyObject *tile, *work;
    Reader *reader;
    double sums[2] = {0, 0};
    Step s;
    if (!PyArg_ParseTuple(args, "OOO&O&", &tile, &work, take_step, &s, take_reader, &reader))
        return NULL;
    Arrays a = {0};
    Tile t = take_tile(&a, tile);
    float *space = take_work(&a, work, work_floats(t.z1 - t.z0, t.n));
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    step_tile(&t, s, space, reader, sums);
    PyEval_RestoreThread(thread);
    Py_DECREF(finish(&a));
    return Py_BuildValue("dd", sums[0], sums[1]);
}
