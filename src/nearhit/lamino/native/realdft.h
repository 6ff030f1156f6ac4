/* The transform along z or along a detector's rows, and its adjoint: a product, an FFT and a
 * product. For a chirp-z transform, a convolution takes the FFT's place.
 *
 * Two real columns travel as one complex column, whose frequencies -p and p give plane p of both.
 *
 * The planes may be a port, whose pieces are the real and the imaginary parts of 64 columns.
 * One that takes the momentum also gets the planes of a state's `ahead` less its volume.
 *
 * Planes in an array may be half floats from one plane on, as `half_ports.h` has them.
 */
enum { PAIR = 2 * LANES, GROUP = 128, PAIR_GROUP = GROUP / PAIR };
enum { LINE_TIME = PAIR_GROUP / 2 }; /* in butterflies: to move a group's part of one plane or slice */
enum { FAR = 32 << 20 }; /* bytes: planes that span this much are streamed past the caches */

typedef struct {
    Fft fft;
    const float *gains; /* of the convolution, if there is one */
    const float *before;      /* with those, the factor of each slice */
    const float *after;       /* the factor of each frequency, from the lowest */
    const int32_t *positions; /* of those frequencies in a panel */
    Lines rows;
    Py_buffer *planes;
    const Port *port; /* in place of the planes */
    cvec *work;
    const float **chunks;
    float *momentum; /* a group's two pieces of each plane that is used */
    const int32_t *used, *unused; /* the planes to work on, and the positions that they leave empty */
    idx used_count, unused_count;
    int streaming; /* the planes */
    int has_half_rows;
    idx first_half; /* of the planes */
    idx nz, n, count, pitch;
    /* Groups of columns are numbered row by row. Threads draw a few at a time from one counter. */
    int64_t *counter;
    idx few, end, groups, next, drawn;
} Dft;

/* Room for `used` and `unused`. */
INLINE int32_t *lists(const Dft *z) { return (int32_t *)(z->momentum + PIECE * z->pitch); }

/* Reads ((radices, twiddles, before, after, positions, gains), work, rows, planes, (counter, few, end),
 * (has_half_rows, first_half)). */
static Dft take_dft(Arrays *a, PyObject *description, Mode mode) {
    PyObject *radices, *twiddles, *before, *after, *positions, *gains, *work, *rows, *planes, *counter;
    Dft z = {0};
    a->failed = !PyArg_ParseTuple(description, "(OOOOOO)OOO(Onn)(pn)", &radices, &twiddles, &before,
                                  &after, &positions, &gains, &work, &rows, &planes, &counter,
                                  &z.few, &z.end, &z.has_half_rows, &z.first_half);
    if (a->failed) return z;
    z.fft = take_fft(a, radices, twiddles);
    z.rows = take_lines(a, rows, mode == FORWARD ? READ : WRITE, z.has_half_rows ? "e" : "f");
    z.nz = z.rows.nz, z.n = z.rows.n, z.pitch = z.fft.length + PANEL_GAP;
    Py_buffer *factors = TAKE(a, after, READ, "Zf", 1, ANY);
    z.after = factors->buf, z.count = (factors->shape[0] + 1) / 2;
    z.port = take_port(a, planes, z.count, z.rows.count, (2 * z.n + PIECE - 1) / PIECE);
    if (!z.port)
        z.planes = TAKE(a, planes, mode == FORWARD ? WRITE : READ, "f", 2, z.count, z.rows.count, 2, z.n);
    z.before = TAKE(a, before, READ, "Zf", 1, z.nz)->buf;
    z.positions = take_indices(a, positions, factors->shape[0], z.fft.length)->buf;
    Py_buffer *filter = TAKE(a, gains, READ, "Zf", 1, ANY);
    z.gains = filter->len ? filter->buf : NULL;
    require(a, z.nz <= z.fft.length && z.count <= z.fft.length && factors->shape[0] % 2, "tables");
    require(a, !z.gains || filter->shape[0] == z.fft.length, "tables");
    z.counter = TAKE(a, counter, WRITE, "q", 1, 1)->buf, z.groups = (z.n + GROUP - 1) / GROUP;
    require(a, z.few > 0 && z.end >= 0 && z.end <= z.rows.count * z.groups, "groups");
    z.work = take_work(a, work, (GROUP + PIECE + 4 + 8 * MOST_CHUNKS) * z.pitch);
    z.momentum = (float *)(z.work + PAIR_GROUP * z.pitch);
    z.chunks = (const float **)(lists(&z) + 4 * z.pitch);
    require(a, !z.port || !z.port->takes_momentum || (mode == FORWARD && z.rows.x), "momentum");
    require(a, !z.has_half_rows || (mode == FORWARD && !z.port), "half rows");
    require(a, z.first_half >= z.count || (!z.port && 4 * z.n >= PIECE), "half planes");
    return z;
}

