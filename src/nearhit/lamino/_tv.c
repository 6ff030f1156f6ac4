/* Two dual steps of the TV proximal map, and the momentum step, in one pass over a tile.
 *
 * A line is the n values at one (y, z). The five stages run as a wavefront along y, so every line
 * of the state is read from memory once and written once. A tile needs the old state of a rim of
 * lines around it, which its neighbours overwrite: `save_rim` copies that first.
 */
#include "native.h"

#define UNIT 32767.0f /* the stored length of a dual vector of length 1 */
#define DUAL_STEP (1.0f / 12)
enum { BEFORE = 3, AFTER = 2 }; /* the rim's depth */
enum { Y, Z, X };               /* the dual's components */
enum { GAP = 16 };              /* floats between working lines */

typedef struct {
    const float *v;
    const int16_t *dual;
} Line;

typedef struct {
    Py_buffer *v, *x, *dual, *v_before, *dual_before, *v_after, *dual_after;
    char *rim;
    idx rows, nz, n, y0, y1, z0, z1;
} Tile;

static idx line_bytes(idx n) { return (n * 10 + 63) / 64 * 64; }

static idx rim_lines(const Tile *t) {
    return (BEFORE + AFTER) * (t->y1 - t->y0 + t->z1 - t->z0 + BEFORE + AFTER);
}

static int in_tile(const Tile *t, idx y, idx z) {
    return y >= t->y0 && y < t->y1 && z >= t->z0 && z < t->z1;
}

static Line rim_line(const Tile *t, idx y, idx z) {
    idx height = t->y1 - t->y0, depth = t->z1 - t->z0, sides = BEFORE + AFTER;
    idx j = y - t->y0, k = z - t->z0, slot;
    if (j >= 0 && j < height)
        slot = j * sides + (k < 0 ? k : k - depth) + BEFORE;
    else
        slot = height * sides + ((j < 0 ? j : j - height) + BEFORE) * (depth + sides) + k + BEFORE;
    char *line = t->rim + slot * line_bytes(t->n);
    return (Line){(float *)line, (int16_t *)(line + t->n * sizeof(float))};
}

/* The state of a line before this step. */
static inline Line old_line(const Tile *t, idx y, idx z) {
    if (y < 0) {
        y += t->v_before->shape[0];
        return (Line){at(t->v_before, y, z), at(t->dual_before, y, z)};
    }
    if (y >= t->rows)
        return (Line){at(t->v_after, y - t->rows, z), at(t->dual_after, y - t->rows, z)};
    if (in_tile(t, y, z)) return (Line){at(t->v, y, z), at(t->dual, y, z)};
    return rim_line(t, y, z);
}

static void save_rim(const Tile *t) {
    for (idx y = MAX(t->y0 - BEFORE, 0); y < MIN(t->y1 + AFTER, t->rows); y++)
        for (idx z = MAX(t->z0 - BEFORE, 0); z < MIN(t->z1 + AFTER, t->nz); z++) {
            if (in_tile(t, y, z)) continue;
            Line copy = rim_line(t, y, z);
            if (y >= t->y0 - 2 && z >= t->z0 - 2)
                memcpy((void *)copy.v, at(t->v, y, z), t->n * sizeof(float));
            memcpy((void *)copy.dual, at(t->dual, y, z), 3 * t->n * sizeof(int16_t));
        }
}

typedef struct {
    float weight, gain, floor, momentum;
} Step;

/* max(v + weight * div p, floor), which keeps a NaN */
INLINE float primal(Step s, float v, float divergence) {
    float value = v + s.weight * divergence;
    return value < s.floor ? s.floor : value;
}

/* p + gain * grad u, shortened to the unit ball. `u[n]` repeats `u[n - 1]`. */
#define ASCEND(p_y, p_z, p_x)                                                          \
    float qy = p_y + s.gain * (u_y[i] - u[i]), qz = p_z + s.gain * (u_z[i] - u[i]);    \
    float qx = p_x + s.gain * (u[i + 1] - u[i]), square = qy * qy + qz * qz + qx * qx; \
    float shrink = UNIT / sqrtf(square > UNIT * UNIT ? square : UNIT * UNIT);          \
    qy *= shrink, qz *= shrink, qx *= shrink;                                          \
    out[Y][i] = qy, out[Z][i] = qz, out[X][i] = qx;

INLINE void first_primal(Step s, idx n, Line old, const int16_t *py_before,
                         const int16_t *pz_before, float *out) {
    const int16_t *py = old.dual + Y * n, *pz = old.dual + Z * n, *px = old.dual + X * n;
#pragma omp simd
    for (idx i = 0; i < n; i++)
        out[i] = primal(s, old.v[i], py[i] - py_before[i] + pz[i] - pz_before[i] + px[i] - px[i - 1]);
    out[0] = primal(s, old.v[0], py[0] - py_before[0] + pz[0] - pz_before[0] + px[0]);
    out[n] = out[n - 1];
}

