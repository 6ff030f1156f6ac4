/* The z transform and its adjoint as a chirp-z transform: a product, a convolution and a product.
 *
 * Two real columns travel as one complex column, whose frequencies -p and p give plane p of both.
 * In a panel, slice z is at position z and frequency p at position `count - 1 + p`.
 */
enum { PAIR = 2 * LANES, GROUP = 128, PAIR_GROUP = GROUP / PAIR };

typedef struct {
    Fft fft;
    const float *gains, *slice_chirp, *plane_chirp;
    Py_buffer *rows, *planes;
    cvec *work;
    const float **chunks;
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
    z.work = take_work(a, work, (GROUP + GROUP / 4) * z.pitch);
    z.chunks = (const float **)(z.work + PAIR_GROUP * z.pitch);
    return z;
}

/* Runs over the pairs of vectors from column `first` on: `x` is the column, `panel` its panel. */
#define EACH_PANEL(z, first)                                                          \
    for (cvec *panel = (z).work; panel; panel = NULL)                                 \
        for (idx x = first; x < MIN(first + GROUP, (z).n); x += PAIR, panel += (z).pitch)

INLINE cvec load_pair(const float *line, idx x, idx n) {
    return (cvec){load_clipped(line, x, n), load_clipped(line, x + LANES, n)};
}

INLINE void store_pair(float *line, idx x, idx n, cvec value) {
    store_clipped(line, x, n, value.re), store_clipped(line, x + LANES, n, value.im);
}

/* Asks for the group of columns after the one at (y, first), in each of `count` lines of an array. */
INLINE void expect_next(Upcoming *u, const ZPlan *z, const Py_buffer *array, int y_axis, idx y, idx first) {
    first += GROUP;
    if (first >= z->n) first = 0, y++;
    for (idx line = 0; line < array->shape[!y_axis] && y < array->shape[y_axis]; line++) {
        const float *start = y_axis ? at(array, line, y) : at(array, y, line);
        for (int part = 0; part <= y_axis; part++) expect(u, start + part * z->n + first, GROUP);
    }
}

static void convolve_panels(const ZPlan *z, idx first, idx filled, Upcoming *upcoming) {
    pace(upcoming, PAIR_GROUP * z->fft.length * (2 * z->fft.levels - 1));
    EACH_PANEL(*z, first) {
        memset(panel + filled, 0, (z->fft.length - filled) * sizeof(cvec));
        transform(&z->fft, (Task){FILTER_COMPLEX, upcoming, z->gains}, panel, 0);
    }
}

static void forward_group(const ZPlan z, idx y, idx first, const int32_t *wanted, idx count) {
    for (idx k = 0; k < z.nz; k++) {
        const float *line = at(z.rows, y, k);
        EACH_PANEL(z, first) panel[k] = times(load_pair(line, x, z.n), z.slice_chirp + 2 * k);
    }
    Upcoming upcoming = {z.chunks};
    for (idx i = 0; i < MIN(count, z.count); i++)
        for (int part = 0; part < 2; part++)
            expect(&upcoming, (float *)at(z.planes, wanted[i], y) + part * z.n + first, GROUP);
    expect_next(&upcoming, &z, z.rows, 0, y, first);
    convolve_panels(&z, first, z.nz, &upcoming);
    for (idx i = 0; i < count; i++) {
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
        idx up = z.count - 1 + p, down = z.count - 1 - p;
        const float *re = at(z.planes, p, y), *im = re + z.n;
        EACH_PANEL(z, first) {
            cvec a = load_pair(re, x, z.n), b = load_pair(im, x, z.n);
            panel[down] = times_conjugate(sub_i(a, b), z.plane_chirp + 2 * down);
            panel[up] = times_conjugate(p ? add_i(a, b) : add(a, a), z.plane_chirp + 2 * up);
        }
    }
    Upcoming upcoming = {z.chunks};
    for (idx k = 0; k < z.nz; k++) {
        expect(&upcoming, (float *)at(z.rows, y, k) + first, GROUP);
        if (data_term) expect(&upcoming, (float *)at(data_term, y, k) + first, GROUP);
    }
    expect_next(&upcoming, &z, z.planes, 1, y, first);
    convolve_panels(&z, first, 2 * z.count - 1, &upcoming);
    for (idx k = 0; k < z.nz; k++) {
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
        for (idx first = 0; first < z.n; first += GROUP)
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
        for (idx first = 0; first < z.n; first += GROUP) adjoint_group(z, y, first, data, step);
    PyEval_RestoreThread(thread);
    return finish(&a);
}