/* Runs over the pairs of vectors in a group: `x` is the column within it, `panel` its panel. */
#define EACH_PANEL(z, width)                                  \
    UNROLLED for (idx x = 0; x < GROUP; x += PAIR) if (x < width) \
        for (cvec *panel = (z).work + x / PAIR * (z).pitch, *once = panel; once == panel; once++)

INLINE cvec load_pair(const float *line, idx x, idx n) {
    return (cvec){load_clipped(line, x, n), load_clipped(line, x + LANES, n)};
}

INLINE void store_pair(float *line, idx x, idx n, cvec value) {
    store_clipped(line, x, n, value.re), store_clipped(line, x + LANES, n, value.im);
}

/* Where the real parts of a panel's columns lie in the two pieces of a group. */
#define IN_PIECES(pieces, x) ((pieces) + (x) % GROUP / 64 * PIECE + (x) % 64)

INLINE cvec load_half_pair(const half *line, idx x, idx n) {
    return (cvec){load_halves(line, x, n), load_halves(line, x + LANES, n)};
}

/* A plane's values from column `first` on, which is a group's. As halves, they take as many bytes. */
INLINE float *group_at(const Dft *z, idx plane, idx y, idx first) { return (float *)at(z->planes, plane, y) + first; }

/* Passes a plane's two pieces of the group from column `first` on. False if the port has none. */
INLINE int pass_group(const Dft *z, idx plane, idx y, idx first, float *pieces) {
    Where here = {plane, y, first / 64}, next = {plane, y, first / 64 + 1};
    if (!z->port->pass(z->port, here, pieces)) return 0;
    return next.piece == z->port->pieces || z->port->pass(z->port, next, pieces + PIECE);
}

INLINE void expect_group(Upcoming *u, const Dft *z, idx plane, idx y, idx first) {
    Where here = {plane, y, first / 64};
    Span spans[MOST_SPANS];
    for (int i = z->port ? z->port->touches(z->port, here, MIN(z->port->pieces - here.piece, 2), spans) : 0; i--;)
        expect_span(u, spans[i].first, spans[i].bytes);
    for (int part = 0; part < 1 + (plane < z->first_half) && !z->port; part++)
        expect(u, group_at(z, plane, y, first) + part * z->n, GROUP);
}

/* A row, and the first of GROUP columns. */
typedef struct {
    idx y, first;
} Group;

/* This thread's next. After the last, its row is -1. */
static Group next_group(Dft *z) {
    if (z->next == z->drawn) {
        z->next = __atomic_fetch_add(z->counter, z->few, __ATOMIC_RELAXED);
        z->drawn = z->next + z->few;
    }
    const idx number = z->next++;
    return (size_t)number < (size_t)z->end ? (Group){number / z->groups, number % z->groups * GROUP} : (Group){-1};
}

#define EACH_GROUP(z) for (Group g = next_group(z), next; next = next_group(z), g.y >= 0; g = next)

/* Memory is requested all through a group's work, which is so many transforms and moves of lines. */
INLINE void pace_group(Upcoming *u, const Dft *z, idx transforms, idx lines) {
    pace(u, transforms * PAIR_GROUP * count_butterflies(&z->fft, z->gains ? FILTER_COMPLEX : FORWARD) + lines * LINE_TIME);
}