INLINE void first_dual(Step s, idx n, const int16_t *p, const float *u, const float *u_y,
                       const float *u_z, float *const out[3]) {
#pragma omp simd
    for (idx i = 0; i < n; i++) {
        ASCEND(p[Y * n + i], p[Z * n + i], p[X * n + i])
    }
}

#define DIVERGENCE (p[Y][i] - py_before[i] + p[Z][i] - pz_before[i] + p[X][i] - p[X][i - 1])

INLINE void second_primal(Step s, idx n, const float *v, float *const p[3], const float *py_before,
                          const float *pz_before, float *out) {
#pragma omp simd
    for (idx i = 0; i < n; i++) out[i] = primal(s, v[i], DIVERGENCE);
    out[n] = out[n - 1];
}

INLINE void second_dual(Step s, idx n, float *const p[3], const float *u, const float *u_y,
                        const float *u_z, float *const out[3]) {
#pragma omp simd
    for (idx i = 0; i < n; i++) {
        ASCEND(p[Y][i], p[Z][i], p[X][i])
    }
}

INLINE void last_primal(Step s, idx n, float *v, float *x, int16_t *dual, float *const p[3],
                        const float *py_before, const float *pz_before, double sums[2]) {
    float change = 0, size = 0;
#pragma omp simd reduction(+ : change, size)
    for (idx i = 0; i < n; i++) {
        float value = primal(s, v[i], DIVERGENCE), step = value - x[i];
        x[i] = value;
        v[i] = value + s.momentum * step;
        change += step * step;
        size += value * value;
    }
    for (int c = 0; c < 3; c++) {
#pragma omp simd
        for (idx i = 0; i < n; i++) dual[c * n + i] = (int32_t)(p[c][i] + 32768.5f) - 32768;
    }
    sums[0] += change, sums[1] += size;
}

/* What one z hands on from each y to the next. */
typedef struct {
    float *u0, *p1[3], *u1, *p2_y;
} Carried;
enum { CARRIED = 6, SPARE = 10 };

#define SWAP(a, b) do { float *swapped = a; a = b; b = swapped; } while (0)

FOR_EACH_CPU static void step_tile(const Tile *t, Step s, float *work, Carried *carried,
                                   double sums[2]) {
    idx n = t->n, nz = t->nz, pitch = (n + 15) / 16 * 16 + GAP;
    idx top = -t->v_before->shape[0], end = t->rows + t->v_after->shape[0];
    idx z_first = MAX(t->z0 - 2, 0), z_end = MIN(t->z1 + 2, nz);
#define NEW_LINE (work += pitch, memset(work - pitch, 0, pitch * sizeof(float)), work - pitch + GAP)
    for (Carried *c = carried; c < carried + z_end - z_first; c++) {
        c->u0 = NEW_LINE, c->u1 = NEW_LINE, c->p2_y = NEW_LINE;
        for (int k = 0; k < 3; k++) c->p1[k] = NEW_LINE;
    }
    float *zero = NEW_LINE, *u0 = NEW_LINE, *u1 = NEW_LINE, *p2_z = NEW_LINE, *p1[3], *p2[3];
    for (int k = 0; k < 3; k++) p1[k] = NEW_LINE, p2[k] = NEW_LINE;

    /* Whether a stage that reaches `low` and `high` lines past the tile computes line (y, z). */
#define WANTED(y, low, high)                                                             \
    ((y) >= MAX(t->y0 - low, top) && (y) < MIN(t->y1 + high, end) && z >= t->z0 - low && \
     z < t->z1 + high)
    for (idx y = MAX(t->y0 - 2, top); y < t->y1 + 2; y++)
        for (idx z = z_first; z < z_end; z++) {
            Carried *c = carried + (z - z_first), *next = z + 1 < nz ? c + 1 : c;
            if (WANTED(y, 2, 2))
                first_primal(s, n, old_line(t, y, z),
                             y > top ? old_line(t, y - 1, z).dual + Y * n : (int16_t *)zero,
                             z > 0 ? old_line(t, y, z - 1).dual + Z * n : (int16_t *)zero, u0);
            if (WANTED(y - 1, 2, 1))
                first_dual(s, n, old_line(t, y - 1, z).dual, c->u0, y < end ? u0 : c->u0, next->u0, p1);
            if (WANTED(y - 1, 1, 1))
                second_primal(s, n, old_line(t, y - 1, z).v, p1, y - 1 > top ? c->p1[Y] : zero,
                              z > 0 ? c[-1].p1[Z] : zero, u1);
            if (WANTED(y - 2, 1, 0))
                second_dual(s, n, c->p1, c->u1, y - 1 < end ? u1 : c->u1, next->u1, p2);
            if (WANTED(y - 2, 0, 0))
                last_primal(s, n, at(t->v, y - 2, z), at(t->x, y - 2, z), at(t->dual, y - 2, z), p2,
                            y - 2 > top ? c->p2_y : zero, z > 0 ? p2_z : zero, sums);
            SWAP(c->u0, u0);
            SWAP(c->u1, u1);
            for (int k = 0; k < 3; k++) SWAP(c->p1[k], p1[k]);
            SWAP(c->p2_y, p2[Y]);
            SWAP(p2_z, p2[Z]);
        }
}

