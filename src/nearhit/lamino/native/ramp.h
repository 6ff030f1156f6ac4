/* A real filter along real rows. Two rows share each lane, as its real and imaginary parts. */

/* Between 2 LANES rows of n values, and the panel's samples. */
INLINE void move_rows(cvec *panel, const Py_buffer *rows, idx first, float weight, const Mode mode) {
    const idx n = rows->shape[1];
    for (int part = 0; part < 2; part++) {
        float *lines[LANES]; /* spare lanes repeat the last row */
        for (int i = 0; i < LANES; i++) lines[i] = at(rows, MIN(first + part * LANES + i, rows->shape[0] - 1), 0);
        for (idx x = 0; x < n; x += LANES) {
            vec tile[LANES], *samples = (vec *)(panel + x) + part;
            UNROLLED for (int i = 0; i < LANES; i++)
                tile[i] = mode == FORWARD ? load_clipped(lines[i], x, n) : samples[2 * i];
            transpose(tile);
            UNROLLED for (int i = 0; i < LANES; i++)
                if (mode == FORWARD) samples[2 * i] = tile[i] * weight;
                else store_clipped(lines[i], x, n, tile[i]);
        }
    }
}

/* Reads (radices, twiddles, gains, repeated), work, rows, weight and out. Rows are padded with zeros
 * if `repeated` is negative. Otherwise their last value comes so many more times, and then their first. */
static PyObject *py_filter_rows(PyObject *self, PyObject *args) {
    PyObject *radices, *twiddles, *gains, *work, *rows, *out;
    idx repeated;
    float weight;
    if (!PyArg_ParseTuple(args, "(OOOn)OOfO", &radices, &twiddles, &gains, &repeated, &work, &rows, &weight, &out))
        return NULL;
    Arrays a = {0};
    const Fft fft = take_fft(&a, radices, twiddles);
    Py_buffer *from = TAKE(&a, rows, READ, "f", 1, ANY, ANY), *to = TAKE(&a, out, WRITE, "f", 1, from->shape[0], ANY);
    const float *filter = TAKE(&a, gains, READ, "Zf", 1, fft.length)->buf;
    const idx n = from->shape[1];
    require(&a, n > 0 && MAX(n, to->shape[1]) <= fft.length, "rows");
    cvec *panel = take_work(&a, work, 2 * LANES * (fft.length + LANES));
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    for (idx first = 0; first < from->shape[0]; first += 2 * LANES) {
        move_rows(panel, from, first, weight, FORWARD);
        for (idx x = n; x < fft.length; x++) panel[x] = repeated < 0 ? (cvec){0} : panel[x < n + repeated ? n - 1 : 0];
        transform(&fft, (Task){FILTER_COMPLEX, &(Upcoming){0}, filter}, panel, PLAIN);
        move_rows(panel, to, first, 1, INVERSE);
    }
    PyEval_RestoreThread(thread);
    return finish(&a);
}
