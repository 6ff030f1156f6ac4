/* The 2-D transform between an n x n plane and a twice finer grid of frequencies, and its users:
 * convolution, the making of its kernel, and gridding.
 *
 * The x transform takes a *strip* of LANES rows at a time, and the y transform a *block* of LANES
 * frequencies in x. Both work in one panel, which stays in the cache. Between them lies the work
 * array, with a *tile* for each strip and block. Each of a tile's vectors is one row.
 * A *narrow* tile has 16-bit integers, a real and an imaginary one in each lane, and one unit.
 *
 * A real plane has only one part. Any may be a pair of ports. A piece is then the real and the imaginary parts of 64 columns.
 */
enum { RUN = PIECE / 2 };
enum { PANEL_GAP = 3, PART_GAP = 8 }; /* so that a butterfly's values fall in different sets of the cache */
enum { STRIP_GROUP = 32 / LANES, BLOCK_GROUP = 8 }; /* in one task */
enum { LARGE = 384 }; /* the least width of planes that are streamed past the caches */
#define LEAST_PEAK 1e-33f /* of a narrow tile, so that its scale is finite */
#define MOST_SHORT 32767

typedef struct {
    Fft fft;
    const int32_t *order; /* the position of each frequency after a transform */
    const float *scales;  /* of the samples along each axis, or NULL */
    idx n, m, start;      /* the n samples lie from `start` on, among m */
    idx span, parts;      /* after the first pass */
    idx first_strip, strips, blocks; /* strips are counted among the m rows, and empty ones have no tiles */
    idx pitch, line_pitch;
    int is_narrow;
    int by_parts; /* whether the blocks are those of `arrange_blocks`, or else neighbouring frequencies */
    Py_buffer *plane;
    idx plane_parts;
    const Port *ports[2]; /* for FORWARD and for INVERSE, in place of the plane */
    vec *work;
    cvec *panel;
    float *lines;    /* the real and the imaginary parts of each row of a strip */
    int32_t *places; /* in the panel, of each lane of each block */
    Upcoming *upcoming;
} Plane;

INLINE idx tile_vectors(const int narrow) { return narrow ? LANES : 2 * LANES; }

/* Of a block's tiles, which lie together: an odd number of cache lines, so that a strip's fall in different sets. */
static idx block_pitch(const Plane *p) { return (p->strips * tile_vectors(p->is_narrow) * LANES / 16 | 1) * 16 / LANES; }

INLINE vec *tile_at(const Plane *p, idx strip, idx block, const int narrow) {
    return p->work + block * p->pitch + (strip - p->first_strip) * tile_vectors(narrow);
}

INLINE float *unit_at(const Plane *p, idx strip, idx block) {
    return (float *)(p->work + p->blocks * p->pitch) + block * p->strips + strip - p->first_strip;
}

INLINE idx place_of(const Plane *p, uint32_t position) { return position + position / (uint32_t)p->span * PART_GAP; }

/* A kernel's row r has the x frequency r + i blocks in lane i. This is its block, which lies in one part. */
static idx block_of(const Plane *p, idx r) {
    return (r % 2 * (p->parts / 2) + r % p->parts / 2) * (p->span / LANES) + r / p->parts;
}

/* But from row `mirrored` on, the lanes have the negatives of those of row `blocks - r`. */
static void arrange_blocks(Plane *p, idx mirrored) {
    p->by_parts = 1;
    for (idx r = 0; r < p->blocks; r++)
        for (idx i = 0, first = block_of(p, r) * LANES; i < LANES; i++)
            p->places[first + i] = place_of(p, p->order[r + (r < mirrored ? i : LANES - 1 - i) * p->blocks]);
}

#define EACH_LANE(i) UNROLLED for (int i = 0; i < LANES; i++)
#define SWAPPED_PAIR(i, distance) (2 * i) ^ (distance % LANES), (2 * i + 1) ^ (distance % LANES)
#define WITH_LANES_APART(v, distance) larger(v, SHUFFLE(v, v, EACH_PAIR(SWAPPED_PAIR, distance)))

/* The values that a tile has in its vectors, or else across them: `values[i]` or `values[places[i]]`. */
#define VALUE(i) values[places ? places[i] : i]