NOT_INLINED void transform_panels(const Dft *z, idx width, Mode mode, Upcoming *upcoming) {
    const Task task = {z->gains ? FILTER_COMPLEX : mode, upcoming, z->gains};
    const Kind kind = z->gains || z->nz > half_length(&z->fft) ? PLAIN : HALF;
    const idx zeros = (kind == HALF ? half_length(&z->fft) : z->fft.length) - z->nz;
    for (cvec *panel = z->work; width > 0; width -= PAIR, panel += z->pitch) {
        if (mode == FORWARD) memset(panel + z->nz, 0, zeros * sizeof(cvec));
        _Pragma("GCC unroll 4") for (const int32_t *at = z->unused, *end = at + z->unused_count; at < end; at++)
            panel[*at].re = panel[*at].im = (vec){0};
        if (z->used_count) transform(&z->fft, task, panel, kind);
    }
}

/* Those of `ahead`, or of its `momentum`. */
INLINE void load_slices(const Dft z, idx y, idx first, const idx width, const int momentum) {
    const char *line = at(z.rows.ahead, y, 0);
    for (idx k = 0, step = z.rows.ahead->strides[1]; k < z.nz; k++, line += step) {
        const float *volume = momentum ? (const float *)at(z.rows.x, y, k) + first : NULL;
        if (z.has_half_rows) EACH_PANEL (z, width) panel[k] = load_half_pair((const half *)line + first, x, width);
        if (!z.has_half_rows) EACH_PANEL (z, width) {
            const cvec value = load_pair((const float *)line + first, x, width);
            panel[k] = momentum ? sub(value, load_pair(volume, x, width)) : value;
        }
        if (z.gains) EACH_PANEL (z, width) panel[k] = times(panel[k], z.before + 2 * k);
    }
}

INLINE void expect_slices(Upcoming *u, const Dft *z, const Py_buffer *rows, idx y, idx first) {
    const char *line = (char *)at(rows, y, 0) + first * rows->itemsize;
    for (idx k = 0, step = rows->strides[1]; k < z->nz; k++, line += step)
        if (z->has_half_rows) expect(u, (const float *)line, GROUP / 2);
        else expect(u, (const float *)line, GROUP);
}

INLINE void put_half_pair(half *to, cvec value, int streaming) {
    if (streaming) stream_halves(to, value.re), stream_halves(to + LANES, value.im);
    else store_halves(to, 0, PAIR, value.re), store_halves(to, LANES, PAIR, value.im);
}

/* Takes a plane out of the transformed panels, into a port's `pieces` or else into its `lines`. */
INLINE void store_plane(const Dft z, idx plane, const idx width, float *pieces, float *lines, const int halves) {
    const idx up = z.count - 1 + plane, down = z.count - 1 - plane;
    const idx high = z.positions[up], low = z.positions[down];
    const float after[] = {z.after[2 * up], z.after[2 * up + 1], z.after[2 * down], z.after[2 * down + 1]};
    if (z.port && width < GROUP) memset(pieces, 0, 2 * PIECE * sizeof(float));
    if (halves && width < GROUP) memset(lines, 0, (width + 63) / 64 * PIECE * sizeof(half));
    EACH_PANEL (z, width) {
        cvec a = times(panel[high], after), b = times(panel[low], after + 2);
        cvec parts[2] = {add(a, b), {a.im - b.im, b.re - a.re}};
        UNROLLED for (int part = 0; part < 2; part++) {
            float *line = z.port ? NULL : lines + part * z.n;
            if (halves) put_half_pair(IN_PIECES((half *)lines, x) + part * 64, parts[part], z.streaming && width == GROUP);
            else if (z.port) store_pair(IN_PIECES(pieces, x) + part * 64, 0, PAIR, parts[part]);
            else if (!z.streaming) store_pair(line, x, width, parts[part]);
            else stream(line + x, parts[part].re), stream(line + x + LANES, parts[part].im);
        }
    }
}

