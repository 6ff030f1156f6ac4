/* The transform along z or along a detector's rows, and its adjoint: a product, an FFT and a
 * product. For a chirp-z transform, a convolution takes the FFT's place.
 *
 * Two real columns travel as one complex column, whose frequencies -p and p give plane p of both.
 */
enum { PAIR = 2 * LANES, GROUP = 128, PAIR_GROUP = GROUP / PAIR };
enum { FAR = 32 << 20 }; /* bytes: planes that span this much are streamed past the caches */

typedef struct {
    Fft fft;
    const float *gains; /* of the convolution, if there is one */
    const float *before,
        *after;               /* the factor of each slice, and of each frequency from the lowest */
    const int32_t *positions; /* of those frequencies in a panel */
    Py_buffer *unused;        /* the other positions */
    Py_buffer *rows, *planes;
    cvec *work;
    const float **chunks;
    idx nz, n, count, pitch;
    int rounded; /* the planes */
} Dft;

/* Reads (radices, roots, before, after, positions, unused, gains) and the arrays. */
static Dft take_dft(Arrays *a, PyObject *tables, PyObject *work, PyObject *rows, PyObject *planes,
                    Mode mode) {
    PyObject *radices, *roots, *before, *after, *positions, *unused, *gains;
    Dft z = {0};
    a->failed = !PyArg_ParseTuple(tables, "OOOOOOO", &radices, &roots, &before, &after, &positions,
                                  &unused, &gains);
    if (a->failed) return z;
    z.fft = take_fft(a, radices, roots);
    z.rows = TAKE(a, rows, mode == FORWARD ? READ : WRITE, "f", 1, ANY, ANY, ANY);
    z.nz = z.rows->shape[1], z.n = z.rows->shape[2], z.pitch = z.fft.length + PANEL_GAP;
    z.rounded = is_rounded(a, planes);
    z.planes = TAKE_PLANES(a, planes, mode == FORWARD ? WRITE : READ, z.rounded, 2, z.n, ANY,
                           z.rows->shape[0]);
    z.count = z.planes->shape[0];
    z.before = TAKE(a, before, READ, "Zf", 1, z.nz)->buf;
    z.after = TAKE(a, after, READ, "Zf", 1, 2 * z.count - 1)->buf;
    z.positions = take_indices(a, positions, 2 * z.count - 1, z.fft.length)->buf;
    z.unused = take_indices(a, unused, ANY, z.fft.length);
    Py_buffer *filter = TAKE(a, gains, READ, "Zf", 1, ANY);
    z.gains = filter->len ? filter->buf : NULL;
    require(a, z.nz <= z.fft.length && z.count <= z.fft.length, "tables");
    require(a, !z.gains || filter->shape[0] == z.fft.length, "tables");
    z.work = take_work(a, work, (GROUP + GROUP / 4) * z.pitch);
    z.chunks = (const float **)(z.work + PAIR_GROUP * z.pitch);
    return z;
}

/* Runs over the pairs of vectors from column `first` on: `x` is the column, `panel` its panel. */
#define EACH_PANEL(z, first)                          \
    for (cvec *panel = (z).work; panel; panel = NULL) \
        for (idx x = first; x < MIN(first + GROUP, (z).n); x += PAIR, panel += (z).pitch)

INLINE cvec load_pair(const float *line, idx x, idx n) {
    return (cvec){load_clipped(line, x, n), load_clipped(line, x + LANES, n)};
}

INLINE void store_pair(float *line, idx x, idx n, cvec value) {
    store_clipped(line, x, n, value.re), store_clipped(line, x + LANES, n, value.im);
}

/* Asks for the group of columns after the one at (y, first), in each of `count` lines of an array.
 */
INLINE void expect_next(Upcoming *u, const Dft *z, const Py_buffer *array, int y_axis, idx y,
                        idx first) {
    first += GROUP;
    if (first >= z->n) first = 0, y++;
    for (idx line = 0; line < array->shape[!y_axis] && y < array->shape[y_axis]; line++) {
        const float *start = y_axis ? at(array, line, y) : at(array, y, line);
        for (int part = 0; part <= (y_axis && !z->rounded); part++)
            expect(u, start + part * z->n + first, GROUP);
    }
}

static void transform_panels(const Dft *z, idx first, Mode mode, Upcoming *upcoming) {
    pace(upcoming, PAIR_GROUP * z->fft.length * (z->gains ? 2 * z->fft.levels - 1 : z->fft.levels));
    EACH_PANEL (*z, first) {
        if (mode == FORWARD) memset(panel + z->nz, 0, (z->fft.length - z->nz) * sizeof(cvec));
        else
            for (idx i = 0; i < z->unused->shape[0]; i++)
                panel[((int32_t *)z->unused->buf)[i]] = (cvec){{0}, {0}};
        transform(&z->fft, (Task){z->gains ? FILTER_COMPLEX : mode, upcoming, z->gains}, panel, 0);
    }
}

