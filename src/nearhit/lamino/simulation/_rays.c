/* Chords of straight lines through analytic shapes: projections and true volumes of phantoms. */
#include <Python.h>
#include <math.h>

#if defined(__x86_64__) && defined(__GLIBC__) && (!defined(__clang__) || __clang_major__ >= 14)
#define CLONED __attribute__((target_clones("avx512f", "fma", "default")))
#else
#define CLONED
#endif
#define INLINE static inline __attribute__((always_inline))

enum { BOX, CYLINDER, ELLIPSOID, BLOB };
enum { BLOCK = 16, SUBROWS = 4 };

/* Centre, half-lengths, and the cosine and sine of a turn about z. See projector.py. */
typedef struct { float kind, x, y, z, hx, hy, hz, cos, sin, density; } Shape;
typedef struct { float cos_t, sin_t, cos_a, sin_a, axis; int height, width; } View;

INLINE float least(float a, float b) { return a < b ? a : b; }
INLINE float most(float a, float b) { return a > b ? a : b; }
INLINE float inverse(float a) { return 1 / (fabsf(a) < 1e-7f ? 1e-7f : a); }
INLINE int within(float value, int end) { return (int)least(most(value, 0), (float)end); }

/* A shape as one view sees it; (u, v) are detector coordinates from the shadow's centre. */
typedef struct {
    float per_u[3], per_v[3], reach[3]; /* a ray is between faces i for per.(u, v) +- reach */
    float uu, uv, vv, peak;             /* the shadow of an ellipsoid is q(u, v) < 1 */
    float radius, secant, tangent;      /* cylinders */
    float half_u, half_v;               /* bounding rectangle */
    float slope[3], slack[3];           /* the shadow lies within |u - slope v| < slack */
} Shadow;

INLINE Shadow cast(const Shape *s, const View *view, int kind) {
    Shadow w = {.slack = {INFINITY, INFINITY, INFINITY}};
    float c = view->cos_t * s->cos + view->sin_t * s->sin;
    float n = view->sin_t * s->cos - view->cos_t * s->sin;
    float half[3] = {s->hx, s->hy, s->hz}, u[3] = {c, n, 0};
    float v[3] = {-n * view->sin_a, c * view->sin_a, view->cos_a};
    float beam[3] = {n * view->cos_a, -c * view->cos_a, view->sin_a};
    if (kind == ELLIPSOID || kind == BLOB) {
        float uu = 0, uv = 0, vv = 0;
        for (int i = 0; i < 3; i++) {
            float square = half[i] * half[i];
            uu += square * u[i] * u[i], uv += square * u[i] * v[i], vv += square * v[i] * v[i];
        }
        float det = uu * vv - uv * uv;
        w.uu = vv / det, w.uv = -2 * uv / det, w.vv = uu / det;
        w.peak = (kind == BLOB ? 4.f / 3 : 2) * s->hx * s->hy * s->hz / sqrtf(det);
        w.half_u = sqrtf(uu), w.half_v = sqrtf(vv);
        w.slope[0] = uv / vv, w.slack[0] = sqrtf(det / vv);
        return w;
    }
    for (int i = 0; i < 3; i++) {
        float per = inverse(beam[i]);
        w.per_u[i] = -u[i] * per, w.per_v[i] = -v[i] * per, w.reach[i] = half[i] * fabsf(per);
        w.half_u += half[i] * fabsf(u[i]), w.half_v += half[i] * fabsf(v[i]);
    }
    if (kind == CYLINDER) {
        w.radius = w.half_u = s->hx, w.secant = 1 / view->cos_a;
        w.tangent = view->sin_a * w.secant;
        w.half_v = s->hx * fabsf(view->sin_a) + s->hz * view->cos_a;
        return w;
    }
    for (int i = 0; i < 2; i++) {
        if (fabsf(v[i]) < 1e-3f) continue;
        w.slope[i] = u[i] / v[i], w.slack[i] = 0;
        for (int j = 0; j < 3; j++) w.slack[i] += half[j] * fabsf(u[j] - w.slope[i] * v[j]);
    }
    return w;
}

