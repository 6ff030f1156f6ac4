/* The two passes over a trial slice that `sharpness.py` makes at each scale. */
#include "../lamino/native/native.h"

INLINE float binomial(const float *first, idx step) {
    return (first[0] + first[4 * step]) + 4 * (first[step] + first[3 * step]) + 6 * first[2 * step];
}

FOR_EACH_CPU static void smooth_row(const float *rows, idx width, float *restrict out) {
    enum { SPAN = 252 };
    for (idx start = 0; start < width - 4; start += SPAN) {
        const idx count = MIN(SPAN, width - 4 - start);
        float line[SPAN + 4];
        for (idx x = 0; x < count + 4; x++) line[x] = binomial(rows + start + x, width);
        for (idx x = 0; x < count; x++) out[start + x] = binomial(line + x, 1);
    }
}

/* By the weights 1, 4, 6, 4, 1 both ways. `out` lacks two pixels on every side. */
static PyObject *py_smooth(PyObject *self, PyObject *args) {
    PyObject *image, *out;
    if (!PyArg_ParseTuple(args, "OO", &image, &out)) return NULL;
    Arrays arrays = {0};
    Py_buffer *from = TAKE(&arrays, image, READ, "f", 2, ANY, ANY);
    Py_buffer *to = TAKE(&arrays, out, WRITE, "f", 2, from->shape[0] - 4, from->shape[1] - 4);
    if (arrays.failed) return finish(&arrays);
    Py_BEGIN_ALLOW_THREADS
    for (idx y = 0; y < to->shape[0]; y++) smooth_row(at(from, y, 0), from->shape[1], at(to, y, 0));
    Py_END_ALLOW_THREADS
    return finish(&arrays);
}

/* `room` is what the circle leaves of its squared radius, in this row. */
FOR_EACH_CPU static void add_gradients(const float *row, int width, float room, double sums[3]) {
    const float *above = row - width, *below = row + width, *left = row - 1, *right = row + 1;
    float sizes = 0, roots = 0, count = 0;
#pragma omp simd reduction(+ : sizes, roots, count)
    for (int x = 1; x < width - 1; x++) {
        const float down = below[x] - above[x], across = right[x] - left[x];
        const float aside = x - (width - 1) / 2.f, inside = aside * aside <= room ? 1 : 0;
        const float size = inside * sqrtf(down * down + across * across);
        sizes += size, roots += sqrtf(size), count += inside;
    }
    sums[0] += sizes, sums[1] += roots, sums[2] += count;
}

/* Within `radius` of the centre: the sums of the gradient's size and of its root, and the count. */
static PyObject *py_gradients(PyObject *self, PyObject *args) {
    PyObject *image;
    double radius, sums[3] = {0};
    if (!PyArg_ParseTuple(args, "Od", &image, &radius)) return NULL;
    Arrays arrays = {0};
    Py_buffer *from = TAKE(&arrays, image, READ, "f", 2, ANY, ANY);
    if (arrays.failed) return finish(&arrays);
    Py_BEGIN_ALLOW_THREADS
    for (idx y = 1; y < from->shape[0] - 1; y++) {
        const double up = y - (from->shape[0] - 1) / 2.;
        add_gradients(at(from, y, 0), from->shape[1], radius * radius - up * up, sums);
    }
    Py_END_ALLOW_THREADS
    Py_DecRef(finish(&arrays));
    return Py_BuildValue("ddd", sums[0], sums[1], sums[2]);
}

MODULE(_sharpness, METHOD(smooth), METHOD(gradients))