/* Returns the unit. As integers, magnitudes keep their order, and what is not finite is the largest. */
INLINE float pack_tile(const cvec *values, const int32_t *places, vec words[LANES]) {
    ivec peak = (ivec)((vec){0} + LEAST_PEAK);
    EACH_LANE (i) peak = larger(peak, larger((ivec)VALUE(i).re & INT32_MAX, (ivec)VALUE(i).im & INT32_MAX));
    if (LANES > 8) peak = WITH_LANES_APART(peak, 8);
    if (LANES > 4) peak = WITH_LANES_APART(peak, 4);
    peak = WITH_LANES_APART(peak, 2), peak = WITH_LANES_APART(peak, 1);
    const vec scale = MOST_SHORT / (vec)peak;
    OPAQUE(values); /* there are too few registers to keep them */
    EACH_LANE (i)
        words[i] = (vec)(((ivec)(VALUE(i).re * scale + NEAREST) & 0xffff) | (ivec)(VALUE(i).im * scale + NEAREST) << 16);
    return ((vec)peak)[0] * (1.0f / MOST_SHORT);
}

INLINE void store_tile(const Plane *p, idx strip, idx block, const cvec *values, const int32_t *places,
                       const int streaming, const int narrow) {
    vec *tile = tile_at(p, strip, block, narrow);
    UNROLLED for (int part = 0; part < 2 - narrow; part++) {
        vec rows[LANES];
        if (narrow) *unit_at(p, strip, block) = pack_tile(values, places, rows);
        else EACH_LANE (i) rows[i] = part ? VALUE(i).im : VALUE(i).re;
        if (places) transpose(rows);
        EACH_LANE (i) put(tile + part * LANES + i, rows[i], streaming);
    }
}

INLINE vec floats_of(ivec integers) {
#if __GNUC__ >= 9 || defined(__clang__)
    return __builtin_convertvector(integers, vec);
#else
    vec floats = {0};
    for (int i = 0; i < LANES; i++) floats[i] = integers[i];
    return floats;
#endif
}

INLINE void load_tile(const Plane *p, idx strip, idx block, cvec *values, const int32_t *places, const int narrow) {
    const vec *tile = tile_at(p, strip, block, narrow);
    const float unit = narrow ? *unit_at(p, strip, block) / (1 << 16) : 0;
    UNROLLED for (int part = 0; part < 2 - narrow; part++) {
        vec rows[LANES];
        EACH_LANE (i) rows[i] = tile[part * LANES + i];
        if (places) transpose(rows);
        EACH_LANE (i)
            if (!narrow) *(part ? &VALUE(i).im : &VALUE(i).re) = rows[i];
            else VALUE(i) = (cvec){floats_of((ivec)rows[i] << 16) * unit,
                                   floats_of((ivec)rows[i] & ~0xffff) * unit};
    }
}

/* Between the panel and some of a strip's tiles. */
INLINE void move_tiles(const Plane p, idx strip, idx block, idx count, const Mode mode, const int streaming,
                       const int narrow) {
    for (const int32_t *places = p.places + block * LANES; count--; block++, places += LANES) {
        if (!places) __builtin_unreachable();
        if (mode == FORWARD) store_tile(&p, strip, block, p.panel, places, streaming, narrow);
        else load_tile(&p, strip, block, p.panel, places, narrow);
    }
}

NOT_INLINED void store_tiles(const Plane *p, idx strip, idx block, idx count) {
    if (p->is_narrow) move_tiles(*p, strip, block, count, FORWARD, 1, 1);
    else if (p->n >= LARGE) move_tiles(*p, strip, block, count, FORWARD, 1, 0);
    else move_tiles(*p, strip, block, count, FORWARD, 0, 0);
}

NOT_INLINED void load_tiles(const Plane *p, idx strip, idx block, idx count) {
    if (p->is_narrow) move_tiles(*p, strip, block, count, INVERSE, 0, 1);
    else move_tiles(*p, strip, block, count, INVERSE, 0, 0);
}

/* Where the first pass has its samples: in the lines, or in one block's tiles. */
typedef enum { LINES, TILES, STREAMED_TILES, NARROW_TILES } Side;

