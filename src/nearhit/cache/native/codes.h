/* The ports that round differences and keep entries. `local/codes.py` describes them.
 *
 * Each build has its own LANES, and all give the same codes and tables. */
#include "rice.h"
#include "table.h"

enum { OPEN, SEND, ANSWER, ADD, PAY };
enum { LATER = 2 }; /* places */
enum { CODES, SLOTS, UNITS, FACTORS, FIGURES, ARRAYS };

typedef struct Coder {
    Port port;
    int action, bits;
    float transient;                 /* the share of its values that ADD gives on top, and doesn't keep */
    float repaid, on_debt, on_owed;  /* an ANSWER's `Repayment` */
    const struct Coder *also;        /* more codes, for OPEN to add */
    Pieces codes;
    Table table, dues, trend;
    PyObject *held;
    Py_buffer views[ARRAYS];
} Coder;

INLINE Py_ssize_t slot_of(const Coder *c, Where at) { return ((int32_t *)c->views[SLOTS].buf)[at.place]; }

INLINE char *codes_at(const Coder *c, Where at) { return address(&c->codes, slot_of(c, at), at); }

INLINE char *piece_of(const Coder *c, const Table *t, Where at) { return address(&t->pieces, at.place, at); }

INLINE void request(const char *first, const size_t bytes) {
    UNROLLED for (size_t at = 0; at < bytes + 63; at += 64) __builtin_prefetch(first + Py_MIN(at, bytes - 1));
}

/* The transform along z goes from place to place, which no processor foresees. It asks for all of
 * them beforehand, but they may not fit the core's cache. Turns leave out every other place. */
INLINE void request_later_place(const Coder *c, Where at, const int room, const int with_dues) {
    if ((at.place += LATER) >= c->port.places || slot_of(c, at) < 0) return;
    request(codes_at(c, at), code_bytes(room));
    if (c->table.bits) request(piece_of(c, &c->table, at), kept_bytes(WHOLE));
    if (c->trend.bits) request(piece_of(c, &c->trend, at), kept_bytes(TREND));
    if (with_dues) request(piece_of(c, &c->dues, at), kept_bytes(DUES));
}

#include "rounding.h"

#include "ledger.h"

INLINE void pass_send(const Coder *c, Where at, Floats *given, const int kind) {
    if (!c->table.bits) return encode(c, at, given, kind);
    Floats sent[VECTORS];
    char *kept = piece_of(c, &c->table, at);
    if (c->table.bits == TREND) { /* it keeps only what the rounding loses */
        Words made[VECTORS / 4];
        const char *lost = to_build_on(&c->table, at, kept, TREND);
        EACH_VECTOR sent[i] = given[i] += levels_at(lost, i, 8) * *units_of(lost, TREND);
        encode(c, at, sent, kind);
        EACH_VECTOR sent[i] = given[i] - sent[i];
        const float unit = furthest(peaks(sent)) * (1 / MOST_LEVEL);
        narrow(sent, inverse_of(unit), made, 8);
        return seal(&c->table, at, kept, made, &unit, TREND);
    }
    const Floats *old = (const Floats *)to_build_on(&c->table, at, kept, WHOLE);
    EACH_VECTOR sent[i] = given[i] - old[i];
    encode(c, at, sent, kind);
    EACH_VECTOR given[i] = sent[i] += old[i];
    seal(&c->table, at, kept, (const Words *)sent, NULL, WHOLE);
}

/* A writer has a function for each kind of codes, in which its piece stays in registers. */
typedef int Pass(const Port *, Where, float *);
#define WRITER(name, kind)                                                 \
    static int name##_##kind(const Port *port, Where at, float *given) {   \
        if (slot_of((const Coder *)port, at) < 0) return 0;                \
        return name((const Coder *)port, at, (Floats *)given, kind), 1;    \
    }
#define WRITERS(name)                                                              \
    WRITER(name, 0) WRITER(name, 8) WRITER(name, 9) WRITER(name, 16) WRITER(name, 17) \
    static Pass *const name##s[] = {name##_0, [8] = name##_8, name##_9, [16] = name##_16, name##_17};
