/* The z transform and its adjoint as a chirp-z transform: a product, a convolution and a product.
 *
 * Two real columns travel as one complex column, whose frequencies -p and p give plane p of both.
 * In a panel, slice z is at position z and frequency p at position `count - 1 + p`.
 */
enum { PAIR = 2 * LANES, PAIR_GROUP = 128 / PAIR, LINES_AHEAD = 6 };

typedef struct {
    Fft fft;
    const float *gains, *slice_chirp, *plane_chirp;
    Py_buffer *rows, *planes;
    cvec *work;
    idx nz, n, count, pitch;
} ZPlan;

/* Reads (radices, roots, gains, slice_chirp, plane_chirp) and the arrays. */
static ZPlan take_z(Arrays *a, PyObject *tables, PyObject *work, PyObject *rows, PyObject *planes,
                    Mode mode) {
    PyObject *radices, *roots, *gains, *slice_chirp, *plane_chirp;
    ZPlan z = {0};
    a->failed = !PyArg_ParseTuple(tables, "OOOOO", &radices, &roots, &gains, &slice_chirp, &plane_chirp);
    z.fft = take_fft(a, radices, roots);
    z.rows = TAKE(a, rows, mode == FORWARD ? READ : WRITE, "f", 1, ANY, ANY, ANY);
    z.nz = z.rows->shape[1], z.n = z.rows->shape[2], z.pitch = z.fft.length + PANEL_GAP;
    z.planes = TAKE(a, planes, mode == FORWARD ? WRITE : READ, "f", 2, ANY, z.rows->shape[0], 2, z.n);
    z.count = z.planes->shape[0];
    z.gains = TAKE(a, gains, READ, "Zf", 1, z.fft.length)->buf;
    z.slice_chirp = TAKE(a, slice_chirp, READ, "Zf", 1, z.nz)->buf;
    z.plane_chirp = TAKE(a, plane_chirp, READ, "Zf", 1, 2 * z.count - 1)->buf;
    require(a, z.nz > 0 && z.fft.length >= z.nz + 2 * z.count - 2, "tables");
    z.work = take_work(a, work, PAIR_GROUP * PAIR * z.pitch);
    return z;
}

/* Runs over the pairs of vectors from column `first` on: `x` is the column, `panel` its panel. */
#define EACH_PANEL(z, first)                                                          \
    for (cvec *panel = (z).work; panel; panel = NULL)                                 \
        for (idx x = first; x < MIN(first + PAIR_GROUP * PAIR, (z).n); x += PAIR, panel += (z).pitch)

INLINE cvec load_pair(const float *line, idx x, idx n) {
    return (cvec){load_clipped(line, x, n), load_clipped(line, x + LANES, n)};
}

INLINE void store_pair(float *line, idx x, idx n, cvec value) {
    store_clipped(line, x, n, value.re), store_clipped(line, x + LANES, n, value.im);
}

INLINE void prefetch_group(const void *line, idx first) {
    prefetch((const float *)line + first, PAIR_GROUP * PAIR);
}

static void convolve_panels(const ZPlan *z, idx first, idx filled) {
    EACH_PANEL(*z, first) {
        memset(panel + filled, 0, (z->fft.length - filled) * sizeof(cvec));
        transform(&z->fft, (Task){FILTER_COMPLEX, z->gains}, panel, 0);
    }
}

static void forward_group(const ZPlan z, idx y, idx first, const int32_t *wanted, idx count) {
    for (idx k = 0; k < z.nz; k++) {
        prefetch_group(at(z.rows, y, MIN(k + 2 * LINES_AHEAD, z.nz - 1)), first);
        const float *line = at(z.rows, y, k);
        EACH_PANEL(z, first) panel[k] = times(load_pair(line, x, z.n), z.slice_chirp + 2 * k);
    }
    convolve_panels(&z, first, z.nz);
    for (idx i = 0; i < count; i++) {
        float *ahead = at(z.planes, wanted[MIN(i + LINES_AHEAD, count - 1)], y);
        prefetch_group(ahead, first), prefetch_group(ahead + z.n, first);
        idx up = z.count - 1 + wanted[i], down = z.count - 1 - wanted[i];
        float *re = at(z.planes, wanted[i], y), *im = re + z.n;
        EACH_PANEL(z, first) {
            cvec a = times(panel[up], z.plane_chirp + 2 * up);
            cvec b = times(panel[down], z.plane_chirp + 2 * down);
            store_pair(re, x, z.n, add(a, b));
            store_pair(im, x, z.n, (cvec){a.im - b.im, b.re - a.re});
        }
    }
}