INLINE void move_chunk(const Plane *p, const Side side, idx block, idx first, cvec samples[LANES], const int inverse) {
    const idx strip = (size_t)first / LANES;
    if (side == LINES) UNROLLED for (int part = 0; part < 2; part++) {
        vec rows[LANES];
        float *line = p->lines + part * p->line_pitch + first;
        EACH_LANE (i) rows[i] = !inverse ? load(line + 2 * i * p->line_pitch) : part ? samples[i].im : samples[i].re;
        transpose(rows);
        EACH_LANE (i)
            if (inverse) store(line + 2 * i * p->line_pitch, rows[i]);
            else *(part ? &samples[i].im : &samples[i].re) = rows[i];
    }
    else if ((size_t)(strip - p->first_strip) >= (size_t)p->strips) EACH_LANE (i) samples[i] = (cvec){{0}, {0}};
    else if (inverse) store_tile(p, strip, block, samples, NULL, side == STREAMED_TILES, side == NARROW_TILES);
    else load_tile(p, strip, block, samples, NULL, side == NARROW_TILES);
}

INLINE void first_pass(const Plane p, const Side side, idx block, const int inverse) {
    cvec samples[12 * CHUNK];
    const Pass pass = {p.panel, p.span + PART_GAP, CHUNK, NULL, p.upcoming, samples};
    for (idx first = 0; first < p.span; first += CHUNK) {
        if (inverse) padded_pass(&p.fft, pass, first, 1);
        cvec *part = samples;
        for (idx x = first; x < p.m; x += p.span, part += CHUNK)
            for (int i = 0; i < CHUNK; i += LANES) move_chunk(&p, side, block, x + i, part + i, inverse);
        if (!inverse) padded_pass(&p.fft, pass, first, 0);
    }
}

NOT_INLINED void pass_from_lines(const Plane *p) { first_pass(*p, LINES, 0, 0); }
NOT_INLINED void pass_to_lines(const Plane *p) { first_pass(*p, LINES, 0, 1); }

NOT_INLINED void pass_from_block(const Plane *p, idx block) {
    p->is_narrow ? first_pass(*p, NARROW_TILES, block, 0) : first_pass(*p, TILES, block, 0);
}

NOT_INLINED void pass_to_block(const Plane *p, idx block, int streaming) {
    if (p->is_narrow) first_pass(*p, NARROW_TILES, block, 1);
    else streaming ? first_pass(*p, STREAMED_TILES, block, 1) : first_pass(*p, TILES, block, 1);
}

static void transform_part(const Plane *p, const Task *task, idx part) {
    after_first_pass(&p->fft, task, p->panel + part * PART_GAP, part * p->span, 1, p->span);
}

/* Begins a transform, during which the memory that has been expected is requested. */
static Task begin(const Plane *p, Task task) {
    pace(task.upcoming = p->upcoming, 2 * count_butterflies(&p->fft, task.mode));
    return task;
}

/* The y transform: from a block's tiles to the panel, or back, or both. */
static void transform_block(const Plane *p, idx block, Task task) {
    task = begin(p, task);
    if (task.mode != INVERSE) pass_from_block(p, block);
    for (idx part = 0; part < p->parts; part++) transform_part(p, &task, part);
    if (task.mode != FORWARD) pass_to_block(p, block, task.mode == INVERSE && p->n >= LARGE);
    p->upcoming->count = 0;
}

static void expect_block(const Plane *p, idx block) {
    if (block < p->blocks) expect(p->upcoming, (float *)tile_at(p, p->first_strip, block, 0), p->pitch * LANES);
}

static void expect_strip(const Plane *p, idx strip) {
    Upcoming u = *p->upcoming;
    for (idx block = 0; block < p->blocks && strip < p->first_strip + p->strips; block++)
        expect(&u, (float *)tile_at(p, strip, block, p->is_narrow), tile_vectors(p->is_narrow) * LANES);
    p->upcoming->count = u.count;
}

/* A port's rows run the other way, as those of `Planes` do. */
INLINE Where row_of_port(const Plane *p, idx y) { return (Where){0, p->n - 1 - y, 0}; }

