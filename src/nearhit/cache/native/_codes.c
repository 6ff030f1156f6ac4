/* The ports that round differences and keep entries. `local/codes.py` describes them. */
#if !defined(__clang__) && __GNUC__ >= 12 /* or a piece is copied by `rep movs`, which starts slowly */
#pragma GCC optimize("no-tree-loop-distribute-patterns")
#endif
#include "../../ports.h"
#include "crc32c.h"

enum { OPEN, SEND, ANSWER, ADD, PAY };
enum { CODES, SLOTS, KEPT, VERSIONS, DAMAGED, FIGURES, UNITS, ARRAYS };
enum { WHOLE = 32, RUN = 8, TINY = 0x05000000, NARROWER = 0x8000 };
enum { LEDGER = 48 }; /* the bits of a ledger's value: see `ledger.h` */

#define EACH_VALUE for (int i = 0; i < PIECE; i++)
#define NEAREST 12582912.0f /* adding it to a float leaves the nearest integer in the low bits */

typedef union {
    uint32_t bits;
    float value;
} Word;
typedef int32_t Bits __attribute__((may_alias));
typedef float Float __attribute__((may_alias, aligned(1)));
typedef float Four __attribute__((vector_size(16), may_alias));
typedef uint16_t Run __attribute__((vector_size(2 * RUN), aligned(1), may_alias));
typedef int32_t Levels __attribute__((vector_size(4 * RUN)));

/* Where the pieces of an array [places, rows, bytes] lie. */
typedef struct {
    char *first;
    Py_ssize_t place, row, piece; /* strides */
} Pieces;

typedef struct Coder {
    Port port;
    int action, bits, kept_bits;
    int packed; /* whether the table's bytes are in the order of the codes' slots */
    uint32_t version;
    float transient;          /* the share of its values that ADD gives on top, and doesn't keep */
    Where origin;             /* of this port's arrays in the whole table */
    const struct Coder *also; /* more codes, for OPEN to add */
    Pieces codes, kept;
    PyObject *held;
    Py_buffer views[ARRAYS];
} Coder;

INLINE size_t code_bytes(int bits) { return bits == WHOLE ? 4 * PIECE : 2 + PIECE / 8 * bits; }

/* A piece of an entry is integers and their unit, or floats. A checksum follows either. */
INLINE size_t kept_bytes(int bits) { return PIECE / 8 * bits + (bits == WHOLE ? 4 : bits == LEDGER ? 12 : 8); }

INLINE Pieces pieces_of(const Py_buffer *view, size_t bytes) {
    return view->obj ? (Pieces){view->buf, view->strides[0], view->strides[1], bytes} : (Pieces){0};
}

INLINE char *address(const Pieces *p, Py_ssize_t place, Where at) {
    return p->first + place * p->place + at.row * p->row + at.piece * p->piece;
}

INLINE Py_ssize_t slot_of(const Coder *c, Where at) { return ((int32_t *)c->views[SLOTS].buf)[at.place]; }

INLINE char *kept_at(const Coder *c, Where at) {
    return address(&c->kept, c->packed ? slot_of(c, at) : at.place, at);
}

/* Magnitudes are ordered as their bits are, with NaN last. */
INLINE float largest(const float *values) {
    int32_t top = 0;
#pragma omp simd reduction(max : top)
    EACH_VALUE top = Py_MAX(top, ((const Bits *)values)[i] & INT32_MAX);
    return (Word){.bits = top}.value;
}

/* Lane j of the packed runs holds the levels j, j + RUN, ... side by side. */
INLINE void pack(const Run *levels, Run *packed, const int bits) {
    Run word = {0};
    UNROLLED for (int r = 0; r < PIECE / RUN; r++) {
        const int at = r * bits / 16, low = r * bits % 16;
        word |= levels[r] << low;
        if (low + bits >= 16) packed[at] = word, word = low + bits > 16 ? levels[r] >> (16 - low) : (Run){0};
    }
}

#define WIDENED(run) ({ const Run w = run; (Levels){w[0], w[1], w[2], w[3], w[4], w[5], w[6], w[7]}; })