/* Reads ((v, x, dual, v_before, dual_before, v_after, dual_after), (y0, y1, z0, z1), rim). */
static void read_tile(Arrays *a, PyObject *description, Tile *t) {
    PyObject *v, *x, *dual, *v_before, *dual_before, *v_after, *dual_after, *rim;
    a->failed = !PyArg_ParseTuple(description, "(OOOOOOO)(nnnn)O", &v, &x, &dual, &v_before,
                                  &dual_before, &v_after, &dual_after, &t->y0, &t->y1, &t->z0,
                                  &t->z1, &rim);
    if (a->failed) return;
    t->v = TAKE(a, v, WRITE, "f", 1, ANY, ANY, ANY);
    idx rows = t->rows = t->v->shape[0], nz = t->nz = t->v->shape[1], n = t->n = t->v->shape[2];
    t->x = TAKE(a, x, WRITE, "f", 1, rows, nz, n);
    t->dual = TAKE(a, dual, WRITE, "h", 2, rows, nz, 3, n);
    t->v_before = TAKE(a, v_before, READ, "f", 1, ANY, nz, n);
    t->dual_before = TAKE(a, dual_before, READ, "h", 2, t->v_before->shape[0], nz, 3, n);
    t->v_after = TAKE(a, v_after, READ, "f", 1, ANY, nz, n);
    t->dual_after = TAKE(a, dual_after, READ, "h", 2, t->v_after->shape[0], nz, 3, n);
    Py_buffer *space = TAKE(a, rim, WRITE, "B", 1, ANY);
    t->rim = space->buf;
    require(a, n > 0 && 0 <= t->y0 && t->y0 < t->y1 && t->y1 <= rows && 0 <= t->z0 &&
                   t->z0 < t->z1 && t->z1 <= nz, "tile");
    require(a, space->len >= rim_lines(t) * line_bytes(n), "rim");
}

static idx work_floats(idx depth, idx n) {
    return (CARRIED * (depth + 4) + SPARE) * ((n + 15) / 16 * 16 + GAP) + GAP;
}

static PyObject *py_sizes(PyObject *self, PyObject *args) {
    Tile t = {0};
    if (!PyArg_ParseTuple(args, "nnn", &t.y1, &t.z1, &t.n)) return NULL;
    return Py_BuildValue("nn", rim_lines(&t) * line_bytes(t.n), work_floats(t.z1, t.n));
}

static PyObject *py_save_rim(PyObject *self, PyObject *args) {
    Arrays a = {0};
    Tile t;
    read_tile(&a, args, &t);
    if (!a.failed) {
        Py_BEGIN_ALLOW_THREADS save_rim(&t);
        Py_END_ALLOW_THREADS
    }
    return finish(&a);
}

static PyObject *py_step(PyObject *self, PyObject *args) {
    PyObject *tile, *work;
    double weight, momentum, sums[2] = {0, 0};
    int nonnegative;
    if (!PyArg_ParseTuple(args, "O!Oddp", &PyTuple_Type, &tile, &work, &weight, &momentum, &nonnegative))
        return NULL;
    Arrays a = {0};
    Tile t = {0};
    read_tile(&a, tile, &t);
    Py_buffer *space = TAKE(&a, work, WRITE, "f", 1, ANY);
    require(&a, space->shape[0] >= work_floats(t.z1 - t.z0, t.n), "work");
    Carried *carried = a.failed ? NULL : PyMem_Calloc(t.z1 - t.z0 + 5, sizeof(Carried));
    if (carried) {
        Step s = {weight / UNIT, weight > 1e-30 ? DUAL_STEP * UNIT / weight : 0,
                  nonnegative ? 0 : -INFINITY, momentum};
        Py_BEGIN_ALLOW_THREADS step_tile(&t, s, space->buf, carried, sums);
        Py_END_ALLOW_THREADS PyMem_Free(carried);
    } else if (!a.failed) {
        a.failed = !PyErr_NoMemory();
    }
    Py_XDECREF(finish(&a));
    return a.failed ? NULL : Py_BuildValue("dd", sums[0], sums[1]);
}

MODULE(_tv, METHOD(sizes), METHOD(save_rim), METHOD(step))