WRITERS(pass_send) WRITERS(pass_pay) WRITERS(pass_answer)

static int pass_add(const Port *port, Where at, float *values) {
    const Coder *c = (const Coder *)port;
    Floats sums[VECTORS], *given = (Floats *)values;
    char *kept = address(&c->table.pieces, at.place, at);
    const Floats *old = (const Floats *)to_build_on(&c->table, at, kept, WHOLE);
    const float transient = c->transient;
    EACH_VECTOR sums[i] = given[i] + old[i];
    if (transient) EACH_VECTOR given[i] = sums[i] + transient * given[i];
    else EACH_VECTOR given[i] = sums[i];
    seal(&c->table, at, kept, (const Words *)sums, NULL, WHOLE);
    return 1;
}

static int pass_open(const Port *port, Where at, float *values) {
    _Alignas(64) float more[PIECE];
    int found = 0;
    for (const Coder *c = (const Coder *)port; c; c = c->also) {
        if (slot_of(c, at) < 0) continue;
        decode(c, at, found ? more : values);
        if (found++) EACH_VALUE values[i] += more[i];
    }
    return found;
}

static int touches(const Port *port, Where at, int pieces, Span spans[MOST_SPANS]) {
    const Coder *c = (const Coder *)port;
    while (c && c->action != ADD && slot_of(c, at) < 0) c = c->also;
    if (!c) return 0;
    const Table *tables[] = {&c->table, &c->trend, uses_dues(c, at) ? &c->dues : NULL};
    Span *next = spans;
    if (c->action != ADD) *next++ = (Span){codes_at(c, at), pieces * c->codes.piece, c->codes.row};
    for (int i = 0; i < 3; i++)
        if (tables[i] && tables[i]->bits)
            *next++ = (Span){piece_of(c, tables[i], at), pieces * tables[i]->pieces.piece, tables[i]->pieces.row};
    return next - spans;
}

static void release(PyObject *capsule) {
    Coder *c = PyCapsule_GetPointer(capsule, PORT_NAME);
    for (int i = 0; i < ARRAYS; i++) PyBuffer_Release(c->views + i);
    release_table(&c->table), release_table(&c->dues), release_table(&c->trend);
    Py_XDECREF(c->held), PyMem_Free(c);
}

static int is_usable(const Coder *c) {
    const Py_buffer *v = c->views;
    const Port *p = &c->port;
    const Py_ssize_t slots = v[CODES].obj && v[CODES].ndim ? v[CODES].shape[0] : 0;
    const int kept = c->action == ANSWER ? OWED : c->action == SEND && c->table.bits == TREND ? TREND : WHOLE;
    int usable = fits(&c->table, kept, p) && fits(&c->trend, TREND, p);
    usable &= fits(&c->dues, DUES, p) && (c->action == PAY || !c->dues.bits);
    if (c->action == PAY || c->action == ADD) usable &= c->table.bits != 0;
    if (c->action == ANSWER) usable &= v[FIGURES].len == 16 * p->rows;
    if (c->action == PAY) usable &= v[FIGURES].len == (Py_ssize_t)sizeof(Terms) * p->places;
    if (c->trend.bits) usable &= v[FACTORS].len == 4 * TREND_FACTORS * p->places;
    if (c->action != ADD) {
        usable &= 1ull << c->bits % 64 & 0x10001557Cull && holds(v + CODES, p, slots, code_bytes(c->bits));
        usable &= v[SLOTS].len == 4 * p->places;
        if (v[UNITS].obj) usable &= v[UNITS].len == 4 * p->places && (c->bits == 8 || c->bits == 16);
        for (Py_ssize_t i = 0; usable && i < p->places; i++) usable = ((int32_t *)v[SLOTS].buf)[i] < slots;
    }
    return usable && !(c->also && (c->also->action != OPEN || c->also->port.places != p->places ||
                                   c->also->port.rows != p->rows || c->also->port.pieces != p->pieces));
}