INLINE float chord(const Shadow *w, int kind, float u, float v) {
    if (kind == ELLIPSOID || kind == BLOB) {
        float depth = most(1 - (w->uu * u + w->uv * v) * u - w->vv * v * v, 0);
        return w->peak * sqrtf(depth) * (kind == BLOB ? depth : 1);
    }
    float enter = w->per_v[2] * v - w->reach[2], leave = w->per_v[2] * v + w->reach[2];
    if (kind == CYLINDER) {
        float half = sqrtf(most(w->radius * w->radius - u * u, 0)) * w->secant;
        enter = most(enter, v * w->tangent - half), leave = least(leave, v * w->tangent + half);
    } else {
        float a = w->per_u[0] * u + w->per_v[0] * v, b = w->per_u[1] * u + w->per_v[1] * v;
        enter = most(enter, most(a - w->reach[0], b - w->reach[1]));
        leave = least(leave, least(a + w->reach[0], b + w->reach[1]));
    }
    return most(leave - enter, 0);
}

/* Each pixel averages four rays on a rotated grid, so no two share a row or a column. */
INLINE void add_shadow(const Shape *s, const View *view, int kind, float *restrict frame) {
    const Shadow w = cast(s, view, kind);
    float col = view->axis + s->x * view->cos_t + s->y * view->sin_t;
    float row = (float)(view->height / 2) + s->z * view->cos_a
              + (s->y * view->cos_t - s->x * view->sin_t) * view->sin_a;
    float density = s->density / 4;
    int end = within(row + w.half_v + 1.5f, view->height);
    for (int r = within(row - w.half_v + .5f, view->height); r < end; r++) {
        float v = (float)r - row, left = -w.half_u, right = w.half_u;
        for (int i = 0; i < 2; i++) {
            float slack = w.slack[i] + fabsf(w.slope[i]) / 2;
            left = most(left, w.slope[i] * v - slack), right = least(right, w.slope[i] * v + slack);
        }
        float *restrict line = frame + (size_t)r * (view->width + BLOCK);
        int stop = within(col + right + 1.5f, view->width);
        for (int c = within(col + left + .5f, view->width); c < stop; c += BLOCK) {
            float first = (float)c - col;
#pragma GCC unroll 1
            for (int k = 0; k < BLOCK; k++) {
                float u = first + (float)k;
                line[(size_t)c + k] += density * (chord(&w, kind, u - .375f, v - .125f)
                                                + chord(&w, kind, u + .125f, v - .375f)
                                                + chord(&w, kind, u + .375f, v + .125f)
                                                + chord(&w, kind, u - .125f, v + .375f));
            }
        }
    }
}

CLONED static void project_all(const Shape *s, Py_ssize_t count, const View *view, float *frame) {
    for (; count--; s++) switch ((int)s->kind) {
        case BOX: add_shadow(s, view, BOX, frame); break;
        case CYLINDER: add_shadow(s, view, CYLINDER, frame); break;
        case ELLIPSOID: add_shadow(s, view, ELLIPSOID, frame); break;
        case BLOB: add_shadow(s, view, BLOB, frame); break;
    }
}

/* Add `share` of the shape's density along the line (y, z) from its centre to a row of voxels. */
INLINE void add_line(const Shape *s, float y, float z, float share, float *line, int n) {
    float middle, half, peak = 0, curve = 0, value = share * s->density;
    if (fabsf(z) >= s->hz) return;
    if (s->kind == BOX) {
        float a = inverse(s->cos), b = inverse(s->sin);
        float at_a = -y * s->sin * a, at_b = y * s->cos * b;
        float left = most(at_a - s->hx * fabsf(a), at_b - s->hy * fabsf(b));
        float right = least(at_a + s->hx * fabsf(a), at_b + s->hy * fabsf(b));
        middle = (left + right) / 2, half = (right - left) / 2;
    } else {
        float a = 1 / (s->hx * s->hx), b = 1 / (s->hy * s->hy);
        curve = a * s->cos * s->cos + b * s->sin * s->sin;
        middle = y * s->cos * s->sin * (b - a) / curve;
        peak = 1 - y * y * a * b / curve - (s->kind == CYLINDER ? 0 : z * z / (s->hz * s->hz));
        half = sqrtf(most(peak, 0) / curve);
    }
    if (half <= 0) return;
    middle += s->x + (float)(n / 2);
    int first = within(middle - half + .5f, n), end = within(middle + half + 1.5f, n);
    for (int i = first; i < end; i++) {
        float x = (float)i - middle, left = most(x - .5f, -half), right = least(x + .5f, half);
        float mean = peak - curve * (left * left + left * right + right * right) / 3;
        line[i] += value * most(right - left, 0) * (s->kind == BLOB ? mean : 1);
    }
}