static void forward_group(const Dft z, idx y, idx first, const int32_t *wanted, idx count,
                          int streaming) {
    for (idx k = 0; k < z.nz; k++) {
        const float *line = at(z.rows, y, k);
        EACH_PANEL (z, first) panel[k] = times(load_pair(line, x, z.n), z.before + 2 * k);
    }
    Upcoming upcoming = {z.chunks};
    for (idx i = 0; i < MIN(count, z.count) && !streaming; i++)
        for (int part = 0; part < 2 - z.rounded; part++)
            expect(&upcoming, (float *)at(z.planes, wanted[i], y) + part * z.n + first, GROUP);
    expect_next(&upcoming, &z, z.rows, 0, y, first);
    transform_panels(&z, first, FORWARD, &upcoming);
    for (idx i = 0; i < count; i++) {
        idx up = z.count - 1 + wanted[i], down = z.count - 1 - wanted[i];
        float *start = at(z.planes, wanted[i], y);
        EACH_PANEL (z, first) {
            cvec a = times(panel[z.positions[up]], z.after + 2 * up);
            cvec b = times(panel[z.positions[down]], z.after + 2 * down);
            cvec parts[2] = {add(a, b), {a.im - b.im, b.re - a.re}};
            if (z.rounded) {
                cvec codes = {packed((cvec){parts[0].re, parts[1].re}),
                              packed((cvec){parts[0].im, parts[1].im})};
                if (streaming) stream(start + x, codes.re), stream(start + x + LANES, codes.im);
                else store_pair(start, x, whole_vectors(z.n), codes);
                continue;
            }
            UNROLLED for (int part = 0; part < 2; part++) {
                float *line = start + part * z.n;
                if (!streaming) store_pair(line, x, z.n, parts[part]);
                else stream(line + x, parts[part].re), stream(line + x + LANES, parts[part].im);
            }
        }
    }
}

/* rows -= step * (adjoint - data_term), or without a data term rows = adjoint */
static void adjoint_group(const Dft z, idx y, idx first, const Py_buffer *data_term, float step) {
    for (idx p = 0; p < z.count; p++) {
        idx up = z.count - 1 + p, down = z.count - 1 - p;
        const float *re = at(z.planes, p, y), *im = re + z.n;
        EACH_PANEL (z, first) {
            cvec a = load_pair(re, x, z.rounded ? whole_vectors(z.n) : z.n), b;
            if (z.rounded) {
                cvec left = unpacked(a.re), right = unpacked(a.im);
                a = (cvec){left.re, right.re}, b = (cvec){left.im, right.im};
            } else b = load_pair(im, x, z.n);
            cvec low = times_conjugate(sub_i(a, b), z.after + 2 * down);
            cvec high = times_conjugate(add_i(a, b), z.after + 2 * up);
            panel[z.positions[down]] = low;
            panel[z.positions[up]] = z.positions[up] == z.positions[down] ? add(low, high) : high;
        }
    }
    Upcoming upcoming = {z.chunks};
    for (idx k = 0; k < z.nz; k++) {
        expect(&upcoming, (float *)at(z.rows, y, k) + first, GROUP);
        if (data_term) expect(&upcoming, (float *)at(data_term, y, k) + first, GROUP);
    }
    expect_next(&upcoming, &z, z.planes, 1, y, first);
    transform_panels(&z, first, INVERSE, &upcoming);
    for (idx k = 0; k < z.nz; k++) {
        float *line = at(z.rows, y, k), *data = data_term ? at(data_term, y, k) : NULL;
        EACH_PANEL (z, first) {
            cvec value = times_conjugate(panel[k], z.before + 2 * k);
            if (data)
                value =
                    sub(load_pair(line, x, z.n), scaled(sub(value, load_pair(data, x, z.n)), step));
            store_pair(line, x, z.n, value);
        }
    }
}

static PyObject *py_dft_forward(PyObject *self, PyObject *args) {
    PyObject *tables, *work, *rows, *planes, *wanted;
    if (!PyArg_ParseTuple(args, "O!OOOO", &PyTuple_Type, &tables, &work, &rows, &planes, &wanted))
        return NULL;
    Arrays a = {0};
    Dft z = take_dft(&a, tables, work, rows, planes, FORWARD);
    Py_buffer *list = take_indices(&a, wanted, ANY, z.count);
    if (a.failed || !list->len) return finish(&a);
    int streaming = z.count * z.planes->strides[0] >= FAR && is_aligned(z.planes, MAX(PAIR, 16));
    PyThreadState *thread = PyEval_SaveThread();
    for (idx y = 0; y < z.rows->shape[0]; y++)
        for (idx first = 0; first < z.n; first += GROUP)
            forward_group(z, y, first, list->buf, list->shape[0], streaming);
    finish_streams();
    PyEval_RestoreThread(thread);
    return finish(&a);
}

static PyObject *py_dft_adjoint(PyObject *self, PyObject *args) {
    PyObject *tables, *work, *rows, *planes, *data_term = NULL;
    float step = 0;
    if (!PyArg_ParseTuple(args, "O!OOO|Of", &PyTuple_Type, &tables, &work, &rows, &planes,
                          &data_term, &step))
        return NULL;
    Arrays a = {0};
    Dft z = take_dft(&a, tables, work, rows, planes, INVERSE);
    if (a.failed) return finish(&a);
    Py_buffer *data =
        data_term ? TAKE(&a, data_term, READ, "f", 1, z.rows->shape[0], z.nz, z.n) : NULL;
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    for (idx y = 0; y < z.rows->shape[0]; y++)
        for (idx first = 0; first < z.n; first += GROUP) adjoint_group(z, y, first, data, step);
    PyEval_RestoreThread(thread);
    return finish(&a);
}