INLINE void unpack(const Run *packed, Vector *restrict values, float unit, float zero, const int bits) {
    UNROLLED for (int r = 0; r < PIECE / RUN; r++) {
        const int at = r * bits / 16, low = r * bits % 16;
        Levels l = WIDENED(packed[at]) >> low;
        if (low + bits > 16) l |= WIDENED(packed[at + 1]) << (16 - low);
        if (low + bits != 16) l &= (1 << bits) - 1;
        values[r] = (Vector){l[0], l[1], l[2], l[3], l[4], l[5], l[6], l[7]} * unit - zero;
    }
}

#define EACH_WIDTH(f) f(2) f(3) f(4) f(5) f(6) f(7) f(8) f(9) f(10) f(11) f(12) f(14) f(16)

/* The width whose unit comes nearest to the place's, for a piece with this largest value. */
INLINE int width_for(const Coder *c, Where at, float top) {
    static const char widths[] = {0, 2, 2, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 14, 16, 16};
    if (!c->views[UNITS].obj) return c->bits;
    const Word unit = {.value = ((float *)c->views[UNITS].buf)[at.place]}, range = {.value = 2.83f * top};
    const int octaves = (int32_t)(range.bits - unit.bits) >> 23;
    return Py_MIN(widths[Py_MAX(Py_MIN(octaves, 16), -1) + 1], c->bits);
}

INLINE uint32_t head_of(const char *codes) {
    uint16_t head;
    memcpy(&head, codes, 2);
    return head;
}

/* A piece that is NARROWER than its room has its width in place of its unit's last four bits. */
INLINE int width_in(uint32_t head, int room) { return head & NARROWER ? Py_MIN((int)head & 15, room) : room; }

/* Codes are the top 16 bits of a unit, then levels that count units from the lowest. `values`
 * become what `decode` will give, bit for bit: a level times a unit fits a float's 24 bits, so it
 * doesn't matter which products a compiler fuses. */
INLINE void encode(const Coder *c, Where at, float *restrict values, char *codes) {
    if (c->bits == WHOLE) {
        EACH_VALUE ((Float *)codes)[i] = values[i];
        return;
    }
    _Alignas(64) uint16_t levels[PIECE];
    const float top = largest(values);
    const int bits = width_for(c, at, top), is_narrower = bits < c->bits;
    const float half = (1 << bits) * 0.5f, middle = half - 0.5f;
    const uint32_t cut = is_narrower ? 0xFFFFF : 0xFFFF;
    Word unit = {.value = bits ? top * (1.001f / half) : 0};
    unit.bits = unit.bits < TINY ? 0 : (Py_MIN(unit.bits, 0x7FC00000u) + cut) & INT32_MAX & ~cut;
    const float inverse = unit.bits ? 1 / unit.value : 0;
    EACH_VALUE {
        float level = (values[i] * inverse + middle) + NEAREST;
        levels[i] = (Word){.value = level}.bits;
        values[i] = (level - NEAREST) * unit.value - middle * unit.value;
    }
#define PACK(b) case b: pack((Run *)levels, (Run *)(codes + 2), b); break;
    switch (bits) { EACH_WIDTH(PACK) }
    memcpy(codes, &(uint16_t){unit.bits >> 16 | (is_narrower ? NARROWER | bits : 0)}, 2);
}

INLINE void decode(const Coder *c, float *restrict values, char *codes) {
    if (c->bits == WHOLE) {
        EACH_VALUE values[i] = ((Float *)codes)[i];
        return;
    }
    const uint32_t head = head_of(codes), bits = width_in(head, c->bits);
    const float unit = (Word){(head & NARROWER ? head & 0x7FF0 : head) << 16}.value;
#define UNPACK(b) case b: unpack((Run *)(codes + 2), (Vector *)values, unit, ((1 << b) - 1) * 0.5f * unit, b); break;
    switch (bits) {
        EACH_WIDTH(UNPACK)
        default: EACH_VALUE values[i] = 0;
    }
}

/* The CRC-32C of a piece's place, version and bytes. The first two catch a piece that is
 * misplaced, out of date or was never written. */
