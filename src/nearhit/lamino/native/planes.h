/* The 2-D transform between an n x n plane and a twice finer grid of frequencies, and its users:
 * convolution, the making of its kernel, and gridding.
 *
 * The y transform takes a *strip* of LANES columns at a time, and the x transform a *block* of LANES
 * frequencies in y. Both work in one panel, which stays in the cache. Between them lies the work
 * array, with a *tile* for each strip and block. Each of a tile's vectors is one column.
 *
 * A plane may be a pair of ports. A piece is then the real and the imaginary parts of 64 columns.
 */
enum { STRIP_GROUP = 64 / LANES, PANEL_GAP = 3, ROWS_AHEAD = 8 };
enum { LARGE = 384 }; /* the least width of planes that are streamed past the caches */

typedef struct {
    Fft fft;
    const int32_t *order; /* the position of each frequency in a panel */
    const float *scales;  /* of the samples along each axis, or NULL */
    idx n, m, start;      /* the n samples lie from `start` on, among m */
    idx strips, blocks, pitch;
    Py_buffer *plane;
    const Port *ports[2]; /* for FORWARD and for INVERSE, in place of the plane */
    vec *work;
    cvec *panel, *samples; /* the latter of a group of strips */
    int32_t *positions;    /* in the panel, of each lane of each block */
    Upcoming *upcoming;
    int rounded; /* the work array */
} Plane;

INLINE idx tile_vectors(const int rounded) { return rounded ? LANES + 1 : 2 * LANES; }

INLINE vec *tile_at(const Plane *p, idx strip, idx block) {
    return p->work + strip * p->pitch + block * tile_vectors(p->rounded);
}

INLINE cvec *strip_samples(const Plane *p, size_t strip) {
    return p->samples + strip % STRIP_GROUP * (p->m + PANEL_GAP);
}

/* Lane i of block b has the y frequency b + i blocks. But from block `mirrored` on, the lanes have
 * the negatives of those of block `blocks - b`. */
static void arrange_blocks(const Plane *p, idx mirrored) {
    for (idx b = 0; b < p->blocks; b++)
        for (idx i = 0; i < LANES; i++)
            p->positions[b * LANES + i] = p->order[b + (b < mirrored ? i : LANES - 1 - i) * p->blocks];
}

static void transform_panel(const Plane *p, Task task, cvec *samples) {
    task.upcoming = p->upcoming;
    pace(p->upcoming, 2 * count_butterflies(&p->fft, task.mode));
    if (task.mode != INVERSE) {
        memset(samples, 0, p->start * sizeof(cvec));
        memset(samples + p->start + p->n, 0, (p->m - p->start - p->n) * sizeof(cvec));
    }
    transform_padded(&p->fft, task, samples, p->panel);
    p->upcoming->count = 0;
}

/* From the panel to the first `blocks` tiles of a strip. */
INLINE void store_strip(const Plane p, idx strip, idx blocks, const int rounded, const int streaming) {
    vec *tile = tile_at(&p, strip, 0);
    for (const int32_t *at = p.positions; blocks--; at += LANES, tile += tile_vectors(rounded)) {
        cvec values[LANES];
        UNROLLED for (int part = 0; part < 2; part++) {
            vec rows[LANES];
            UNROLLED for (int i = 0; i < LANES; i++) rows[i] = part ? p.panel[at[i]].im : p.panel[at[i]].re;
            transpose(rows);
            UNROLLED for (int i = 0; i < LANES; i++)
                if (rounded) *(part ? &values[i].im : &values[i].re) = rows[i];
                else put(tile + part * LANES + i, rows[i], streaming);
        }
        if (rounded) pack_tile(values, tile, streaming);
    }
}

INLINE void load_strip(const Plane p, idx strip, const int rounded) {
    const vec *tile = tile_at(&p, strip, 0);
    for (const int32_t *at = p.positions; at < p.positions + 2 * p.m; at += LANES, tile += tile_vectors(rounded))
        UNROLLED for (int part = 0; part < 2 - rounded; part++) {
            vec rows[LANES];
            UNROLLED for (int i = 0; i < LANES; i++) rows[i] = tile[rounded + part * LANES + i];
            transpose(rows);
            UNROLLED for (int i = 0; i < LANES; i++)
                if (rounded) p.panel[at[i]] = scaled(unpacked(rows[i]), ((const float *)tile)[i]);
                else *(part ? &p.panel[at[i]].im : &p.panel[at[i]].re) = rows[i];
        }
}

