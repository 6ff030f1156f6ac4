/* The transform along z or along a detector's rows, and its adjoint: a product, an FFT and a
 * product. For a chirp-z transform, a convolution takes the FFT's place.
 *
 * Two real columns travel as one complex column, whose frequencies -p and p give plane p of both.
 *
 * The planes may be a port, whose pieces are the real and the imaginary parts of 64 columns. The rows
 * that are transformed may be narrow (see `lines.h`).
 */
enum { PAIR = 2 * LANES, GROUP = 128, PAIR_GROUP = GROUP / PAIR, SOON = 12 };
enum { FAR = 32 << 20 }; /* bytes: planes that span this much are streamed past the caches */

typedef struct {
    Fft fft;
    const float *gains; /* of the convolution, if there is one */
    const float *before,
        *after;               /* the factor of each slice, and of each frequency from the lowest */
    const int32_t *positions; /* of those frequencies in a panel */
    Py_buffer *unused;        /* the other positions */
    Lines rows;
    Py_buffer *planes;
    const Port *port; /* in place of the planes */
    cvec *work;
    const float **chunks;
    idx nz, n, count, pitch;
    idx y0, y1, x0, x1; /* the rows and columns to transform */
} Dft;

/* Reads ((radices, twiddles, before, after, positions, unused, gains), work, rows, planes, box). */
static Dft take_dft(Arrays *a, PyObject *description, Mode mode) {
    PyObject *radices, *twiddles, *before, *after, *positions, *unused, *gains, *work, *rows, *planes;
    Dft z = {0};
    a->failed = !PyArg_ParseTuple(description, "(OOOOOOO)OOO(nnnn)", &radices, &twiddles, &before,
                                  &after, &positions, &unused, &gains, &work, &rows, &planes, &z.y0,
                                  &z.y1, &z.x0, &z.x1);
    if (a->failed) return z;
    z.fft = take_fft(a, radices, twiddles);
    z.rows = take_lines(a, rows, mode == FORWARD ? READ : WRITE);
    z.nz = z.rows.nz, z.n = z.rows.n, z.pitch = z.fft.length + PANEL_GAP;
    Py_buffer *factors = TAKE(a, after, READ, "Zf", 1, ANY);
    z.after = factors->buf, z.count = (factors->shape[0] + 1) / 2;
    z.port = take_port(a, planes, z.count, z.rows.count, (2 * z.n + PIECE - 1) / PIECE);
    if (!z.port)
        z.planes = TAKE(a, planes, mode == FORWARD ? WRITE : READ, "f", 2, z.count, z.rows.count, 2, z.n);
    z.before = TAKE(a, before, READ, "Zf", 1, z.nz)->buf;
    z.positions = take_indices(a, positions, factors->shape[0], z.fft.length)->buf;
    z.unused = take_indices(a, unused, ANY, z.fft.length);
    Py_buffer *filter = TAKE(a, gains, READ, "Zf", 1, ANY);
    z.gains = filter->len ? filter->buf : NULL;
    require(a, z.nz <= z.fft.length && z.count <= z.fft.length && factors->shape[0] % 2, "tables");
    require(a, !z.gains || filter->shape[0] == z.fft.length, "tables");
    require(a, z.y0 >= 0 && z.y1 <= z.rows.count && z.x0 >= 0 && z.x0 % GROUP == 0 && z.x1 <= z.n, "box");
    z.work = take_work(a, work, (GROUP + 6 * MOST_CHUNKS) * z.pitch);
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

/* Where the real parts of a panel's columns lie in the two pieces of a group. */
INLINE float *in_pieces(float *pieces, idx x) { return pieces + x % GROUP / 64 * PIECE + x % 64; }

/* Passes a plane's two pieces of the group from column `first` on. False if the port has none. */
INLINE int pass_group(const Dft *z, idx plane, idx y, idx first, float *pieces) {
    Where here = {plane, y, first / 64}, next = {plane, y, first / 64 + 1};
    if (!z->port->pass(z->port, here, pieces)) return 0;
    return next.piece == z->port->pieces || z->port->pass(z->port, next, pieces + PIECE);
}

INLINE void expect_piece(Upcoming *u, const Port *port, Where at) {
    if (at.piece < port->pieces) u->count += port->touches(port, at, 1, u->chunks + u->count);
}

INLINE void expect_group(Upcoming *u, const Dft *z, idx plane, idx y, idx first) {
    for (int part = 0; part < 2; part++)
        if (z->port) expect_piece(u, z->port, (Where){plane, y, first / 64 + part});
        else expect(u, (float *)at(z->planes, plane, y) + part * z->n + first, GROUP);
}

/* Moves on to the next group of columns. False after the last. */
INLINE int advance(const Dft *z, idx *y, idx *first) {
    if ((*first += GROUP) >= z->x1) *first = z->x0, ++*y;
    return *y < z->y1;
}

static void transform_panels(const Dft *z, idx first, Mode mode, Upcoming *upcoming) {
    pace(upcoming, PAIR_GROUP * count_butterflies(&z->fft, z->gains ? FILTER_COMPLEX : mode));
    EACH_PANEL (*z, first) {
        if (mode == FORWARD) memset(panel + z->nz, 0, (z->fft.length - z->nz) * sizeof(cvec));
        else
            for (idx i = 0; i < z->unused->shape[0]; i++)
                panel[((int32_t *)z->unused->buf)[i]] = (cvec){{0}, {0}};
        transform(&z->fft, (Task){z->gains ? FILTER_COMPLEX : mode, upcoming, z->gains}, panel, panel, PLAIN);
    }
}

static void forward_group(const Dft z, idx y, idx first, const int32_t *wanted, idx count,
                          int streaming) {
    for (idx k = 0; k < z.nz; k++) {
        Line line = line_at(&z.rows, y, k), soon = line_at(&z.rows, y, MIN(k + SOON, z.nz - 1));
        if (z.rows.narrow) {
            prefetch((float *)((int16_t *)soon.x + first), GROUP / 2), prefetch(soon.units, 1);
            prefetch((float *)((int8_t *)soon.ahead + first), GROUP / 4);
        }
        EACH_PANEL (z, first) {
            cvec pair = z.rows.narrow ? (cvec){narrow_ahead(line, x), narrow_ahead(line, x + LANES)}
                                      : load_pair(line.ahead, x, z.n);
            panel[k] = times(pair, z.before + 2 * k);
        }
    }
    Upcoming upcoming = {z.chunks};
    for (idx i = 0; i < MIN(count, z.count) && !streaming; i++)
        expect_group(&upcoming, &z, wanted[i], y, first);
    idx next_y = y, next = first;
    for (idx k = 0, lines = advance(&z, &next_y, &next) * z.nz; k < lines; k++) {
        Line line = line_at(&z.rows, next_y, k);
        if (z.rows.narrow) expect(&upcoming, (float *)((int16_t *)line.x + next), GROUP / 2);
        if (z.rows.narrow) expect(&upcoming, (float *)((int8_t *)line.ahead + next), GROUP / 4);
        else expect(&upcoming, (float *)line.ahead + next, GROUP);
    }
    transform_panels(&z, first, FORWARD, &upcoming);
    _Alignas(64) float pieces[2 * PIECE] = {0};
    for (idx i = 0; i < count; i++) {
        idx up = z.count - 1 + wanted[i], down = z.count - 1 - wanted[i];
        if (z.port && first + GROUP > z.n) memset(pieces, 0, sizeof(pieces));
        EACH_PANEL (z, first) {
            cvec a = times(panel[z.positions[up]], z.after + 2 * up);
            cvec b = times(panel[z.positions[down]], z.after + 2 * down);
            cvec parts[2] = {add(a, b), {a.im - b.im, b.re - a.re}};
            UNROLLED for (int part = 0; part < 2; part++) {
                float *line = z.port ? NULL : (float *)at(z.planes, wanted[i], y) + part * z.n;
                if (z.port) store_pair(in_pieces(pieces, x) + part * 64, 0, PAIR, parts[part]);
                else if (!streaming) store_pair(line, x, z.n, parts[part]);
                else stream(line + x, parts[part].re), stream(line + x + LANES, parts[part].im);
            }
        }
        if (z.port) pass_group(&z, wanted[i], y, first, pieces);
    }
}

/* What becomes of the adjoint: less the data term, it goes through the port `sum`, and then `step`
 * times it is taken from the rows. Without a step it replaces them. Narrow rows are left alone. */
typedef struct {
    Py_buffer *data_term;
    const Port *sum;
    float step;
} Descent;

static void adjoint_group(const Dft z, idx y, idx first, const Descent d) {
    _Alignas(64) float pieces[2 * PIECE];
    for (idx p = 0; p < z.count; p++) {
        idx up = z.count - 1 + p, down = z.count - 1 - p;
        if (z.port && !pass_group(&z, p, y, first, pieces)) {
            EACH_PANEL (z, first) panel[z.positions[down]] = panel[z.positions[up]] = (cvec){{0}, {0}};
            continue;
        }
        EACH_PANEL (z, first) {
            const float *re = z.port ? in_pieces(pieces, x) : (float *)at(z.planes, p, y) + x;
            idx left = z.port ? PAIR : z.n - x;
            cvec a = load_pair(re, 0, left), b = load_pair(re + (z.port ? 64 : z.n), 0, left);
            cvec low = times_conjugate(sub_i(a, b), z.after + 2 * down);
            cvec high = times_conjugate(add_i(a, b), z.after + 2 * up);
            panel[z.positions[down]] = low;
            panel[z.positions[up]] = z.positions[up] == z.positions[down] ? add(low, high) : high;
        }
    }
    Upcoming upcoming = {z.chunks};
    for (idx k = 0; k < z.nz; k++) {
        if (!z.rows.narrow) expect(&upcoming, (float *)line_at(&z.rows, y, k).ahead + first, GROUP);
        if (d.data_term) expect(&upcoming, (float *)at(d.data_term, y, k) + first, GROUP);
        if (d.sum) expect_piece(&upcoming, d.sum, (Where){y, k, first / PIECE});
    }
    idx next_y = y, next = first;
    for (idx p = 0, planes = advance(&z, &next_y, &next) * z.count; p < planes; p++)
        expect_group(&upcoming, &z, p, next_y, next);
    transform_panels(&z, first, INVERSE, &upcoming);
    for (idx k = 0; k < z.nz; k++) {
        float *line = line_at(&z.rows, y, k).ahead;
        if (first + GROUP > z.n) memset(pieces, 0, 4 * PIECE);
        EACH_PANEL (z, first) {
            cvec value = times_conjugate(panel[k], z.before + 2 * k);
            if (d.data_term) value = sub(value, load_pair(at(d.data_term, y, k), x, z.n));
            store_pair(pieces, x - first, GROUP, value);
        }
        if (d.sum) d.sum->pass(d.sum, (Where){y, k, first / PIECE}, pieces);
        if (z.rows.narrow) continue;
        EACH_PANEL (z, first) {
            cvec value = load_pair(pieces, x - first, GROUP);
            store_pair(line, x, z.n, d.step ? sub(load_pair(line, x, z.n), scaled(value, d.step)) : value);
        }
    }
}

static PyObject *py_dft_forward(PyObject *self, PyObject *args) {
    PyObject *description, *wanted;
    if (!PyArg_ParseTuple(args, "O!O", &PyTuple_Type, &description, &wanted)) return NULL;
    Arrays a = {0};
    Dft z = take_dft(&a, description, FORWARD);
    Py_buffer *list = take_indices(&a, wanted, ANY, z.count);
    if (a.failed || !list->len) return finish(&a);
    int streaming =
        z.planes && z.count * z.planes->strides[0] >= FAR && is_aligned(z.planes, MAX(PAIR, 16));
    PyThreadState *thread = PyEval_SaveThread();
    for (idx y = z.y0; y < z.y1; y++)
        for (idx first = z.x0; first < z.x1; first += GROUP)
            forward_group(z, y, first, list->buf, list->shape[0], streaming);
    finish_streams();
    PyEval_RestoreThread(thread);
    return finish(&a);
}

static PyObject *py_dft_adjoint(PyObject *self, PyObject *args) {
    PyObject *description, *data_term, *sum;
    Descent d = {0};
    if (!PyArg_ParseTuple(args, "O!OOf", &PyTuple_Type, &description, &data_term, &sum, &d.step))
        return NULL;
    Arrays a = {0};
    Dft z = take_dft(&a, description, INVERSE);
    if (data_term != Py_None) d.data_term = TAKE(&a, data_term, READ, "f", 1, z.rows.count, z.nz, z.n);
    d.sum = take_port(&a, sum, z.rows.count, z.nz, (z.n + PIECE - 1) / PIECE);
    if (a.failed) return finish(&a);
    PyThreadState *thread = PyEval_SaveThread();
    for (idx y = z.y0; y < z.y1; y++)
        for (idx first = z.x0; first < z.x1; first += GROUP) adjoint_group(z, y, first, d);
    PyEval_RestoreThread(thread);
    return finish(&a);
}