INLINE uint32_t checksum(const Coder *c, Where at, uint32_t version, const char *kept, const int bits) {
    typedef uint64_t Long __attribute__((may_alias, aligned(1)));
    const uint32_t unit = bits == WHOLE ? 0 : ((const Bits *)kept)[PIECE * bits / 32];
    uint64_t crc = crc32c(UINT32_MAX, c->origin.place + at.place);
    crc = crc32c(crc, (uint64_t)(c->origin.row + at.row) << 32 | (uint32_t)at.piece);
    crc = crc32c(crc, (uint64_t)version << 32 | unit);
    UNROLLED for (int i = 0; i < PIECE / 64 * bits; i++) crc = crc32c(crc, ((const Long *)kept)[i]);
    return ~crc;
}

/* Whether there is a piece to build on. One that is damaged is noted. */
INLINE int is_sound(const Coder *c, Where at, const char *kept, const int bits) {
    uint32_t version = ((uint32_t *)c->views[VERSIONS].buf)[at.place];
    if (!version) return 0;
    uint32_t sum = checksum(c, at, version, kept, bits);
    if (__builtin_expect(sum == *(uint32_t *)(kept + kept_bytes(bits) - 4), 1)) return 1;
    ((char *)c->views[DAMAGED].buf)[at.place] = 1;
    return 0;
}

INLINE void load_kept(const char *kept, float *restrict values, const int bits) {
    const float unit = bits == WHOLE ? 1 : *(const Float *)(kept + PIECE / 8 * bits);
    EACH_VALUE {
        if (bits == WHOLE) values[i] = ((const Float *)kept)[i];
        else values[i] = (bits == 16 ? ((const int16_t *)kept)[i] : ((const int8_t *)kept)[i]) * unit;
    }
}

INLINE void store_kept(char *kept, const float *restrict values, const int bits) {
    const float unit = bits == WHOLE ? 1 : largest(values) * (1 / (bits == 16 ? 32767.0f : 127.0f));
    const float inverse = unit > 1e-35f ? 1 / unit : 0;
    EACH_VALUE {
        uint32_t count = (Word){.value = values[i] * inverse + NEAREST}.bits;
        if (bits == WHOLE) ((Float *)kept)[i] = values[i];
        else if (bits == 16) ((int16_t *)kept)[i] = count;
        else ((int8_t *)kept)[i] = count;
    }
    if (bits != WHOLE) *(Float *)(kept + PIECE / 8 * bits) = unit;
}

/* Summed by halves, which leaves a compiler no long chain of single additions. */
INLINE float sum_of_squares(const float *values) {
    _Alignas(64) float sums[16];
    for (int j = 0; j < 16; j++) sums[j] = values[j] * values[j];
    UNROLLED for (int i = 16; i < PIECE; i += 16)
#pragma omp simd
        for (int j = 0; j < 16; j++) sums[j] += values[i + j] * values[i + j];
    const Four *parts = (const Four *)sums, four = (parts[0] + parts[2]) + (parts[1] + parts[3]);
    return (four[0] + four[2]) + (four[1] + four[3]);
}

/* A piece that is damaged, or that no table holds, reads as zeros. */
INLINE int update(const Coder *c, Where at, float *restrict given, const int action, const int bits) {
    _Alignas(64) static const char zeros[4 * PIECE];
    _Alignas(64) float old[PIECE], values[PIECE];
    const Py_ssize_t slot = action == ADD ? 0 : slot_of(c, at);
    if (slot < 0) return 0;
    char *codes = address(&c->codes, slot, at), *kept = kept_at(c, at);
    const char *before = bits && is_sound(c, at, kept, bits) ? kept : zeros;
    load_kept(before, old, bits ? bits : WHOLE);
    if (action == ANSWER) {
        double *figures = (double *)c->views[FIGURES].buf + 2 * at.row;
        const float sample = given[(at.row * 37u + at.piece * 59u) % PIECE];
        figures[0] += sum_of_squares(given), figures[1] += mix(at.piece) & 1 ? sample : -sample;
        EACH_VALUE values[i] = old[i] += given[i];
        encode(c, at, values, codes);
        EACH_VALUE values[i] = old[i] - values[i];
    } else if (action != ADD) {
        EACH_VALUE values[i] = given[i] - old[i];
        encode(c, at, values, codes);
    }
    if (action != ANSWER) {
        __asm__("" : "+m"(old)); /* or only one end might fuse its product with this sum */
        const float transient = c->transient;
        EACH_VALUE values[i] = (action == ADD ? given : values)[i] + old[i];
        EACH_VALUE given[i] = action == ADD && transient ? values[i] + transient * given[i] : values[i];
    }
    if (!bits) return 1;
    store_kept(kept, values, bits);
    *(uint32_t *)(kept + kept_bytes(bits) - 4) = checksum(c, at, c->version, kept, bits);
    return 1;
}