NOT_INLINED void strip_forward(const Plane *p, idx strip, idx blocks) {
    transform_panel(p, (Task){FORWARD}, strip_samples(p, strip));
    if (p->rounded) store_strip(*p, strip, blocks, 1, 1);
    else if (p->n >= LARGE) store_strip(*p, strip, blocks, 0, 1);
    else store_strip(*p, strip, blocks, 0, 0);
}

NOT_INLINED void strip_inverse(const Plane *p, idx strip) {
    p->rounded ? load_strip(*p, strip, 1) : load_strip(*p, strip, 0);
    if (strip + 1 < p->strips) expect(p->upcoming, (float *)tile_at(p, strip + 1, 0), p->pitch * LANES);
    transform_panel(p, (Task){INVERSE}, strip_samples(p, strip));
}

/* Moves one row of a group of strips between a piece and their samples. */
INLINE void move_piece(const Plane *p, idx y, idx first, vec piece[2][STRIP_GROUP], const Mode mode) {
    UNROLLED for (int i = 0; i < STRIP_GROUP; i++) {
        cvec *sample = strip_samples(p, i) + p->start + y;
        cvec value = mode == FORWARD ? (cvec){piece[0][i], piece[1][i]} : *sample;
        if (p->scales) {
            vec scale = p->scales[y] * load(p->scales + (first + i) * LANES);
            value = (cvec){value.re * scale, value.im * scale};
        }
        if (mode == FORWARD) *sample = value;
        else piece[0][i] = value.re, piece[1][i] = value.im;
    }
}

/* The same between the plane and the samples. */
INLINE void move_row(const Plane *p, idx y, idx first, const Mode mode, int streaming) {
    vec piece[2][STRIP_GROUP];
    const idx left = p->n - first * LANES;
    if (mode == INVERSE) move_piece(p, y, first, piece, INVERSE);
    UNROLLED for (int part = 0; part < 2; part++) {
        float *line = (float *)at(p->plane, y, part) + first * LANES;
        if (mode == FORWARD || !streaming) prefetch((float *)((char *)line + ROWS_AHEAD * p->plane->strides[0]), 64);
        UNROLLED for (int i = 0; i < STRIP_GROUP; i++)
            if (mode == FORWARD) piece[part][i] = load_clipped(line, i * LANES, left);
            else if (streaming && i * LANES < left) stream(line + i * LANES, piece[part][i]);
            else store_clipped(line, i * LANES, left, piece[part][i]);
    }
    if (mode == FORWARD) move_piece(p, y, first, piece, FORWARD);
}

/* The same through a port, whose rows run the other way, as those of `Planes` do. */
INLINE void pass_row(const Plane *p, idx y, idx first, const Mode mode) {
    const Port *port = p->ports[mode];
    const float *chunks[MOST_CHUNKS];
    Where here = {0, p->n - 1 - y, first / STRIP_GROUP};
    Where ahead = {0, MAX(here.row - ROWS_AHEAD, 0), here.piece};
    for (int i = port->touches(port, ahead, 1, chunks); i--;) prefetch(chunks[i], 32);
    vec piece[2][STRIP_GROUP];
    if (mode == FORWARD) port->pass(port, here, (float *)piece);
    move_piece(p, y, first, piece, mode);
    if (mode == INVERSE) port->pass(port, here, (float *)piece);
}