/* rows -= step * (adjoint - data_term), or without a data term rows = adjoint */
static void adjoint_group(const ZPlan z, idx y, idx first, const Py_buffer *data_term, float step) {
    for (idx p = 0; p < z.count; p++) {
        const float *ahead = at(z.planes, MIN(p + LINES_AHEAD, z.count - 1), y);
        prefetch_group(ahead, first), prefetch_group(ahead + z.n, first);
        idx up = z.count - 1 + p, down = z.count - 1 - p;
        const float *re = at(z.planes, p, y), *im = re + z.n;
        EACH_PANEL(z, first) {
            cvec a = load_pair(re, x, z.n), b = load_pair(im, x, z.n);
            panel[down] = times_conjugate(sub_i(a, b), z.plane_chirp + 2 * down);
            panel[up] = times_conjugate(p ? add_i(a, b) : add(a, a), z.plane_chirp + 2 * up);
        }
    }
    convolve_panels(&z, first, 2 * z.count - 1);
    for (idx k = 0; k < z.nz; k++) {
        idx ahead = MIN(k + LINES_AHEAD, z.nz - 1);
        prefetch_group(at(z.rows, y, ahead), first);
        if (data_term) prefetch_group(at(data_term, y, ahead), first);
        float *line = at(z.rows, y, k), *data = data_term ? at(data_term, y, k) : NULL;
        EACH_PANEL(z, first) {
            cvec value = times_conjugate(panel[k], z.slice_chirp + 2 * k);
            if (data)
                value = sub(load_pair(line, x, z.n), scaled(sub(value, load_pair(data, x, z.n)), step));
            store_pair(line, x, z.n, value);
        }
    }
}

static PyObject *py_z_forward(PyObject *self, PyObject *args) {
    PyObject *tables, *work, *rows, *planes, *wanted;
    if (!PyArg_ParseTuple(args, "O!OOOO", &PyTuple_Type, &tables, &work, &rows, &planes, &wanted))
        return NULL;
    Arrays a = {0};
    ZPlan z = take_z(&a, tables, work, rows, planes, FORWARD);
    Py_buffer *list = take_indices(&a, wanted, ANY, z.count);
    if (a.failed || !list->len) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    for (idx y = 0; y < z.rows->shape[0]; y++)
        for (idx first = 0; first < z.n; first += PAIR_GROUP * PAIR)
            forward_group(z, y, first, list->buf, list->shape[0]);
    PyEval_RestoreThread(thread);
    return finish(&a);
}

static PyObject *py_z_adjoint(PyObject *self, PyObject *args) {
    PyObject *tables, *work, *rows, *planes, *data_term = NULL;
    float step = 0;
    if (!PyArg_ParseTuple(args, "O!OOO|Of", &PyTuple_Type, &tables, &work, &rows, &planes, &data_term, &step))
        return NULL;
    Arrays a = {0};
    ZPlan z = take_z(&a, tables, work, rows, planes, INVERSE);
    Py_buffer *data = data_term ? TAKE(&a, data_term, READ, "f", 1, z.rows->shape[0], z.nz, z.n) : NULL;
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    for (idx y = 0; y < z.rows->shape[0]; y++)
        for (idx first = 0; first < z.n; first += PAIR_GROUP * PAIR) adjoint_group(z, y, first, data, step);
    PyEval_RestoreThread(thread);
    return finish(&a);
}