INLINE int update_any(const Port *port, Where at, float *values, const int action) {
    const Coder *c = (const Coder *)port;
    if (c->kept_bits == 16) return update(c, at, values, action, 16);
    if (c->kept_bits == WHOLE) return update(c, at, values, action, WHOLE);
    return c->kept_bits ? update(c, at, values, action, 8) : update(c, at, values, action, 0);
}

FOR_EACH_CPU static int pass_send(const Port *p, Where at, float *v) { return update_any(p, at, v, SEND); }
FOR_EACH_CPU static int pass_answer(const Port *p, Where at, float *v) { return update_any(p, at, v, ANSWER); }
FOR_EACH_CPU static int pass_add(const Port *p, Where at, float *v) { return update_any(p, at, v, ADD); }

#include "ledger.h"

FOR_EACH_CPU static int pass_open(const Port *port, Where at, float *values) {
    _Alignas(64) float more[PIECE];
    int found = 0;
    for (const Coder *c = (const Coder *)port; c; c = c->also) {
        if (slot_of(c, at) < 0) continue;
        decode(c, found ? more : values, address(&c->codes, slot_of(c, at), at));
        if (found++) EACH_VALUE values[i] += more[i];
    }
    return found;
}

static int touches(const Port *port, Where at, int pieces, Span spans[2]) {
    const Coder *c = (const Coder *)port;
    int count = 0;
    while (c && c->action != ADD && slot_of(c, at) < 0) c = c->also;
    if (c && c->action != ADD) spans[count++] = (Span){address(&c->codes, slot_of(c, at), at), pieces * c->codes.piece, c->codes.row};
    if (c && c->kept_bits) spans[count++] = (Span){kept_at(c, at), pieces * c->kept.piece, c->kept.row};
    return count;
}

static void release(PyObject *capsule) {
    Coder *c = PyCapsule_GetPointer(capsule, PORT_NAME);
    for (int i = 0; i < ARRAYS; i++) PyBuffer_Release(c->views + i);
    Py_XDECREF(c->held), PyMem_Free(c);
}

/* Whether `view` is [places, rows, bytes], with room in each row for the port's pieces. */
static int holds(const Py_buffer *view, const Port *port, size_t bytes) {
    return view->obj && view->ndim == 3 && view->itemsize == 1 && view->shape[1] == port->rows &&
           (size_t)view->shape[2] >= port->pieces * bytes && (!view->len || view->strides[2] == 1);
}

static int is_usable(const Coder *c) {
    const Py_buffer *v = c->views;
    const Port *p = &c->port;
    int usable = c->action != ANSWER || v[FIGURES].len == 16 * p->rows;
    if (c->action == PAY) usable &= c->kept_bits == LEDGER && v[FIGURES].len == (Py_ssize_t)sizeof(Terms) * p->places;
    if (c->action != ADD) {
        usable &= 1ull << c->bits % 64 & 0x10001157Cull && holds(v + CODES, p, code_bytes(c->bits));
        usable &= v[SLOTS].len == 4 * p->places && (!v[UNITS].obj || v[UNITS].len == 4 * p->places);
        for (Py_ssize_t i = 0; usable && i < p->places; i++) usable = ((int32_t *)v[SLOTS].buf)[i] < v[CODES].shape[0];
    }
    if (c->kept_bits)
        usable = usable && (c->kept_bits == 8 || c->kept_bits == 16 || c->kept_bits == WHOLE || c->action == PAY) &&
                 holds(v + KEPT, p, kept_bytes(c->kept_bits)) && !(c->packed && c->action == ADD) &&
                 v[KEPT].shape[0] == (c->packed ? v[CODES].shape[0] : p->places) &&
                 v[DAMAGED].len == p->places && v[VERSIONS].len == 4 * p->places;
    return usable && !(c->also && memcmp(&c->also->port, p, sizeof(Port)));
}