/* Between the plane and the work array. FORWARD makes only the first `blocks`. */
INLINE void along_y(const Plane *plane, const Mode mode, idx blocks) {
    const Plane copy = *plane, *p = &copy; /* which the stores below cannot alias */
    const int streaming = p->plane && p->n >= LARGE && is_aligned(p->plane, 16);
    for (idx first = 0; first < p->strips; first += STRIP_GROUP) {
        for (idx s = first; s < first + STRIP_GROUP && mode == INVERSE; s++)
            if (s < p->strips) strip_inverse(plane, s);
            else memset(strip_samples(p, s), 0, p->m * sizeof(cvec));
        for (idx y = 0; y < p->n; y++)
            if (p->plane) move_row(p, y, first, mode, streaming);
            else pass_row(p, y, first, mode);
        for (idx s = first; s < MIN(first + STRIP_GROUP, p->strips) && mode == FORWARD; s++)
            strip_forward(plane, s, blocks);
    }
    finish_streams();
}

NOT_INLINED void forward_along_y(const Plane *p, idx blocks) { along_y(p, FORWARD, blocks); }
NOT_INLINED void inverse_along_y(const Plane *p) { along_y(p, INVERSE, p->blocks); }

/* From a block's tiles to the samples in the panel. */
NOT_INLINED void load_block(const Plane *plane, idx block) {
    const Plane p = *plane;
    const vec *tile = tile_at(&p, 0, block);
    for (cvec *to = p.panel + p.start, *end = to + p.n; to < end; to += LANES, tile += p.pitch) {
        const vec unit = tile[0];
        if (p.rounded) UNROLLED for (int i = 0; i < LANES; i++) {
            cvec counts = unpacked(tile[1 + i]);
            to[i] = (cvec){counts.re * unit, counts.im * unit};
        }
        else UNROLLED for (int i = 0; i < LANES; i++) to[i] = (cvec){tile[i], tile[LANES + i]};
    }
}

NOT_INLINED void store_block(const Plane *plane, idx block, int streaming) {
    const Plane p = *plane;
    vec *tile = tile_at(&p, 0, block);
    memset(p.panel + p.start + p.n, 0, (p.strips * LANES - p.n) * sizeof(cvec));
    for (cvec *from = p.panel + p.start, *end = from + p.n; from < end; from += LANES, tile += p.pitch) {
        if (p.rounded) pack_tile(from, tile, 0);
        else UNROLLED for (int i = 0; i < LANES; i++) put(tile + i, from[i].re, streaming), put(tile + LANES + i, from[i].im, streaming);
    }
}

static void expect_block(const Plane *p, idx block) {
    Upcoming u = *p->upcoming;
    for (idx s = 0; s < p->strips && block < p->blocks; s++)
        expect(&u, (float *)tile_at(p, s, block), tile_vectors(p->rounded) * LANES);
    p->upcoming->count = u.count;
}

/* Reads (radices, twiddles, order, scales or None, n, start), the plane and the work array. */
static Plane take_plane(Arrays *a, PyObject *tables, PyObject *plane, PyObject *work, int rough) {
    PyObject *radices, *twiddles, *order, *scales;
    Plane p = {.rounded = rough};
    a->failed = !PyArg_ParseTuple(tables, "OOOOnn", &radices, &twiddles, &order, &scales, &p.n, &p.start);
    if (a->failed) return p;
    p.fft = take_fft(a, radices, twiddles);
    p.m = p.fft.length, p.strips = (p.n + LANES - 1) / LANES, p.blocks = 2 * p.m / LANES;
    /* An odd number of cache lines, so that a block's tiles fall in different sets. */
    p.pitch = (p.blocks * tile_vectors(rough) * LANES / 16 | 1) * 16 / LANES;
    p.order = take_indices(a, order, 2 * p.m, 2 * p.m)->buf;
    if (scales != Py_None) p.scales = TAKE(a, scales, READ, "f", 1, (p.n + 63) / 64 * 64)->buf;
    require(a, p.n > 0 && p.start >= 0 && p.start + p.n <= p.m, "tables");
    for (int i = 0; i < 2 && PyTuple_Check(plane) && PyTuple_Size(plane) == 2; i++)
        p.ports[i] = take_port(a, PyTuple_GetItem(plane, i), 1, p.n, (2 * p.n + PIECE - 1) / PIECE);
    if (!p.ports[0] || !p.ports[1]) p.plane = TAKE(a, plane, WRITE, "f", 1, p.n, 2, p.n);
    /* After the samples: a kernel's widened block, the positions and the upcoming chunks. */
    const idx near = 2 * p.m + STRIP_GROUP * (p.m + PANEL_GAP) + p.m;
    p.work = take_work(a, work, (p.strips * p.pitch + 2 * near) * LANES + 8 * p.m + 128);
    if (a->failed) return p;
    p.panel = (cvec *)(p.work + p.strips * p.pitch), p.samples = p.panel + 2 * p.m;
    p.positions = (int32_t *)(p.panel + near), p.upcoming = (Upcoming *)(p.positions + 2 * p.m);
    *p.upcoming = (Upcoming){(const float **)(p.upcoming + 1)};
    return p;
}