INLINE void forward_group(const Dft *dft, idx y, idx first, Group next, const idx width) {
    const Dft z = *dft; /* which the stores below cannot alias */
    const int takes_momentum = z.port && z.port->takes_momentum;
    Upcoming upcoming = {z.chunks};
    for (idx i = 0; i < MIN(z.used_count, z.count) && !z.streaming; i++)
        expect_group(&upcoming, &z, z.used[i], y, first);
    if (next.y >= 0 && takes_momentum) expect_slices(&upcoming, &z, z.rows.x, next.y, next.first);
    if (next.y >= 0) expect_slices(&upcoming, &z, z.rows.ahead, next.y, next.first);
    pace_group(&upcoming, &z, 1 + takes_momentum, z.used_count);
    if (takes_momentum) {
        load_slices(z, y, first, width, 1);
        transform_panels(dft, width, FORWARD, &upcoming);
        for (idx i = 0; i < z.used_count; i++) store_plane(z, z.used[i], width, z.momentum + 2 * PIECE * i, NULL, 0);
    }
    load_slices(z, y, first, width, 0);
    transform_panels(dft, width, FORWARD, &upcoming);
    _Alignas(64) float pieces[MOMENTUM + 2 * PIECE];
    for (idx i = 0; i < z.used_count; i++) {
        request_during(&upcoming, LINE_TIME);
        float *lines = z.port ? NULL : group_at(&z, z.used[i], y, first);
        if (z.used[i] >= z.first_half) store_plane(z, z.used[i], width, pieces, lines, 1);
        else store_plane(z, z.used[i], width, pieces, lines, 0);
        if (takes_momentum) memcpy(pieces + MOMENTUM, z.momentum + 2 * PIECE * i, 2 * PIECE * sizeof(float));
        if (z.port) pass_group(&z, z.used[i], y, first, pieces);
    }
    request_the_rest(&upcoming);
}

/* What becomes of the adjoint: less the data term, it goes through the port `sum`, and then `step`
 * times it is taken from the rows. Without a step it replaces them. */
typedef struct {
    Py_buffer *data_term;
    const Port *sum;
    float step;
} Descent;

/* Lists the planes that there are, which of a port may be only a few. */
static void find_used(Dft *z) {
    int32_t *used = lists(z), *unused = used + z->pitch, *is_taken = unused + z->pitch;
    memset(is_taken, 0, z->fft.length * sizeof(int32_t));
    for (idx p = 0; p < z->count; p++)
        if (!z->port || z->port->touches(z->port, (Where){p}, 1, (Span[MOST_SPANS]){{0}})) {
            used[z->used_count++] = p;
            is_taken[z->positions[z->count - 1 + p]] = is_taken[z->positions[z->count - 1 - p]] = 1;
        }
    for (idx j = 0; j < z->fft.length; j++)
        if (!is_taken[j]) unused[z->unused_count++] = j;
    z->used = used, z->unused = unused;
}

INLINE void load_plane(const Dft z, idx plane, idx y, idx first, const idx width, const int halves) {
    _Alignas(64) float pieces[2 * PIECE];
    const idx up = z.count - 1 + plane, down = z.count - 1 - plane;
    const idx high = z.positions[up], low = z.positions[down];
    const float after[] = {z.after[2 * up], z.after[2 * up + 1], z.after[2 * down], z.after[2 * down + 1]};
    const float *lines = z.port ? NULL : group_at(&z, plane, y, first);
    if (z.port) pass_group(&z, plane, y, first, pieces);
    EACH_PANEL (z, width) {
        cvec parts[2];
        UNROLLED for (int part = 0; part < 2; part++)
            if (halves) parts[part] = load_half_pair(IN_PIECES((const half *)lines, x) + part * 64, 0, width - x);
            else parts[part] = load_pair(z.port ? IN_PIECES(pieces, x) + part * 64 : lines + x + part * z.n, 0, width - x);
        const cvec lower = times_conjugate(sub_i(parts[0], parts[1]), after + 2);
        const cvec upper = times_conjugate(add_i(parts[0], parts[1]), after);
        panel[low] = lower;
        panel[high] = __builtin_expect(high == low, 0) ? add(lower, upper) : upper;
    }
}

