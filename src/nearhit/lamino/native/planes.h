/* The 2-D transform between an n x n plane and a twice finer grid of frequencies, and its users:
 * convolution, the making of its kernel, and gridding.
 *
 * Padded with zeros to 2m, a transform is two of length m: the even and the odd frequencies. The
 * work array holds one panel of 2m frequencies in y for each strip of LANES columns. The x
 * transform takes a block of LANES such frequencies at a time, transposed into one more panel.
 *
 * A large work array doesn't stay in the caches. Its strips are then transformed in a few *near*
 * panels that do, so that it is written once and read once by each of the two transforms.
 * A rounded work array always goes through near panels.
 *
 * A plane may be a pair of ports. A piece is then the real and the imaginary parts of 64 columns.
 */
enum { STRIP_GROUP = 64 / LANES, PANEL_GAP = 3, ROWS_AHEAD = 8 };
enum { LARGE = 384 }; /* the least width of planes that are streamed past the caches */

typedef struct {
    Fft fft;
    const int32_t *order; /* the position of each frequency in a panel */
    const float *factors; /* of each sample: real for even frequencies, complex for odd */
    idx n, m, origin, strips, pitch;
    Py_buffer *plane;
    const Port *ports[2]; /* for FORWARD and for INVERSE, in place of the plane */
    cvec *work, *panel, *near; /* `near` is NULL for a small plane */
    Upcoming *upcoming;
    int rounded; /* the work array */
} Plane;

INLINE idx position(const Plane *p, idx sample) {
    return sample < p->origin ? sample - p->origin + p->m : sample - p->origin;
}

INLINE void put_sample(const Plane *p, cvec *panel, idx sample, cvec value) {
    panel += position(p, sample);
    panel[0] = scaled(value, p->factors[3 * sample]);
    panel[p->m] = times(value, p->factors + 3 * sample + 1);
}

INLINE cvec get_sample(const Plane *p, const cvec *panel, idx sample) {
    panel += position(p, sample);
    return add(scaled(panel[0], p->factors[3 * sample]),
               times_conjugate(panel[p->m], p->factors + 3 * sample + 1));
}

static void transform_panel(const Plane *p, Task task, cvec *panel) {
    task.upcoming = p->upcoming;
    for (idx half = 0; half < 2 * p->m; half += p->m) {
        if (task.mode != INVERSE)
            memset(panel + half + p->n - p->origin, 0, (p->m - p->n) * sizeof(cvec));
        transform(&p->fft, task, panel, half);
    }
}

INLINE cvec *strip_panel(const Plane *p, idx strip) {
    return p->near ? p->near + strip % STRIP_GROUP * p->pitch : p->work + strip * p->pitch;
}

/* The address of one position of a strip in the work array. */
INLINE float *far_place(const Plane *p, idx strip, idx position) {
    return (float *)p->work + (strip * p->pitch + position) * (p->rounded ? LANES : 2 * LANES);
}

static void transform_strip(const Plane *p, idx strip, Mode mode) {
    cvec *panel = strip_panel(p, strip), *far = p->work + strip * p->pitch;
    /* Meanwhile fetch the panel that is filled or transformed next. */
    idx next = MIN(strip + (mode == FORWARD ? STRIP_GROUP : 1), p->strips);
    p->upcoming->count = 0;
    if (!p->near || mode == INVERSE)
        expect(p->upcoming, far_place(p, next, 0), (p->rounded ? 2 : 4) * p->m * LANES);
    pace(p->upcoming, 2 * p->m * p->fft.levels);
    if (p->rounded) {
        float *codes = far_place(p, strip, 0);
        for (idx j = 0, size = mode == INVERSE ? 2 * p->m : 0; j < size; j++)
            panel[j] = unpacked(load(codes + j * LANES));
        transform_panel(p, (Task){mode}, panel);
        for (idx j = 0, size = mode == FORWARD ? 2 * p->m : 0; j < size; j++)
            stream(codes + j * LANES, packed(panel[j]));
        return;
    }
    for (idx j = 0; p->near && mode == INVERSE && j < 2 * p->m; j++) panel[j] = far[j];
    transform_panel(p, (Task){mode}, panel);
    for (idx j = 0; p->near && mode == FORWARD && j < 4 * p->m; j++)
        stream((float *)far + j * LANES, ((vec *)panel)[j]);
}

/* Moves one row of a group of strips between the plane and their panels. */
INLINE void move_row(const Plane *p, idx y, idx first, idx last, const Mode mode, int streaming) {
    float *re = at(p->plane, y, 0), *im = at(p->plane, y, 1);
    for (int part = 0; part < 2 && (mode == FORWARD || !streaming); part++)
        prefetch((float *)at(p->plane, MIN(y + ROWS_AHEAD, p->n - 1), part) + first * LANES,
                 STRIP_GROUP * LANES);
    for (idx s = first, x = s * LANES; s < last; s++, x += LANES)
        if (mode == FORWARD) {
            cvec value = {load_clipped(re, x, p->n), load_clipped(im, x, p->n)};
            put_sample(p, strip_panel(p, s), y, value);
        } else {
            cvec value = get_sample(p, strip_panel(p, s), y);
            if (streaming) stream(re + x, value.re), stream(im + x, value.im);
            else store_clipped(re, x, p->n, value.re), store_clipped(im, x, p->n, value.im);
        }
}