/* A narrow kernel holds the gains' signed square roots. A block's last column begins with their unit. */
static const float *widen_gains(const Plane *p, const int16_t *roots, idx columns) {
    vec *gains = (vec *)p->positions - 2 * p->m;
    float unit;
    memcpy(&unit, roots + columns * LANES, sizeof unit);
    for (idx j = 0; j < columns; j++) {
        vec root = widened(((const shorts *)roots)[j]);
        gains[j] = root * (vec)((ivec)root & INT32_MAX) * unit;
    }
    return (float *)gains;
}

static void filter_block(const Plane *p, idx block, const float *gains, const int32_t *columns) {
    load_block(p, block);
    transform_panel(p, (Task){FILTER_LANES, NULL, gains, columns}, p->panel);
    store_block(p, block, 0);
}

/* A kernel is [block, column, lane]. An even one holds only the first half of the blocks. */
static PyObject *with_kernel(PyObject *args, int making) {
    PyObject *tables, *plane, *work, *kernel, *columns, *opposite;
    int rough = 0, narrow = 0;
    if (!PyArg_ParseTuple(args, making ? "O!OOOOO" : "O!OOOOOpp", &PyTuple_Type, &tables, &plane, &work,
                          &kernel, &columns, &opposite, &rough, &narrow))
        return NULL;
    Arrays a = {0};
    Plane p = take_plane(&a, tables, plane, work, rough);
    Py_buffer *gains = TAKE(&a, kernel, making ? WRITE : READ, narrow ? "h" : "f", 2, ANY, ANY, LANES);
    const idx stored = gains->shape[0], width = gains->shape[1] - narrow;
    const int32_t *column = take_indices(&a, columns, 2 * p.m, width)->buf;
    const int32_t *negated = take_indices(&a, opposite, 2 * p.m, width)->buf;
    require(&a, width <= 2 * p.m && (stored == p.blocks || stored == p.blocks / 2 + 1), "kernel");
    if (a.failed) return finish(&a);

    PyThreadState *thread = PyEval_SaveThread();
    arrange_blocks(&p, stored);
    forward_along_y(&p, making ? stored : p.blocks);
    for (idx b = 0; b < stored && making; b++) {
        load_block(&p, b);
        expect_block(&p, b + 1);
        expect(p.upcoming, at(gains, b, 0), width * LANES);
        transform_panel(&p, (Task){FORWARD}, p.panel);
        float *block = at(gains, b, 0);
        for (idx j = 0; j < 2 * p.m; j++) {
            float *gain = block + (idx)column[j] * LANES;
            store(gain, load(gain) + p.panel[j].re);
        }
    }
    for (idx b = 0; b < stored && !making; b++) {
        const float *block = narrow ? widen_gains(&p, at(gains, b, 0), width) : at(gains, b, 0);
        if (b && p.blocks - b >= stored) {
            expect_block(&p, b);
            filter_block(&p, p.blocks - b, block, negated);
        }
        if (b + 1 < stored) {
            expect_block(&p, p.blocks - b - 1 >= stored ? p.blocks - b - 1 : b + 1);
            expect(p.upcoming, at(gains, b + 1, 0), width * LANES >> narrow);
        }
        filter_block(&p, b, block, column);
    }
    if (!making) inverse_along_y(&p);
    PyEval_RestoreThread(thread);
    return finish(&a);
}

static PyObject *py_convolve(PyObject *self, PyObject *args) { return with_kernel(args, 0); }
static PyObject *py_add_to_kernel(PyObject *self, PyObject *args) { return with_kernel(args, 1); }