CLONED static void sample_all(const Shape *s, Py_ssize_t count, int y0, int rows, int nz, int n,
                              float *out) {
    for (; count--; s++) {
        float row = (float)(n - 1 - n / 2 - y0) - s->y, slice = (float)(nz / 2) + s->z;
        float reach = s->hx * fabsf(s->sin) + s->hy * fabsf(s->cos);
        int row_end = within(row + reach + 1.5f, rows), z_end = within(slice + s->hz + 1.5f, nz);
        for (int r = within(row - reach + .5f, rows); r < row_end; r++)
            for (int z = within(slice - s->hz + .5f, nz); z < z_end; z++)
                for (int k = 0; k < SUBROWS * SUBROWS; k++) {
                    /* A lattice with sixteen distinct offsets in each of y and z. */
                    float lines = SUBROWS * SUBROWS;
                    float dy = ((float)k + .5f) / lines - .5f;
                    float dz = ((float)(k * 7 % (SUBROWS * SUBROWS)) + .5f) / lines - .5f;
                    add_line(s, row - (float)r + dy, (float)z - slice + dz, 1 / lines,
                             out + ((size_t)r * nz + z) * n, n);
                }
    }
}

static PyObject *finish(Py_buffer *shapes, Py_buffer *out, int valid) {
    PyBuffer_Release(shapes);
    PyBuffer_Release(out);
    if (valid) return Py_NewRef(Py_None); /* Python 3.12's macro for this aborts on 3.11 */
    return PyErr_Format(PyExc_ValueError, "the buffers do not have the stated sizes");
}

static int holds(const Py_buffer *shapes, const Py_buffer *out, double a, double b, double c) {
    return shapes->len % sizeof(Shape) == 0 && a >= 0 && b >= 0 && c >= 0
        && (double)out->len == a * b * c * sizeof(float);
}

static PyObject *project(PyObject *self, PyObject *args) {
    Py_buffer shapes, out;
    double angle, tilt;
    View view;
    if (!PyArg_ParseTuple(args, "y*ddfiiw*", &shapes, &angle, &tilt, &view.axis, &view.height,
                          &view.width, &out)) return NULL;
    view.cos_t = cos(angle), view.sin_t = sin(angle), view.cos_a = cos(tilt), view.sin_a = sin(tilt);
    int valid = view.width >= 0 && holds(&shapes, &out, 1, view.height, (double)view.width + BLOCK);
    Py_BEGIN_ALLOW_THREADS
    if (valid) project_all(shapes.buf, shapes.len / sizeof(Shape), &view, out.buf);
    Py_END_ALLOW_THREADS
    return finish(&shapes, &out, valid);
}

static PyObject *sample(PyObject *self, PyObject *args) {
    Py_buffer shapes, out;
    int y0, rows, nz, n;
    if (!PyArg_ParseTuple(args, "y*iiiiw*", &shapes, &y0, &rows, &nz, &n, &out)) return NULL;
    int valid = holds(&shapes, &out, rows, nz, n);
    Py_BEGIN_ALLOW_THREADS
    if (valid) sample_all(shapes.buf, shapes.len / sizeof(Shape), y0, rows, nz, n, out.buf);
    Py_END_ALLOW_THREADS
    return finish(&shapes, &out, valid);
}

static PyMethodDef methods[] = {
    {"project", project, METH_VARARGS, "Add the shapes' line integrals to a padded frame."},
    {"sample", sample, METH_VARARGS, "Add the shapes' voxel means to rows of a volume."},
    {NULL},
};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_rays", NULL, -1, methods};

PyMODINIT_FUNC PyInit__rays(void) {
    PyObject *created = PyModule_Create(&module);
    if (created && PyModule_AddIntConstant(created, "BLOCK", BLOCK) < 0) Py_CLEAR(created);
    return created;
}