static void expect_rows(const Plane *p, idx strip, const Mode mode) {
    for (idx y = MAX(strip * LANES - p->start, 0); y < MIN((strip + 1) * LANES - p->start, p->n); y++) {
        Span spans[MOST_SPANS] = {{0}};
        if (!p->plane) p->ports[mode]->touches(p->ports[mode], row_of_port(p, y), p->ports[mode]->pieces, spans);
        for (int i = 0; i < (p->plane ? p->plane_parts : MOST_SPANS); i++)
            if (p->plane) expect(p->upcoming, at(p->plane, y, i), p->n);
            else if (spans[i].bytes) expect_span(p->upcoming, spans[i].first, spans[i].bytes);
    }
}

INLINE void copy_run(float *to, const float *from) {
    UNROLLED for (int i = 0; i < RUN; i += LANES) store(to + i, load(from + i));
}

static void scale_line(const Plane *p, idx y, float *line) {
    const float scale = p->scales[y];
    for (idx x = 0; x < p->n; x += LANES) store(line + x, load(line + x) * (scale * load(p->scales + x)));
}

/* From row `y` of the plane, which it may lack, to two lines. */
static void read_row(const Plane *p, idx y, float *lines) {
    const idx n = (size_t)y < (size_t)p->n ? p->n : 0, pitch = p->line_pitch;
    float *first = lines + p->start, piece[PIECE] __attribute__((aligned(64)));
    for (Where here = row_of_port(p, y); !p->plane && here.piece * RUN < n; here.piece++) {
        p->ports[FORWARD]->pass(p->ports[FORWARD], here, piece);
        copy_run(first + here.piece * RUN, piece), copy_run(first + pitch + here.piece * RUN, piece + RUN);
    }
    for (int part = 0; part < 2; part++, first += pitch) {
        const idx count = part < p->plane_parts ? n : 0;
        if (count && p->plane) memcpy(first, at(p->plane, y, part), count * sizeof(float));
        if (count && p->scales) scale_line(p, y, first);
        memset(first - p->start, 0, p->start * sizeof(float));
        memset(first + count, 0, (p->m - p->start - count) * sizeof(float));
    }
}

static void write_row(const Plane *p, idx y, float *lines) {
    const idx n = p->n, pitch = p->line_pitch;
    float *first = lines + p->start, piece[PIECE] __attribute__((aligned(64)));
    for (int part = 0; part < p->plane_parts; part++) {
        float *line = first + part * pitch, *row = p->plane ? at(p->plane, y, part) : NULL;
        if (p->scales) scale_line(p, y, line);
        if (!row) memset(line + n, 0, -n % (size_t)RUN * sizeof(float));
        else if (n < LARGE || !is_aligned(p->plane, 16)) memcpy(row, line, n * sizeof(float));
        else for (idx x = 0; x < n; x += LANES) stream(row + x, load(line + x));
    }
    for (Where here = row_of_port(p, y); !p->plane && here.piece * RUN < n; here.piece++) {
        copy_run(piece, first + here.piece * RUN), copy_run(piece + RUN, first + pitch + here.piece * RUN);
        p->ports[INVERSE]->pass(p->ports[INVERSE], here, piece);
    }
}

/* The x transform. If it can, each part meets its tiles while it is in the nearest cache. */
static void strip_forward(const Plane *p, idx strip) {
    const idx each = p->span / LANES;
    for (idx i = 0; i < LANES; i++) read_row(p, strip * LANES + i - p->start, p->lines + 2 * i * p->line_pitch);
    expect_rows(p, strip + 1, FORWARD);
    const Task task = begin(p, (Task){FORWARD});
    pass_from_lines(p);
    for (idx part = 0; part < p->parts; part++) {
        transform_part(p, &task, part);
        if (p->by_parts) store_tiles(p, strip, part * each, each);
    }
    if (!p->by_parts) store_tiles(p, strip, 0, p->blocks);
    p->upcoming->count = 0;
}

