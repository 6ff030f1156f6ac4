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
enum { TILE_VECTORS = 2 * LANES };
enum { BLOCK_GROUP = 8 }; /* in one task */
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
} Plane;

INLINE vec *tile_at(const Plane *p, idx strip, idx block) {
    return p->work + strip * p->pitch + block * TILE_VECTORS;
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
INLINE void store_strip(const Plane p, idx strip, idx blocks, const int streaming) {
    vec *tile = tile_at(&p, strip, 0);
    for (const int32_t *at = p.positions; blocks--; at += LANES, tile += TILE_VECTORS) {
        UNROLLED for (int part = 0; part < 2; part++) {
            vec rows[LANES];
            UNROLLED for (int i = 0; i < LANES; i++) rows[i] = part ? p.panel[at[i]].im : p.panel[at[i]].re;
            transpose(rows);
            UNROLLED for (int i = 0; i < LANES; i++) put(tile + part * LANES + i, rows[i], streaming);
        }
    }
}

INLINE void load_strip(const Plane p, idx strip) {
    const vec *tile = tile_at(&p, strip, 0);
    for (const int32_t *at = p.positions; at < p.positions + 2 * p.m; at += LANES, tile += TILE_VECTORS)
        UNROLLED for (int part = 0; part < 2; part++) {
            vec rows[LANES];
            UNROLLED for (int i = 0; i < LANES; i++) rows[i] = tile[part * LANES + i];
            transpose(rows);
            UNROLLED for (int i = 0; i < LANES; i++) *(part ? &p.panel[at[i]].im : &p.panel[at[i]].re) = rows[i];
        }
}

NOT_INLINED void strip_forward(const Plane *p, idx strip, idx blocks) {
    transform_panel(p, (Task){FORWARD}, strip_samples(p, strip));
    if (p->n >= LARGE) store_strip(*p, strip, blocks, 1);
    else store_strip(*p, strip, blocks, 0);
}

NOT_INLINED void strip_inverse(const Plane *p, idx strip) {
    load_strip(*p, strip);
    if (strip + 1 < p->strips) expect(p->upcoming, (float *)tile_at(p, strip + 1, 0), p->pitch * LANES);
    transform_panel(p, (Task){INVERSE}, strip_samples(p, strip));
}

/* Moves one row of a group of strips between a piece and their samples. */
INLINE void move_piece(const Plane *p, idx y, idx first, vec piece[2][STRIP_GROUP], const Mode mode) {
    cvec *sample = p->samples + p->start + y;
    UNROLLED for (int i = 0; i < STRIP_GROUP && mode == INVERSE; i++, STEP(sample, p->m + PANEL_GAP))
        piece[0][i] = sample->re, piece[1][i] = sample->im;
    if (p->scales) UNROLLED for (int i = 0; i < STRIP_GROUP; i++) {
        vec scale = p->scales[y] * load(p->scales + (first + i) * LANES);
        piece[0][i] *= scale, piece[1][i] *= scale;
    }
    UNROLLED for (int i = 0; i < STRIP_GROUP && mode == FORWARD; i++, STEP(sample, p->m + PANEL_GAP))
        *sample = (cvec){piece[0][i], piece[1][i]};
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

/* The same for every row through a port, whose rows run the other way, as those of `Planes` do. */
INLINE void pass_rows(const Plane *p, idx first, const Mode mode) {
    const Port *port = p->ports[mode];
    Span spans[2] = {{0}};
    port->touches(port, (Where){0, 0, first / STRIP_GROUP}, 1, spans);
    for (Where here = {0, p->n - 1, first / STRIP_GROUP}; here.row >= 0; here.row--) {
        UNROLLED for (int i = 0; i < 2; i++) {
            const uintptr_t ahead = (uintptr_t)spans[i].first + (here.row - ROWS_AHEAD) * spans[i].row;
            for (uintptr_t at = ahead & -64; at < ahead + spans[i].bytes; at += 64) prefetch((float *)at, 1);
        }
        vec piece[2][STRIP_GROUP];
        if (mode == FORWARD) port->pass(port, here, (float *)piece);
        move_piece(p, p->n - 1 - here.row, first, piece, mode);
        if (mode == INVERSE) port->pass(port, here, (float *)piece);
    }
}

/* Between the plane and the work array, for the group of strips from `first` on. FORWARD makes only the first `blocks`. */
INLINE void along_y(const Plane *plane, const Mode mode, idx first, idx blocks) {
    const Plane copy = *plane, *p = &copy; /* which the stores below cannot alias */
    const int streaming = p->plane && p->n >= LARGE && is_aligned(p->plane, 16);
    for (idx s = first; s < first + STRIP_GROUP && mode == INVERSE; s++)
        if (s < p->strips) strip_inverse(plane, s);
        else memset(strip_samples(p, s), 0, p->m * sizeof(cvec));
    for (idx y = 0; y < p->n && p->plane; y++) move_row(p, y, first, mode, streaming);
    if (!p->plane) pass_rows(p, first, mode);
    for (idx s = first; s < MIN(first + STRIP_GROUP, p->strips) && mode == FORWARD; s++)
        strip_forward(plane, s, blocks);
    finish_streams();
}

NOT_INLINED void group_forward(const Plane *p, idx first, idx blocks) { along_y(p, FORWARD, first, blocks); }
NOT_INLINED void group_inverse(const Plane *p, idx first) { along_y(p, INVERSE, first, p->blocks); }

static void forward_along_y(const Plane *p, idx blocks) {
    for (idx first = 0; first < p->strips; first += STRIP_GROUP) group_forward(p, first, blocks);
}

static void inverse_along_y(const Plane *p) {
    for (idx first = 0; first < p->strips; first += STRIP_GROUP) group_inverse(p, first);
}

INLINE void load_tile(const vec *tile, cvec *to) {
    UNROLLED for (int i = 0; i < LANES; i++) to[i] = (cvec){tile[i], tile[LANES + i]};
}

INLINE void store_tile(const cvec *from, vec *tile, int streaming) {
    UNROLLED for (int i = 0; i < LANES; i++) put(tile + i, from[i].re, streaming), put(tile + LANES + i, from[i].im, streaming);
}

/* From a block's tiles to the samples in the panel. */
NOT_INLINED void load_block(const Plane *plane, idx block) {
    const Plane p = *plane;
    for (idx s = 0; s < p.strips; s++) load_tile(tile_at(&p, s, block), p.panel + p.start + s * LANES);
}

NOT_INLINED void store_block(const Plane *plane, idx block, int streaming) {
    const Plane p = *plane;
    memset(p.panel + p.start + p.n, 0, (p.strips * LANES - p.n) * sizeof(cvec));
    for (idx s = 0; s < p.strips; s++) store_tile(p.panel + p.start + s * LANES, tile_at(&p, s, block), streaming);
}

/* The first pass between a block's tiles and the panel, a tile of each part at a time, so that the
 * samples stay in the nearest cache. Its span must be whole tiles. */
NOT_INLINED void pass_block(const Plane *plane, idx block, int inverse) {
    const Plane p = *plane;
    const idx span = first_span(&p.fft);
    cvec samples[12 * LANES];
    const Pass pass = {p.panel, span, LANES, NULL, p.upcoming, samples, LANES};
    for (idx first = 0; first < span; first += LANES) {
        if (inverse) padded_pass(&p.fft, pass, first, 1);
        cvec *part = samples;
        for (idx x = first; x < p.m; x += span, part += LANES) {
            vec *tile = tile_at(&p, (size_t)x / LANES, block);
            if (!inverse && x < p.n) load_tile(tile, part);
            for (idx i = MAX(p.n - x, 0); i < LANES; i++) part[i] = (cvec){{0}, {0}};
            if (inverse && x < p.n) store_tile(part, tile, 0);
        }
        if (!inverse) padded_pass(&p.fft, pass, first, 0);
    }
}

static void expect_block(const Plane *p, idx block) {
    Upcoming u = *p->upcoming;
    for (idx s = 0; s < p->strips && block < p->blocks; s++)
        expect(&u, (float *)tile_at(p, s, block), TILE_VECTORS * LANES);
    p->upcoming->count = u.count;
}

/* Reads (radices, twiddles, order, scales or None, n, start), the plane and the work array. */
static Plane take_plane(Arrays *a, PyObject *tables, PyObject *plane, PyObject *work) {
    PyObject *radices, *twiddles, *order, *scales;
    Plane p = {0};
    a->failed = !PyArg_ParseTuple(tables, "OOOOnn", &radices, &twiddles, &order, &scales, &p.n, &p.start);
    if (a->failed) return p;
    p.fft = take_fft(a, radices, twiddles);
    p.m = p.fft.length, p.strips = (p.n + LANES - 1) / LANES, p.blocks = 2 * p.m / LANES;
    /* An odd number of cache lines, so that a block's tiles fall in different sets. */
    p.pitch = (p.blocks * TILE_VECTORS * LANES / 16 | 1) * 16 / LANES;
    p.order = take_indices(a, order, 2 * p.m, 2 * p.m)->buf;
    if (scales != Py_None) p.scales = TAKE(a, scales, READ, "f", 1, (p.n + 63) / 64 * 64)->buf;
    require(a, p.n > 0 && p.start >= 0 && p.start + p.n <= p.m, "tables");
    for (int i = 0; i < 2 && PyTuple_Check(plane) && PyTuple_Size(plane) == 2; i++)
        p.ports[i] = take_port(a, PyTuple_GetItem(plane, i), 1, p.n, (2 * p.n + PIECE - 1) / PIECE);
    if (!p.ports[0] || !p.ports[1]) p.plane = TAKE(a, plane, WRITE, "f", 1, p.n, 2, p.n);
    /* After the samples: the positions and the upcoming chunks. */
    const idx near = 2 * p.m + STRIP_GROUP * (p.m + PANEL_GAP);
    p.work = take_work(a, work, (p.strips * p.pitch + 2 * near) * LANES + 8 * p.m + 128);
    if (a->failed) return p;
    p.panel = (cvec *)(p.work + p.strips * p.pitch), p.samples = p.panel + 2 * p.m;
    p.positions = (int32_t *)(p.panel + near), p.upcoming = (Upcoming *)(p.positions + 2 * p.m);
    *p.upcoming = (Upcoming){(const float **)(p.upcoming + 1)};
    return p;
}

static void filter_block(const Plane *p, idx block, const float *gains, const int32_t *columns) {
    const Task task = {FILTER_LANES, p->upcoming, gains, columns};
    if (first_span(&p->fft) % LANES) {
        load_block(p, block);
        transform_panel(p, task, p->panel);
        return store_block(p, block, 0);
    }
    pace(p->upcoming, 2 * count_butterflies(&p->fft, task.mode));
    pass_block(p, block, 0);
    for (idx start = 0; start < 2 * p->m; start += p->m) after_first_pass(&p->fft, &task, p->panel, start, p->m);
    pass_block(p, block, 1);
    p->upcoming->count = 0;
}

/* A kernel is [block, column, lane]. An even one holds only the first half of the blocks. */
typedef struct {
    Py_buffer *gains;
    const int32_t *columns, *negated; /* of each position's gain, and of its negative's */
    idx stored, width;
} Kernel;

static Kernel take_kernel(Arrays *a, const Plane *p, PyObject *kernel, PyObject *columns[2], int access) {
    Kernel k = {TAKE(a, kernel, access, "f", 2, ANY, ANY, LANES)};
    k.stored = k.gains->shape[0], k.width = k.gains->shape[1];
    k.columns = take_indices(a, columns[0], 2 * p->m, k.width)->buf;
    k.negated = take_indices(a, columns[1], 2 * p->m, k.width)->buf;
    require(a, k.width <= 2 * p->m && (k.stored == p->blocks || k.stored == p->blocks / 2 + 1), "kernel");
    return k;
}

/* Both blocks that have the gains of this one. */
static void filter_pair(const Plane *p, const Kernel *k, idx b) {
    const float *gains = at(k->gains, b, 0);
    if (b && p->blocks - b >= k->stored) {
        expect_block(p, b);
        filter_block(p, p->blocks - b, gains, k->negated);
    }
    if (b + 1 < k->stored) {
        expect_block(p, p->blocks - b - 1 >= k->stored ? p->blocks - b - 1 : b + 1);
        expect(p->upcoming, at(k->gains, b + 1, 0), k->width * LANES);
    }
    filter_block(p, b, gains, k->columns);
}

/* A convolution has three rounds of tasks: along y, along x, and back. Any thread may join at any time. */
enum { DRAWN, DONE, COUNTERS };

static void take_tasks(const Plane *p, const Kernel *k, int64_t counters[COUNTERS]) {
    const idx groups = (p->strips + STRIP_GROUP - 1) / STRIP_GROUP;
    const idx back = groups + (k->stored + BLOCK_GROUP - 1) / BLOCK_GROUP;
    for (size_t task; (task = __atomic_fetch_add(counters + DRAWN, 1, __ATOMIC_RELAXED)) < (size_t)(back + groups);) {
        const idx earlier = (idx)task < groups ? 0 : (idx)task < back ? groups : back, i = task - earlier;
        while (__atomic_load_n(counters + DONE, __ATOMIC_ACQUIRE) < earlier) nap();
        if (!earlier) group_forward(p, i * STRIP_GROUP, p->blocks);
        else if (earlier == back) group_inverse(p, i * STRIP_GROUP);
        else for (idx b = i * BLOCK_GROUP; b < MIN((i + 1) * BLOCK_GROUP, k->stored); b++) filter_pair(p, k, b);
        __atomic_fetch_add(counters + DONE, 1, __ATOMIC_RELEASE);
    }
}

/* The threads that share a plane give the same `tiles`, which is the `work` of one, and the same `counters`. */
static PyObject *py_convolve(PyObject *self, PyObject *args) {
    PyObject *tables, *plane, *work, *kernel, *columns[2], *tiles, *counters;
    if (!PyArg_ParseTuple(args, "O!OOO(OO)(OO)", &PyTuple_Type, &tables, &plane, &work, &kernel, columns,
                          columns + 1, &tiles, &counters))
        return NULL;
    Arrays a = {0};
    Plane p = take_plane(&a, tables, plane, work);
    const Kernel k = take_kernel(&a, &p, kernel, columns, READ);
    p.work = take_work(&a, tiles, p.strips * p.pitch * LANES);
    int64_t *counts = TAKE(&a, counters, WRITE, "q", 1, COUNTERS)->buf;
    if (a.failed) return finish(&a);

    PyThreadState *thread = PyEval_SaveThread();
    arrange_blocks(&p, k.stored);
    take_tasks(&p, &k, counts);
    PyEval_RestoreThread(thread);
    return finish(&a);
}

static PyObject *py_add_to_kernel(PyObject *self, PyObject *args) {
    PyObject *tables, *plane, *work, *kernel, *columns[2];
    if (!PyArg_ParseTuple(args, "O!OOOOO", &PyTuple_Type, &tables, &plane, &work, &kernel, columns, columns + 1))
        return NULL;
    Arrays a = {0};
    Plane p = take_plane(&a, tables, plane, work);
    const Kernel k = take_kernel(&a, &p, kernel, columns, WRITE);
    if (a.failed) return finish(&a);

    PyThreadState *thread = PyEval_SaveThread();
    arrange_blocks(&p, k.stored);
    forward_along_y(&p, k.stored);
    for (idx b = 0; b < k.stored; b++) {
        float *block = at(k.gains, b, 0);
        load_block(&p, b);
        expect_block(&p, b + 1);
        expect(p.upcoming, block, k.width * LANES);
        transform_panel(&p, (Task){FORWARD}, p.panel);
        for (idx j = 0; j < 2 * p.m; j++) {
            float *gain = block + (idx)k.columns[j] * LANES;
            store(gain, load(gain) + p.panel[j].re);
        }
    }
    PyEval_RestoreThread(thread);
    return finish(&a);
}