static PyObject *port(PyObject *self, PyObject *args) {
    Coder *c = PyMem_Calloc(1, sizeof(Coder));
    PyObject *capsule = c ? PyCapsule_New(c, PORT_NAME, release) : PyErr_NoMemory(), *a[ARRAYS], *also;
    int made = capsule && PyArg_ParseTuple(
        args, "i(nnn)(iOOO)(iOOIO(Li)p)(Ofp)O", &c->action, &c->port.places, &c->port.rows, &c->port.pieces,
        &c->bits, a + CODES, a + SLOTS, a + UNITS, &c->kept_bits, a + KEPT, a + VERSIONS, &c->version,
        a + DAMAGED, &c->origin.place, &c->origin.row, &c->packed, a + FIGURES, &c->transient,
        &c->port.takes_momentum, &also);
    for (int i = 0; made && i < ARRAYS; i++)
        made = a[i] == Py_None ||
               !PyObject_GetBuffer(a[i], c->views + i, i == CODES || i == KEPT ? PyBUF_STRIDED : PyBUF_CONTIG);
    if (made) {
        c->also = (const Coder *)port_of(c->held = Py_NewRef(also));
        c->port.pass = c->action == OPEN ? pass_open : c->action == SEND ? pass_send
                       : c->action == PAY ? pass_pay : c->action == ANSWER ? pass_answer : pass_add;
        c->port.touches = touches;
    }
    if (made && is_usable(c)) {
        c->codes = pieces_of(c->views + CODES, code_bytes(c->bits));
        c->kept = pieces_of(c->views + KEPT, kept_bytes(c->kept_bits));
        return capsule;
    }
    if (made) PyErr_SetString(PyExc_ValueError, "the port's arrays do not match");
    Py_XDECREF(capsule);
    return NULL;
}

/* Passes the rows of `values[places, rows, width]` through one port or two, and writes them back. */
static PyObject *pass_rows(PyObject *self, PyObject *args) {
    PyObject *first, *second, *array;
    Py_buffer BORROWED(view);
    int writes;
    if (!PyArg_ParseTuple(args, "OOOp", &first, &second, &array, &writes) ||
        PyObject_GetBuffer(array, &view, writes ? PyBUF_RECORDS : PyBUF_RECORDS_RO))
        return NULL;
    const Port *ports[2] = {port_of(first), port_of(second)};
    int usable = ports[0] && view.ndim == 3 && !strcmp(view.format, "f") && (view.shape[2] < 2 || view.strides[2] == 4);
    for (int i = 0; i < 2 && usable && ports[i]; i++)
        usable = !ports[i]->takes_momentum && ports[i]->places == view.shape[0] && ports[i]->rows == view.shape[1] &&
                 ports[i]->pieces == (view.shape[2] + PIECE - 1) / PIECE;
    if (!usable) return PyErr_Format(PyExc_ValueError, "the values do not match the ports");
    Py_BEGIN_ALLOW_THREADS
    _Alignas(64) float piece[PIECE];
    const Pieces rows = pieces_of(&view, 4 * PIECE);
    for (Where at = {0}; at.place < view.shape[0]; at.place++)
        for (at.row = 0; at.row < view.shape[1]; at.row++)
            for (at.piece = 0; at.piece < ports[0]->pieces; at.piece++) {
                const Coder *c = (const Coder *)ports[0];
                if (c->action != ADD && slot_of(c, at) < 0) break;
                char *values = address(&rows, at.place, at);
                size_t bytes = 4 * Py_MIN(PIECE, view.shape[2] - at.piece * PIECE);
                if (c->action != OPEN) memcpy(piece, values, bytes), memset((char *)piece + bytes, 0, 4 * PIECE - bytes);
                for (int i = 0; i < 2 && ports[i]; i++) ports[i]->pass(ports[i], at, piece);
                if (writes) memcpy(values, piece, bytes);
            }
    Py_END_ALLOW_THREADS
    return Py_NewRef(Py_None);
}