static void strip_inverse(const Plane *p, idx strip) {
    const idx each = p->span / LANES, top = strip * LANES - p->start;
    expect_strip(p, strip + 1);
    if (!p->plane) expect_rows(p, strip, INVERSE);
    const Task task = begin(p, (Task){INVERSE});
    if (!p->by_parts) load_tiles(p, strip, 0, p->blocks);
    for (idx part = 0; part < p->parts; part++) {
        if (p->by_parts) load_tiles(p, strip, part * each, each);
        transform_part(p, &task, part);
    }
    pass_to_lines(p);
    p->upcoming->count = 0;
    for (idx y = MAX(top, 0); y < MIN(top + LANES, p->n); y++) write_row(p, y, p->lines + 2 * (y - top) * p->line_pitch);
}

/* Between the plane and the work array, for some of the strips that it has. */
static void along_x(const Plane *p, const Mode mode, idx first, idx count) {
    for (idx s = p->first_strip + first; s < p->first_strip + MIN(first + count, p->strips); s++)
        mode == FORWARD ? strip_forward(p, s) : strip_inverse(p, s);
    finish_streams();
}

/* Reads (radices, twiddles, order, scales or None, n, start), the plane and the work array. */
static Plane take_plane(Arrays *a, PyObject *tables, PyObject *plane, PyObject *work) {
    PyObject *radices, *twiddles, *order, *scales;
    Plane p = {0};
    a->failed = !PyArg_ParseTuple(tables, "OOOOnn", &radices, &twiddles, &order, &scales, &p.n, &p.start);
    if (a->failed) return p;
    p.fft = take_fft(a, radices, twiddles);
    if (a->failed) return p;
    p.m = p.fft.length, p.span = first_span(&p.fft), p.parts = 2 * p.fft.radices[0];
    p.first_strip = p.start / LANES, p.strips = (p.start + p.n + LANES - 1) / LANES - p.first_strip;
    p.blocks = 2 * p.m / LANES, p.pitch = block_pitch(&p), p.line_pitch = ((p.m + RUN) / 16 | 1) * 16;
    p.order = take_indices(a, order, 2 * p.m, 2 * p.m)->buf;
    if (scales != Py_None) p.scales = TAKE(a, scales, READ, "f", 1, (p.n + 63) / 64 * 64)->buf;
    require(a, p.n > 0 && p.start >= 0 && p.start + p.n <= p.m && p.span % CHUNK == 0, "tables");
    const idx pieces = (p.n + RUN - 1) / RUN;
    for (int i = 0; i < 2 && PyTuple_Check(plane) && PyTuple_Size(plane) == 2; i++)
        p.ports[i] = take_port(a, PyTuple_GetItem(plane, i), 1, p.n, pieces);
    if (!p.ports[0] || !p.ports[1]) p.plane = TAKE(a, plane, WRITE, "f", 1, p.n, ANY, p.n);
    p.plane_parts = p.plane ? p.plane->shape[1] : 2;
    require(a, p.plane_parts == 1 || p.plane_parts == 2, "plane");
    /* After the tiles: the panel, the lines, the places and the upcoming chunks. */
    const idx panel = p.parts * (p.span + PART_GAP), lines = 2 * LANES * p.line_pitch;
    const idx chunks = LANES * (p.m / 4 + pieces * MOST_CHUNKS) + 16;
    p.work = take_work(a, work, (p.blocks * p.pitch + 2 * panel) * LANES + lines + 2 * p.m + 2 * chunks);
    if (a->failed) return p;
    p.panel = (cvec *)(p.work + p.blocks * p.pitch), p.lines = (float *)(p.panel + panel);
    p.places = (int32_t *)(p.lines + lines), p.upcoming = (Upcoming *)(p.places + 2 * p.m);
    *p.upcoming = (Upcoming){(const float **)(p.upcoming + 1)};
    return p;
}

/* A kernel is [row, column, lane], with a column for each frequency in y. A symmetric one holds only the first
 * half of the rows. */
typedef struct {
    Py_buffer *gains;
    const int32_t *columns, *mirrored; /* of each position's gain, in a row itself and for its negative */
    idx stored, width;
} Kernel;

