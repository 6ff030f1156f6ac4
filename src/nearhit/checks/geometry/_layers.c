/* The projector of `Refit`, and its adjoint.

   A point of a ray has the same bilinear weights in every layer, and each layer's shadow lies one
   row from the next one's. So one vector holds the point in LANES layers, and meets LANES rows. */
#include "../../lamino/native/native.h"

#define LANES 16
#define BLOCK 256 /* points that are turned at once */

typedef float lanes __attribute__((vector_size(4 * LANES), aligned(4), may_alias));

typedef struct {
    const float *across, *along, *shares;
    const int32_t *pixels; /* where the point of the first layer falls in a view */
    idx count;
} Points;

/* `layers` is [y, x, LANES], with the axis in the middle. */
FOR_EACH_CPU static void trace(const Points *points, float cosine, float sine, lanes *layers,
                               int side, float *view, int backwards) {
    const float middle = side / 2, last = side - 1.001f;
    for (idx first = 0; first < points->count; first += BLOCK) {
        const int count = MIN(BLOCK, points->count - first);
        const float *across = points->across + first, *along = points->along + first;
        const float *shares = points->shares + first;
        const int32_t *pixels = points->pixels + first;
        int voxels[BLOCK];
        float weights[4][BLOCK];
        for (int k = 0; k < count; k++) {
            float x = MIN(MAX(middle + across[k] * cosine - along[k] * sine, 0.f), last);
            float y = MIN(MAX(middle + across[k] * sine + along[k] * cosine, 0.f), last);
            voxels[k] = (int)y * side + (int)x;
            x -= (int)x, y -= (int)y;
            const float upper = y * shares[k], lower = shares[k] - upper;
            weights[0][k] = lower * (1 - x), weights[1][k] = lower * x;
            weights[2][k] = upper * (1 - x), weights[3][k] = upper * x;
        }
        if (backwards)
            for (int k = 0; k < count; k++) {
                lanes *voxel = layers + voxels[k], seen = *(lanes *)(view + pixels[k]);
                voxel[0] += weights[0][k] * seen, voxel[1] += weights[1][k] * seen;
                voxel[side] += weights[2][k] * seen, voxel[side + 1] += weights[3][k] * seen;
            }
        else
            for (int k = 0; k < count; k++) {
                const lanes *voxel = layers + voxels[k];
                *(lanes *)(view + pixels[k]) +=
                    (weights[0][k] * voxel[0] + weights[1][k] * voxel[1]) +
                    (weights[2][k] * voxel[side] + weights[3][k] * voxel[side + 1]);
            }
    }
}

/* Adds the shadows of `volume[group of layers, y, x, layer]` to `views[view, pixel]`, or else the
   views' backprojection to the volume. `points` has the rows of `Points`. */
static PyObject *py_add(PyObject *self, PyObject *args) {
    PyObject *points, *pixels, *angles, *volume, *views;
    int backwards;
    if (!PyArg_ParseTuple(args, "OOOOOp", &points, &pixels, &angles, &volume, &views, &backwards))
        return NULL;
    Arrays arrays = {0};
    Py_buffer *p = TAKE(&arrays, points, READ, "f", 1, 3, ANY);
    Py_buffer *a = TAKE(&arrays, angles, READ, "d", 1, ANY);
    Py_buffer *v = TAKE(&arrays, volume, WRITE, "f", 3, ANY, ANY, ANY, LANES);
    Py_buffer *s = TAKE(&arrays, views, WRITE, "f", 1, a->shape[0], ANY);
    const idx groups = v->shape[0], side = v->shape[1];
    Py_buffer *i = take_indices(&arrays, pixels, p->shape[1], s->shape[1] - groups * LANES + 1);
    require(&arrays, v->shape[2] == side && side > 1 && side < 1 << 12, "volume");
    if (arrays.failed) return finish(&arrays);
    const Points all = {at(p, 0, 0), at(p, 1, 0), at(p, 2, 0), i->buf, p->shape[1]};
    const double *angle = a->buf;
    Py_BEGIN_ALLOW_THREADS
    for (idx group = 0; group < groups; group++)
        for (idx view = 0; view < a->shape[0]; view++)
            trace(&all, cos(angle[view]), sin(angle[view]), at(v, group, 0), side,
                  (float *)at(s, view, 0) + group * LANES, backwards);
    Py_END_ALLOW_THREADS
    return finish(&arrays);
}

MODULE(_layers, METHOD(add))