FOR_EACH_CPU static void verify_pieces(const Coder *c) {
    for (Where at = {0}; at.place < c->port.places; at.place++)
        for (at.row = 0; at.row < c->port.rows; at.row++)
            for (at.piece = 0; at.piece < c->port.pieces; at.piece++) {
                const char *kept = kept_at(c, at);
                if (c->kept_bits == 16) is_sound(c, at, kept, 16);
                else c->kept_bits == 8 ? is_sound(c, at, kept, 8) : is_sound(c, at, kept, WHOLE);
            }
}

/* Notes which places of a port's table are damaged, and changes nothing in it. */
static PyObject *verify(PyObject *self, PyObject *args) {
    PyObject *capsule;
    if (!PyArg_ParseTuple(args, "O", &capsule)) return NULL;
    const Coder *c = (const Coder *)port_of(capsule);
    if (!c || !c->kept_bits) return PyErr_Format(PyExc_ValueError, "the port has no table");
    Py_BEGIN_ALLOW_THREADS
    verify_pieces(c);
    Py_END_ALLOW_THREADS
    return Py_NewRef(Py_None);
}

/* Copies `count` pieces of this room, without their slack on one side. Returns that side's bytes,
 * or -1 if there are more than `most`. */
static Py_ssize_t copy_pieces(char *roomy, char *tight, Py_ssize_t count, Py_ssize_t most, int room, int spreads) {
    Py_ssize_t used = 0;
    for (; count; count--, roomy += code_bytes(room)) {
        const char *from = spreads ? tight + used : roomy;
        char *to = spreads ? roomy : tight + used;
        if (used + 2 > most) return -1;
        const int bits = width_in(head_of(from), room);
        if ((used += code_bytes(bits)) > most) return -1;
        memcpy(to, from, 2);
        for (int run = 0; run < bits; run++) ((Run *)(to + 2))[run] = ((const Run *)(from + 2))[run];
    }
    return used;
}

/* Joins a list of arrays of codes in `out`, and returns the bytes that they take there. */
static PyObject *squeeze(PyObject *self, PyObject *args) {
    PyObject *list;
    Py_buffer BORROWED(out);
    int room;
    if (!PyArg_ParseTuple(args, "O!w*i", &PyList_Type, &list, &out, &room)) return NULL;
    Py_ssize_t count = PyList_Size(list), taken = 0, used = 0 < room && room <= 16 ? 0 : -1;
    Py_buffer *parts = PyMem_Calloc(count + 1, sizeof(Py_buffer));
    if (!parts) return PyErr_NoMemory();
    while (taken < count && !PyObject_GetBuffer(PyList_GetItem(list, taken), parts + taken, PyBUF_SIMPLE)) taken++;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0, piece = code_bytes(room), more; i < taken && used >= 0; i++) {
        more = copy_pieces(parts[i].buf, (char *)out.buf + used, parts[i].len / piece, out.len - used, room, 0);
        used = more < 0 || parts[i].len % piece ? -1 : used + more;
    }
    Py_END_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < taken; i++) PyBuffer_Release(parts + i);
    PyMem_Free(parts);
    if (taken < count) return NULL;
    return used < 0 ? PyErr_Format(PyExc_ValueError, "these are no whole pieces") : PyLong_FromSsize_t(used);
}

/* The reverse. Returns whether the codes were exactly as many as `out` has room for. */
static PyObject *spread(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(tight), BORROWED(out);
    int room;
    if (!PyArg_ParseTuple(args, "y*w*i", &tight, &out, &room)) return NULL;
    Py_ssize_t used = -1, piece = code_bytes(room);
    Py_BEGIN_ALLOW_THREADS
    if (0 < room && room <= 16 && out.len % piece == 0)
        used = copy_pieces(out.buf, tight.buf, out.len / piece, tight.len, room, 1);
    Py_END_ALLOW_THREADS
    return PyBool_FromLong(used == tight.len);
}

MODULE(_codes, METHOD(port), METHOD(squeeze), METHOD(spread), METHOD(pass_rows), METHOD(verify))