static Kernel take_kernel(Arrays *a, const Plane *p, PyObject *kernel, PyObject *columns[2], int access) {
    Kernel k = {TAKE(a, kernel, access, "f", 2, ANY, ANY, LANES)};
    k.stored = k.gains->shape[0], k.width = k.gains->shape[1];
    k.columns = take_indices(a, columns[0], 2 * p->m, k.width)->buf;
    k.mirrored = take_indices(a, columns[1], 2 * p->m, k.width)->buf;
    require(a, k.width <= 2 * p->m && (k.stored == p->blocks || k.stored == p->blocks / 2 + 1), "kernel");
    return k;
}

/* Both blocks that have the gains of this row. */
static void filter_pair(const Plane *p, const Kernel *k, idx r) {
    const float *gains = at(k->gains, r, 0);
    if (r && p->blocks - r >= k->stored) {
        expect_block(p, block_of(p, r));
        transform_block(p, block_of(p, p->blocks - r), (Task){FILTER_LANES, NULL, gains, k->mirrored});
    }
    if (r + 1 < k->stored) {
        expect_block(p, block_of(p, p->blocks - r - 1 >= k->stored ? p->blocks - r - 1 : r + 1));
        expect(p->upcoming, at(k->gains, r + 1, 0), k->width * LANES);
    }
    transform_block(p, block_of(p, r), (Task){FILTER_LANES, NULL, gains, k->columns});
}

/* A convolution has three rounds of tasks: along x, along y, and back. Any thread may join at any time. */
enum { DRAWN, DONE, COUNTERS };

static void take_tasks(const Plane *p, const Kernel *k, int64_t counters[COUNTERS]) {
    const idx groups = (p->strips + STRIP_GROUP - 1) / STRIP_GROUP;
    const idx back = groups + (k->stored + BLOCK_GROUP - 1) / BLOCK_GROUP;
    for (size_t task; (task = __atomic_fetch_add(counters + DRAWN, 1, __ATOMIC_RELAXED)) < (size_t)(back + groups);) {
        const idx earlier = (idx)task < groups ? 0 : (idx)task < back ? groups : back, i = task - earlier;
        while (__atomic_load_n(counters + DONE, __ATOMIC_ACQUIRE) < earlier) nap();
        if (earlier != groups) along_x(p, earlier ? INVERSE : FORWARD, i * STRIP_GROUP, STRIP_GROUP);
        else for (idx r = i * BLOCK_GROUP; r < MIN((i + 1) * BLOCK_GROUP, k->stored); r++) filter_pair(p, k, r);
        __atomic_fetch_add(counters + DONE, 1, __ATOMIC_RELEASE);
    }
}

/* The threads that share a plane give the same `tiles`, which is the `work` of one, and the same `counters`. */
static PyObject *py_convolve(PyObject *self, PyObject *args) {
    PyObject *tables, *plane, *work, *kernel, *columns[2], *tiles, *counters;
    int is_narrow;
    if (!PyArg_ParseTuple(args, "O!OOO(OO)(OO)p", &PyTuple_Type, &tables, &plane, &work, &kernel, columns,
                          columns + 1, &tiles, &counters, &is_narrow))
        return NULL;
    Arrays a = {0};
    Plane p = take_plane(&a, tables, plane, work);
    const Kernel k = take_kernel(&a, &p, kernel, columns, READ);
    p.work = take_work(&a, tiles, p.blocks * p.pitch * LANES);
    int64_t *counts = TAKE(&a, counters, WRITE, "q", 1, COUNTERS)->buf;
    if (a.failed) return finish(&a);

    PyThreadState *thread = PyEval_SaveThread();
    p.is_narrow = is_narrow, p.pitch = block_pitch(&p); /* which leaves room for the units */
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
    along_x(&p, FORWARD, 0, p.strips);
    for (idx r = 0; r < k.stored; r++) {
        float *row = at(k.gains, r, 0);
        if (r + 1 < k.stored) expect_block(&p, block_of(&p, r + 1));
        expect(p.upcoming, row, k.width * LANES);
        transform_block(&p, block_of(&p, r), (Task){FORWARD});
        for (idx part = 0; part < p.parts; part++)
            for (idx j = part * p.span; j < (part + 1) * p.span; j++) {
                float *gain = row + (idx)k.columns[j] * LANES;
                store(gain, load(gain) + p.panel[j + part * PART_GAP].re);
            }
    }
    PyEval_RestoreThread(thread);
    return finish(&a);
}