/* The same through a port, whose rows run the other way, as those of `Planes` do. */
INLINE void pass_row(const Plane *p, idx y, idx first, idx last, const Mode mode) {
    const Port *port = p->ports[mode];
    const float *chunks[MOST_CHUNKS];
    Where here = {0, p->n - 1 - y, first / STRIP_GROUP};
    Where ahead = {0, MAX(here.row - ROWS_AHEAD, 0), here.piece};
    for (int i = port->touches(port, ahead, 1, chunks); i--;) prefetch(chunks[i], 32);
    vec piece[2][STRIP_GROUP];
    if (mode == FORWARD) port->pass(port, here, (float *)piece);
    for (idx s = first, i = 0; i < STRIP_GROUP; s++, i++)
        if (mode == INVERSE) {
            cvec value = s < last ? get_sample(p, strip_panel(p, s), y) : (cvec){{0}, {0}};
            piece[0][i] = value.re, piece[1][i] = value.im;
        } else if (s < last) put_sample(p, strip_panel(p, s), y, (cvec){piece[0][i], piece[1][i]});
    if (mode == INVERSE) port->pass(port, here, (float *)piece);
}

static void along_y(const Plane *plane, const Mode mode) {
    const Plane copy = *plane, *p = &copy; /* which the stores below cannot alias */
    const int streaming = p->plane && p->near && is_aligned(p->plane, 16);
    for (idx first = 0; first < p->strips; first += STRIP_GROUP) {
        idx last = MIN(first + STRIP_GROUP, p->strips);
        for (idx s = first; s < last && mode == INVERSE; s++) transform_strip(p, s, INVERSE);
        for (idx y = 0; y < p->n; y++)
            if (p->plane) move_row(p, y, first, last, mode, streaming);
            else pass_row(p, y, first, last, mode);
        for (idx s = first; s < last && mode == FORWARD; s++) transform_strip(p, s, FORWARD);
    }
    finish_streams();
}

/* The y frequency in one lane of a block. Block -b holds the negatives of block b's. */
INLINE idx frequency(const Plane *p, idx block, int lane) {
    idx size = 2 * p->m, positive = (block < 0 ? -block : block) + lane * (size / LANES);
    return block < 0 ? size - positive : positive;
}

/* Moves a block between the work array and the panel: in for FORWARD, out for INVERSE. */
INLINE void move_block(const Plane *plane, idx block, const Mode mode, const int rounded) {
    const Plane copy = *plane, *p = &copy;
    idx rows[LANES];
    for (int lane = 0; lane < LANES; lane++) rows[lane] = p->order[frequency(p, block, lane)];
    for (idx s = 0; s < p->strips; s++) {
        cvec *strip = p->work + s * p->pitch;
        vec *codes = (vec *)p->work + s * p->pitch;
        idx count = MIN(LANES, p->n - s * LANES);
        vec re[LANES], im[LANES];
        if (mode == FORWARD) {
            UNROLLED for (int i = 0; i < LANES; i++)
                re[i] = rounded ? unpacked(codes[rows[i]]).re : strip[rows[i]].re;
            transpose(re);
            UNROLLED for (int i = 0; i < LANES; i++)
                im[i] = rounded ? unpacked(codes[rows[i]]).im : strip[rows[i]].im;
            transpose(im);
            for (int i = 0; i < count; i++)
                put_sample(p, p->panel, s * LANES + i, (cvec){re[i], im[i]});
        } else {
            for (int i = 0; i < LANES; i++) {
                cvec value = i < count ? get_sample(p, p->panel, s * LANES + i) : (cvec){{0}, {0}};
                re[i] = value.re, im[i] = value.im;
            }
            transpose(re);
            UNROLLED for (int i = 0; i < LANES && !rounded; i++) strip[rows[i]].re = re[i];
            transpose(im);
            UNROLLED for (int i = 0; i < LANES; i++)
                if (rounded) codes[rows[i]] = packed((cvec){re[i], im[i]});
                else strip[rows[i]].im = im[i];
        }
    }
}

static void expect_block(const Plane *p, idx block) {
    idx rows[LANES], count = 0;
    for (int lane = 0; lane < LANES; lane++) {
        rows[count] = p->order[frequency(p, block, lane)];
        count += !p->rounded || rows[count] % 2 == 0; /* a chunk holds two rounded neighbours */
    }
    for (idx s = 0; s < p->strips; s++)
        for (idx i = 0; i < count; i++) p->upcoming->chunks[s * count + i] = far_place(p, s, rows[i]);
    p->upcoming->count = p->strips * count;
}

