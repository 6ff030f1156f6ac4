/* What `keys/parts.py` measures along one axis of `x[arrays, outer, length, inner]`, or across two. */
#include "native.h"

enum { RUN = 8, KEPT = 6, BATCH = 256 };

typedef struct {
    double least[KEPT]; /* variances of runs without a tie, in ascending order */
    double swinging[KEPT]; /* the same for those of them that have both signs */
    double tied;        /* values in runs that have a tie, but are not constant */
} Runs;

typedef struct {
    double low, high, nonzero;
} Range;

INLINE double at(const char *x, Py_ssize_t i, int item) {
    return item == 4 ? ((const float *)x)[i] : ((const double *)x)[i];
}

INLINE void keep(double *least, double variance) {
    int place = KEPT - 1;
    if (!(variance < least[place])) return;
    for (; place && least[place - 1] > variance; place--) least[place] = least[place - 1];
    least[place] = variance;
}

INLINE void add_run(Runs *runs, const char *x, Py_ssize_t stride, int item) {
    double sum = 0, squares = 0;
    int ties = 0, negative = at(x, 0, item) < 0;
    UNROLLED for (int k = 1; k < RUN; k++) {
        double value = at(x, k * stride, item), offset = value - at(x, 0, item);
        sum += offset, squares += offset * offset;
        ties += value == at(x, (k - 1) * stride, item), negative += value < 0;
    }
    runs->tied += RUN * (0 < ties && ties < RUN - 1);
    if (ties) return;
    double variance = (squares - sum * sum / RUN) / RUN;
    keep(runs->least, variance);
    keep(runs->swinging, negative % RUN ? variance : INFINITY);
}

INLINE void widen(Range *range, const char *x, Py_ssize_t count, int item) {
    double low = range->low, high = range->high;
    Py_ssize_t nonzero = 0;
    for (Py_ssize_t i = 0; i < count; i++) {
        double value = at(x, i, item);
        low = value < low ? value : low, high = value > high ? value : high;
        nonzero += value != 0;
    }
    *range = (Range){low, high, range->nonzero + nonzero};
}

/* One block `[length, inner]`, whose slabs are `thickness` long. Its last run may overlap. */
INLINE void scan_block(const char *x, Py_ssize_t length, Py_ssize_t inner, Py_ssize_t thickness,
                       int item, Runs *runs, Range *slabs) {
    for (Py_ssize_t start = 0; length >= RUN && start < length; start += RUN)
        for (Py_ssize_t i = 0; i < inner; i++)
            add_run(runs, x + (Py_MIN(start, length - RUN) * inner + i) * item, inner, item);
    for (Py_ssize_t start = 0; start < length; start += thickness)
        widen(slabs++, x + start * inner * item, Py_MIN(thickness, length - start) * inner, item);
}

ALSO_FOR("fma") static void scan_either(const char *x, Py_ssize_t length, Py_ssize_t inner,
                                        Py_ssize_t thickness, int item, Runs *runs, Range *slabs) {
    if (item == 4)
        scan_block(x, length, inner, thickness, 4, runs, slabs);
    else
        scan_block(x, length, inner, thickness, 8, runs, slabs);
}

static PyObject *scan(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(x), BORROWED(runs), BORROWED(slabs);
    Py_ssize_t outer, length, inner, thickness;
    if (!PyArg_ParseTuple(args, "y*(nnn)nw*w*", &x, &outer, &length, &inner, &thickness, &runs, &slabs))
        return NULL;
    Py_ssize_t arrays = runs.len / sizeof(Runs), block = length * inner * x.itemsize;
    Py_ssize_t count = thickness > 0 ? (length + thickness - 1) / thickness : 0;
    if (count < 1 || outer < 1 || inner < 1 || (x.itemsize != 4 && x.itemsize != 8) ||
        x.len != arrays * outer * block || slabs.len != arrays * count * (Py_ssize_t)sizeof(Range))
        return PyErr_Format(PyExc_ValueError, "the values don't have this shape");
    PyThreadState *thread = x.len > BRIEF ? PyEval_SaveThread() : NULL;
    for (Py_ssize_t i = 0; i < arrays * outer; i++)
        scan_either((char *)x.buf + i * block, length, inner, thickness, x.itemsize,
                    (Runs *)runs.buf + i / outer, (Range *)slabs.buf + i / outer * count);
    if (thread) PyEval_RestoreThread(thread);
    return Py_NewRef(Py_None);
}

/* Keeps the least ranges of the squares of four values that lie so many `apart`, without a tie. */
#define SQUARES(name, type)                                                                           \
    ALSO_FOR("avx2") static void name(const type *x, Py_ssize_t size, const Py_ssize_t *apart, double *least) { \
        for (Py_ssize_t left = size - apart[0] - apart[1]; left > 0; left -= BATCH, x += BATCH) {     \
            const type *beside = x + apart[0], *below = x + apart[1], *across = beside + apart[1];    \
            type ranges[BATCH], limit = least[KEPT - 1];                                              \
            int count = Py_MIN(left, BATCH), has_less = 0;                                            \
            for (int i = 0; i < count; i++) {                                                         \
                type a = x[i], b = beside[i], c = across[i], d = below[i];                            \
                type high = Py_MAX(a, b), low = Py_MIN(a, b), top = Py_MAX(c, d), bottom = Py_MIN(c, d); \
                type range = Py_MAX(high, top) - Py_MIN(low, bottom);                                 \
                int is_tied = (a == b) | (b == c) | (c == d) | (d == a) | (a == c) | (b == d);        \
                ranges[i] = is_tied ? INFINITY : range;                                               \
                has_less |= ranges[i] < limit;                                                        \
            }                                                                                         \
            for (int i = 0; has_less && i < count; i++) keep(least, ranges[i]);                       \
        }                                                                                             \
    }
SQUARES(squares_of_singles, float)
SQUARES(squares_of_doubles, double)

static PyObject *scan_squares(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(x), BORROWED(least);
    Py_ssize_t size, apart[2];
    if (!PyArg_ParseTuple(args, "y*n(nn)w*", &x, &size, apart, apart + 1, &least)) return NULL;
    Py_ssize_t arrays = least.len / sizeof(double[KEPT]);
    if (Py_MIN(apart[0], apart[1]) < 1 || Py_MAX(apart[0], apart[1]) > size ||
        (x.itemsize != 4 && x.itemsize != 8) || x.len != arrays * size * x.itemsize)
        return PyErr_Format(PyExc_ValueError, "the values don't have this shape");
    PyThreadState *thread = x.len > BRIEF ? PyEval_SaveThread() : NULL;
    for (Py_ssize_t i = 0; i < arrays; i++)
        if (x.itemsize == 4)
            squares_of_singles((float *)x.buf + i * size, size, apart, (double *)least.buf + i * KEPT);
        else
            squares_of_doubles((double *)x.buf + i * size, size, apart, (double *)least.buf + i * KEPT);
    if (thread) PyEval_RestoreThread(thread);
    return Py_NewRef(Py_None);
}

MODULE(_runs, METHOD(scan), METHOD(scan_squares))