INLINE void adjoint_group(const Dft *dft, idx y, idx first, Group next, const idx width, const Descent d) {
    const Dft z = *dft;
    Upcoming upcoming = {z.chunks};
    expect_slices(&upcoming, &z, z.rows.ahead, y, first);
    for (idx k = 0; k < z.nz && d.data_term; k++) expect(&upcoming, (float *)at(d.data_term, y, k) + first, GROUP);
    Span spans[MOST_SPANS];
    for (int i = d.sum ? d.sum->touches(d.sum, (Where){y, 0, first / PIECE}, 1, spans) : 0; i--;)
        for (idx k = 0; k < z.nz; k++) expect_span(&upcoming, spans[i].first + k * spans[i].row, spans[i].bytes);
    for (idx i = 0; i < z.used_count && next.y >= 0; i++)
        expect_group(&upcoming, &z, z.used[i], next.y, next.first);
    pace_group(&upcoming, &z, 1, z.used_count + z.nz);
    for (idx i = 0; i < z.used_count; i++) {
        request_during(&upcoming, LINE_TIME);
        if (z.used[i] >= z.first_half) load_plane(z, z.used[i], y, first, width, 1);
        else load_plane(z, z.used[i], y, first, width, 0);
    }
    transform_panels(dft, width, INVERSE, &upcoming);
    _Alignas(64) float piece[PIECE];
    char *line = (char *)((float *)at(z.rows.ahead, y, 0) + first);
    for (idx k = 0; k < z.nz; k++, line += z.rows.ahead->strides[1]) {
        request_during(&upcoming, LINE_TIME);
        const float *data = d.data_term ? (float *)at(d.data_term, y, k) + first : NULL;
        if (width < GROUP) memset(piece, 0, sizeof piece);
        if (z.gains) EACH_PANEL (z, width) panel[k] = times_conjugate(panel[k], z.before + 2 * k);
        if (data) EACH_PANEL (z, width) panel[k] = sub(panel[k], load_pair(data, x, width));
        EACH_PANEL (z, width) store_pair(piece, x, GROUP, panel[k]);
        if (d.sum) d.sum->pass(d.sum, (Where){y, k, first / PIECE}, piece);
        EACH_PANEL (z, width) {
            cvec value = load_pair(piece, x, GROUP);
            if (d.step) value = sub(load_pair((float *)line, x, width), scaled(value, d.step));
            store_pair((float *)line, x, width, value);
        }
    }
    request_the_rest(&upcoming);
}

static PyObject *py_dft_forward(PyObject *self, PyObject *args) {
    PyObject *description, *wanted;
    if (!PyArg_ParseTuple(args, "O!O", &PyTuple_Type, &description, &wanted)) return NULL;
    Arrays a = {0};
    Dft z = take_dft(&a, description, FORWARD);
    Py_buffer *list = take_indices(&a, wanted, ANY, z.count);
    if (a.failed || !list->len) return finish(&a);
    require(&a, !z.port || !z.port->takes_momentum || 2 * list->shape[0] <= z.pitch, "planes");
    if (a.failed) return finish(&a);
    z.used = list->buf, z.used_count = list->shape[0];
    z.streaming = z.planes && z.count * z.planes->strides[0] >= FAR && is_aligned(z.planes, MAX(PAIR, 16));
    PyThreadState *thread = PyEval_SaveThread();
    EACH_GROUP (&z)
        if (g.first + GROUP <= z.n) forward_group(&z, g.y, g.first, next, GROUP);
        else forward_group(&z, g.y, g.first, next, z.n - g.first);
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
    find_used(&z);
    EACH_GROUP (&z)
        if (g.first + GROUP <= z.n) adjoint_group(&z, g.y, g.first, next, GROUP, d);
        else adjoint_group(&z, g.y, g.first, next, z.n - g.first, d);
    PyEval_RestoreThread(thread);
    return finish(&a);
}