static void load_block(const Plane *p, idx block) {
    p->rounded ? move_block(p, block, FORWARD, 1) : move_block(p, block, FORWARD, 0);
}

static void store_block(const Plane *p, idx block) {
    p->rounded ? move_block(p, block, INVERSE, 1) : move_block(p, block, INVERSE, 0);
}

/* Reads (radices, roots, order, factors, origin), the plane and the work array. */
static Plane take_plane(Arrays *a, PyObject *tables, PyObject *plane, PyObject *work, int rough) {
    PyObject *radices, *roots, *order, *factors;
    Plane p = {0};
    if (!PyArg_ParseTuple(tables, "OOOOn", &radices, &roots, &order, &factors, &p.origin)) {
        a->failed = 1;
        return p;
    }
    p.fft = take_fft(a, radices, roots);
    p.m = p.fft.length, p.pitch = 2 * p.m + PANEL_GAP;
    p.order = take_indices(a, order, 2 * p.m, 2 * p.m)->buf;
    Py_buffer *view = TAKE(a, factors, READ, "f", 2, ANY, 3);
    p.factors = view->buf, p.n = view->shape[0], p.strips = (p.n + LANES - 1) / LANES;
    require(a, p.n <= p.m && 0 <= p.origin && p.origin <= p.n, "tables");
    p.rounded = rough && LANES >= 8;
    for (int i = 0; i < 2 && PyTuple_Check(plane) && PyTuple_Size(plane) == 2; i++)
        p.ports[i] = take_port(a, PyTuple_GetItem(plane, i), 1, p.n, (2 * p.n + PIECE - 1) / PIECE);
    if (!p.ports[0] || !p.ports[1]) p.plane = TAKE(a, plane, WRITE, "f", 1, p.n, 2, p.n);
    p.work = take_work(a, work, (p.strips + 1 + STRIP_GROUP) * p.pitch * 2 * LANES + 32 * p.pitch);
    if (a->failed) return p;
    p.panel = p.work + p.strips * p.pitch;
    p.near = p.n >= LARGE || p.rounded ? p.panel + p.pitch : NULL;
    p.upcoming = (Upcoming *)(p.panel + (1 + STRIP_GROUP) * p.pitch);
    *p.upcoming = (Upcoming){(const float **)(p.upcoming + 1)};
    return p;
}

/* A kernel is [block, column, lane]. An even one holds only the first half of the blocks. */
static PyObject *with_kernel(PyObject *args, int making) {
    PyObject *tables, *plane, *work, *kernel, *columns, *opposite;
    int rough = 0;
    if (!PyArg_ParseTuple(args, "O!OOOOO|p", &PyTuple_Type, &tables, &plane, &work, &kernel, &columns,
                          &opposite, &rough))
        return NULL;
    Arrays a = {0};
    Plane p = take_plane(&a, tables, plane, work, rough);
    Py_buffer *gains = TAKE(&a, kernel, making ? WRITE : READ, "f", 2, ANY, ANY, LANES);
    const int32_t *column = take_indices(&a, columns, 2 * p.m, gains->shape[1])->buf;
    const int32_t *negated = take_indices(&a, opposite, 2 * p.m, gains->shape[1])->buf;
    require(&a, gains->shape[1] <= 2 * p.m, "kernel");
    idx blocks = 2 * p.m / LANES, stored = gains->shape[0];
    require(&a, stored == blocks || stored == blocks / 2 + 1, "kernel");
    if (a.failed) return finish(&a);

    PyThreadState *thread = PyEval_SaveThread();
    along_y(&p, FORWARD);
    for (idx b = 0; b < stored; b++) {
        float *block = at(gains, b, 0);
        if (making) {
            load_block(&p, b);
            transform_panel(&p, (Task){FORWARD}, p.panel);
            for (idx j = 0; j < 2 * p.m; j++) {
                float *gain = block + (idx)column[j] * LANES;
                store(gain, load(gain) + p.panel[j].re);
            }
            continue;
        }
        for (int mirrored = b && blocks - b >= stored, sign = 1; sign >= -mirrored; sign -= 2) {
            load_block(&p, sign * b);
            expect_block(&p, sign > 0 && mirrored ? -b : MIN(b + 1, stored - 1));
            if (sign < 0 || !mirrored)
                expect(p.upcoming, at(gains, MIN(b + 1, stored - 1), 0), gains->shape[1] * LANES);
            pace(p.upcoming, 2 * p.m * (2 * p.fft.levels - 1));
            transform_panel(&p, (Task){FILTER_LANES, NULL, block, sign > 0 ? column : negated},
                            p.panel);
            store_block(&p, sign * b);
        }
    }
    if (!making) along_y(&p, INVERSE);
    PyEval_RestoreThread(thread);
    return finish(&a);
}

static PyObject *py_convolve(PyObject *self, PyObject *args) { return with_kernel(args, 0); }
static PyObject *py_add_to_kernel(PyObject *self, PyObject *args) { return with_kernel(args, 1); }
