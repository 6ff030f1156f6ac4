/* The DFT along complex lines, and its adjoint: a product, an FFT and a product, as in `realdft.h`.
 * LANES lines at a time are transposed into a panel.
 */
typedef struct {
    Fft fft;
    const float *before, *after, *gains;
    const int32_t *positions;
    cvec *panel;
    idx n;
} LineDft;

/* Between lines of n real and n imaginary parts, and the panel's samples. */
INLINE void move_samples(const LineDft d, float *const lines[LANES], const Mode mode) {
    for (idx x = 0; x < d.n; x += LANES)
        for (int part = 0; part < 2; part++) {
            vec tile[LANES], *samples = (vec *)(d.panel + x) + part;
            UNROLLED for (int i = 0; i < LANES; i++)
                tile[i] = mode == FORWARD ? load_clipped(lines[i] + part * d.n, x, d.n) : samples[2 * i];
            transpose(tile);
            UNROLLED for (int i = 0; i < LANES; i++)
                if (mode == FORWARD) samples[2 * i] = tile[i];
                else store_clipped(lines[i] + part * d.n, x, d.n, tile[i]);
        }
}

/* Between lines of n complex numbers, and the panel's frequencies. */
INLINE void move_frequencies(const LineDft d, float *const lines[LANES], const Mode mode) {
    for (idx x = 0; x < d.n; x += LANES / 2) {
        vec tile[LANES];
        UNROLLED for (int i = 0; i < LANES; i++) prefetch(lines[i] + 2 * x + 64, 1);
        if (mode == INVERSE) {
            UNROLLED for (int i = 0; i < LANES; i++) tile[i] = load_clipped(lines[i], 2 * x, 2 * d.n);
            transpose(tile);
        }
        UNROLLED for (int i = 0; i < LANES; i += 2) {
            const idx f = MIN(x + i / 2, d.n - 1);
            cvec *place = d.panel + d.positions[f];
            if (mode == FORWARD) {
                cvec value = times(*place, d.after + 2 * f);
                tile[i] = value.re, tile[i + 1] = value.im;
            } else if (f == x + i / 2) *place = times_conjugate((cvec){tile[i], tile[i + 1]}, d.after + 2 * f);
        }
        if (mode == FORWARD) {
            transpose(tile);
            UNROLLED for (int i = 0; i < LANES; i++) store_clipped(lines[i], 2 * x, 2 * d.n, tile[i]);
        }
    }
}

/* Between the panel's samples and its frequencies, which lack their factors `after`. */
static void transform_panel(const LineDft *d, Mode mode) {
    for (idx x = 0; x < d->n && d->gains && mode == FORWARD; x++) d->panel[x] = times(d->panel[x], d->before + 2 * x);
    memset(d->panel + d->n, 0, (d->fft.length + LANES - d->n) * sizeof(cvec));
    const float *gains = d->gains ? d->gains + 2 * mode * d->fft.length : NULL;
    transform(&d->fft, (Task){gains ? FILTER_COMPLEX : mode, &(Upcoming){0}, gains}, d->panel, PLAIN);
    for (idx x = 0; x < d->n && d->gains && mode == INVERSE; x++)
        d->panel[x] = times_conjugate(d->panel[x], d->before + 2 * x);
}

/* Reads (radices, twiddles, before, after, positions, gains for each direction) and the work array. */
static LineDft take_line_dft(Arrays *a, PyObject *tables, PyObject *work) {
    PyObject *radices, *twiddles, *before, *after, *positions, *gains;
    a->failed = !PyArg_ParseTuple(tables, "OOOOOO", &radices, &twiddles, &before, &after, &positions, &gains);
    if (a->failed) return (LineDft){0};
    LineDft d = {take_fft(a, radices, twiddles)};
    Py_buffer *filter = TAKE(a, gains, READ, "Zf", 1, ANY), *factors = TAKE(a, after, READ, "Zf", 1, ANY);
    d.n = factors->shape[0], d.after = factors->buf, d.before = TAKE(a, before, READ, "Zf", 1, d.n)->buf;
    d.positions = take_indices(a, positions, d.n, d.fft.length)->buf;
    d.gains = filter->len ? filter->buf : NULL;
    require(a, d.n <= d.fft.length && (d.gains ? filter->shape[0] / 2 : d.n) == d.fft.length, "tables");
    d.panel = take_work(a, work, 2 * LANES * (d.fft.length + LANES));
    return d;
}

static PyObject *py_line_dft(PyObject *self, PyObject *args) {
    PyObject *tables, *work, *samples, *spectra;
    int is_adjoint;
    if (!PyArg_ParseTuple(args, "O!OOOp", &PyTuple_Type, &tables, &work, &samples, &spectra, &is_adjoint)) return NULL;
    Arrays a = {0};
    const LineDft d = take_line_dft(&a, tables, work);
    Py_buffer *from = TAKE(&a, samples, is_adjoint ? WRITE : READ, "f", 2, ANY, ANY, 2, d.n);
    const idx views = from->shape[1], count = from->shape[0] * views;
    Py_buffer *to = TAKE(&a, spectra, is_adjoint ? READ : WRITE, "Zf", 1, from->shape[0], views, d.n);
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    for (idx first = 0; first < count; first += LANES) {
        float *lines[2][LANES];
        for (int i = 0; i < LANES; i++) {
            const idx line = MIN(first + i, count - 1); /* spare lanes repeat the last */
            lines[0][i] = at(from, line / views, line % views), lines[1][i] = at(to, line / views, line % views);
        }
        is_adjoint ? move_frequencies(d, lines[1], INVERSE) : move_samples(d, lines[0], FORWARD);
        transform_panel(&d, is_adjoint ? INVERSE : FORWARD);
        is_adjoint ? move_samples(d, lines[0], INVERSE) : move_frequencies(d, lines[1], FORWARD);
    }
    PyEval_RestoreThread(thread);
    return finish(&a);
}

/* From spectra to spectra, with `weights` on the samples, on their frequencies and on the samples again. */
static PyObject *py_weigh_lines(PyObject *self, PyObject *args) {
    PyObject *tables, *work, *weights, *spectra, *out;
    if (!PyArg_ParseTuple(args, "O!OOOO", &PyTuple_Type, &tables, &work, &weights, &spectra, &out)) return NULL;
    Arrays a = {0};
    const LineDft d = take_line_dft(&a, tables, work);
    const float *factors = TAKE(&a, weights, READ, "f", 2, 3, d.n)->buf;
    Py_buffer *from = TAKE(&a, spectra, READ, "Zf", 1, ANY, d.n), *to = TAKE(&a, out, WRITE, "Zf", 1, from->shape[0], d.n);
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    for (idx first = 0; first < from->shape[0]; first += LANES) {
        float *lines[2][LANES];
        for (int i = 0; i < LANES; i++) {
            const idx line = MIN(first + i, from->shape[0] - 1);
            lines[0][i] = at(from, line, 0), lines[1][i] = at(to, line, 0);
        }
        move_frequencies(d, lines[0], INVERSE);
        for (int step = 0; step < 4; step++) {
            transform_panel(&d, step % 2 ? FORWARD : INVERSE);
            for (idx x = 0; x < d.n && step < 3; x++) {
                cvec *value = d.panel + (step % 2 ? d.positions[x] : x);
                *value = scaled(*value, factors[step * d.n + x]);
            }
        }
        move_frequencies(d, lines[1], FORWARD);
    }
    PyEval_RestoreThread(thread);
    return finish(&a);
}