static PyObject *port(PyObject *self, PyObject *args) {
    Coder *c = PyMem_Calloc(1, sizeof(Coder));
    PyObject *capsule = c ? PyCapsule_New(c, PORT_NAME, release) : PyErr_NoMemory(), *a[ARRAYS], *also;
    int made = capsule && PyArg_ParseTuple(
        args, "i(nnn)(iOOO(O&O))O&O&(Ofp(fff))O", &c->action, &c->port.places, &c->port.rows, &c->port.pieces,
        &c->bits, a + CODES, a + SLOTS, a + UNITS, take_table, &c->trend, a + FACTORS, take_table, &c->table,
        take_table, &c->dues, a + FIGURES, &c->transient, &c->port.takes_momentum,
        &c->repaid, &c->on_debt, &c->on_owed, &also);
    for (int i = 0; made && i < ARRAYS; i++)
        made = a[i] == Py_None || !PyObject_GetBuffer(a[i], c->views + i, i == CODES ? PyBUF_STRIDED : PyBUF_CONTIG);
    if (made) {
        c->also = (const Coder *)port_of(c->held = Py_NewRef(also));
        c->port.touches = touches;
    }
    if (made && is_usable(c)) {
        Pass *const *writers = c->action == SEND ? pass_sends : c->action == PAY ? pass_pays : pass_answers;
        const int kind = c->views[UNITS].obj ? c->bits + !!c->trend.bits : 0;
        c->port.pass = c->action == OPEN ? pass_open : c->action == ADD ? pass_add : writers[kind];
        c->codes = pieces_of(c->views + CODES, code_bytes(c->bits));
        return capsule;
    }
    if (made) PyErr_SetString(PyExc_ValueError, "the port's arrays do not match");
    Py_XDECREF(capsule);
    return NULL;
}

INLINE void copy_piece(void *to, const void *from, size_t bytes) {
    if (bytes < 4 * PIECE) memcpy(to, from, bytes);
    else EACH_VECTOR ((Words *)to)[i] = ((const Words *)from)[i];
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
                if (c->action != OPEN) copy_piece(piece, values, bytes), memset((char *)piece + bytes, 0, 4 * PIECE - bytes);
                for (int i = 0; i < 2 && ports[i]; i++) ports[i]->pass(ports[i], at, piece);
                if (writes) copy_piece(values, piece, bytes);
            }
    Py_END_ALLOW_THREADS
    return Py_NewRef(Py_None);
}

static void verify_pieces(const Coder *c) {
    for (Where at = {0}; at.place < c->port.places; at.place++)
        for (at.row = 0; at.row < c->port.rows; at.row++)
            for (at.piece = 0; at.piece < c->port.pieces; at.piece++)
                to_build_on(&c->table, at, address(&c->table.pieces, at.place, at), WHOLE);
}

/* Notes which places of an adder's table are damaged, and changes nothing in it. */
static PyObject *verify(PyObject *self, PyObject *args) {
    PyObject *capsule;
    if (!PyArg_ParseTuple(args, "O", &capsule)) return NULL;
    const Coder *c = (const Coder *)port_of(capsule);
    if (!c || c->action != ADD) return PyErr_Format(PyExc_ValueError, "the port is no adder");
    Py_BEGIN_ALLOW_THREADS
    verify_pieces(c);
    Py_END_ALLOW_THREADS
    return Py_NewRef(Py_None);
}

/* The widest build that this processor can run. */
static PyObject *most_lanes(PyObject *self, PyObject *args) {
    int lanes = 4;
#ifdef __x86_64__
#define HAS __builtin_cpu_supports
    if (HAS("avx2") && HAS("fma") && HAS("bmi2")) lanes = HAS("avx512vbmi2") && HAS("avx512vl") && HAS("avx512dq") ? 16 : 8;
#endif
    return PyLong_FromLong(lanes);
}

#define CODES_MODULE(name) \
    MODULE(name, METHOD(most_lanes), METHOD(port), METHOD(pass_rows), METHOD(verify), METHOD(squeeze), METHOD(spread))
