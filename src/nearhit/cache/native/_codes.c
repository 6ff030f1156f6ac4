/* The ports that round differences and keep entries. `local/codes.py` describes them. */
#include "../../ports.h"
#include "native.h"

enum { OPEN, SEND, ANSWER, ADD };
enum { CODES, SLOTS, KEPT, VERSIONS, DAMAGED, FIGURES, ARRAYS };
enum { WHOLE = 32, RUN = 8, TINY = 0x05000000 };

#define EACH_VALUE for (int i = 0; i < PIECE; i++)
#define NEAREST 12582912.0f /* adding it to a float leaves the nearest integer in the low bits */

typedef union {
    uint32_t bits;
    float value;
} Word;
typedef int32_t Bits __attribute__((may_alias));
typedef uint16_t Run __attribute__((vector_size(2 * RUN), aligned(1), may_alias));

/* A piece of an entry: 16-bit multiples of a unit, or floats. A checksum follows either. */
typedef struct {
    int16_t counts[PIECE];
    float unit;
} Narrow;

typedef struct Coder {
    Port port;
    int action, bits, kept_bits;
    uint32_t version;
    float lead;               /* the share of its values that ANSWER pays in advance */
    Where origin;             /* of this port's arrays in the whole table */
    const struct Coder *also; /* more codes, for OPEN to add */
    PyObject *held;
    Py_buffer views[ARRAYS];
} Coder;

INLINE size_t code_bytes(int bits) { return bits == WHOLE ? 4 * PIECE : 2 + PIECE / 8 * bits; }
INLINE size_t kept_bytes(int bits) { return (bits == WHOLE ? 4 * PIECE : sizeof(Narrow)) + 4; }

INLINE char *address(const Py_buffer *view, Py_ssize_t place, Where at, size_t bytes) {
    return (char *)view->buf + place * view->strides[0] + at.row * view->strides[1] + at.piece * bytes;
}

INLINE char *codes_at(const Coder *c, Where at) {
    Py_ssize_t slot = c->views[CODES].obj ? ((int32_t *)c->views[SLOTS].buf)[at.place] : -1;
    return slot < 0 ? NULL : address(c->views + CODES, slot, at, code_bytes(c->bits));
}

INLINE char *kept_at(const Coder *c, Where at) {
    return c->kept_bits ? address(c->views + KEPT, at.place, at, kept_bytes(c->kept_bits)) : NULL;
}

/* Magnitudes are ordered as their bits are, with NaN last. */
INLINE float largest(const float *values) {
    int32_t top = 0;
#pragma omp simd reduction(max : top)
    EACH_VALUE top = Py_MAX(top, ((const Bits *)values)[i] & INT32_MAX);
    return (Word){.bits = top}.value;
}

/* Lane j of the packed runs holds the levels j, j + RUN, ... side by side. */
INLINE void move_levels(Run *levels, Run *packed, const int bits, const int packing) {
    Run word = {0};
    UNROLLED for (int r = 0; r < PIECE / RUN; r++) {
        const int at = r * bits / 16, low = r * bits % 16, crosses = low + bits > 16;
        if (packing) {
            word |= levels[r] << low;
            if (low + bits >= 16) packed[at] = word, word = crosses ? levels[r] >> (16 - low) : (Run){0};
        } else {
            word = packed[at] >> low | (crosses ? packed[at + 1] << (16 - low) : (Run){0});
            levels[r] = word & (uint16_t)((1 << bits) - 1);
        }
    }
}

INLINE void move_any_levels(uint16_t *levels, char *packed, int bits, const int packing) {
#define WIDTH(b) case b: move_levels((Run *)levels, (Run *)packed, b, packing); break;
    switch (bits) { WIDTH(2) WIDTH(3) WIDTH(4) WIDTH(5) WIDTH(6) WIDTH(8) WIDTH(10) WIDTH(12) WIDTH(16) }
}

/* Codes are the top 16 bits of a unit, then levels that count units from the lowest. `values`
 * become what `decode` will give, bit for bit. */
INLINE void encode(float *restrict values, char *codes, int bits) {
    if (bits == WHOLE) return (void)memcpy(codes, values, 4 * PIECE);
    _Alignas(64) uint16_t levels[PIECE];
    const float middle = (1 << (bits - 1)) - 0.5f;
    Word unit = {.value = largest(values) * (1.001f / (middle + 0.5f))};
    unit.bits = unit.bits < TINY ? 0 : (Py_MIN(unit.bits, 0x7FC00000u) + 0xFFFF) & 0x7FFF0000;
    const float inverse = unit.bits ? 1 / unit.value : 0;
    EACH_VALUE {
        float level = (values[i] * inverse + middle) + NEAREST;
        levels[i] = (Word){.value = level}.bits;
        values[i] = ((level - NEAREST) - middle) * unit.value;
    }
    memcpy(codes, &(uint16_t){unit.bits >> 16}, 2);
    move_any_levels(levels, codes + 2, bits, 1);
}

INLINE void decode(float *restrict values, char *codes, int bits) {
    if (bits == WHOLE) return (void)memcpy(values, codes, 4 * PIECE);
    _Alignas(64) uint16_t levels[PIECE], top;
    memcpy(&top, codes, 2);
    const float middle = (1 << (bits - 1)) - 0.5f, unit = (Word){(uint32_t)top << 16}.value;
    move_any_levels(levels, codes + 2, bits, 0);
    EACH_VALUE values[i] = (levels[i] - middle) * unit;
}

/* Each word is mixed one-to-one, so no change to a single word escapes. The place and the version
 * count too, which catches a piece that is misplaced, out of date or was never written. */
INLINE uint32_t checksum(const Coder *c, Where at, uint32_t version, const char *kept, const int bits) {
    const Bits *words = (const Bits *)kept;
    uint32_t sum = (c->origin.place + at.place) * 0x2545F491u + (c->origin.row + at.row) * 0x1B873593u +
                   at.piece * 0xCC9E2D51u + version * 0x27D4EB2Fu + (bits == 16 ? words[PIECE / 2] : 0);
#pragma omp simd reduction(+ : sum)
    for (uint32_t i = 0; i < PIECE * bits / 32; i++)
        sum += (words[i] ^ (uint32_t)words[i] >> 15) * (0x9E3779B1u + i * 0x85EBCA6Au);
    return sum;
}

INLINE int is_sound(const Coder *c, Where at, uint32_t version, const int bits) {
    const char *kept = kept_at(c, at);
    if (checksum(c, at, version, kept, bits) == *(uint32_t *)(kept + kept_bytes(bits) - 4)) return 1;
    ((char *)c->views[DAMAGED].buf)[at.place] = 1;
    return 0;
}

/* A damaged piece is noted, and reads as zeros. */
INLINE void load_kept(const Coder *c, Where at, float *restrict values, const int bits) {
    const char *kept = kept_at(c, at);
    uint32_t version = bits ? ((uint32_t *)c->views[VERSIONS].buf)[at.place] : 0;
    if (!version) return (void)memset(values, 0, 4 * PIECE);
    if (!is_sound(c, at, version, bits)) return (void)memset(values, 0, 4 * PIECE);
    const Narrow *narrow = (const Narrow *)kept;
    EACH_VALUE values[i] = bits == WHOLE ? ((const float *)kept)[i] : narrow->counts[i] * narrow->unit;
}

INLINE void store_kept(const Coder *c, Where at, const float *restrict values, const int bits) {
    char *kept = kept_at(c, at);
    if (bits == WHOLE) memcpy(kept, values, 4 * PIECE);
    if (bits == 16) {
        Narrow *narrow = (Narrow *)kept;
        const float unit = largest(values) * (1 / 32767.0f), inverse = unit > 1e-35f ? 1 / unit : 0;
        EACH_VALUE narrow->counts[i] = (Word){.value = values[i] * inverse + NEAREST}.bits;
        narrow->unit = unit;
    }
    if (bits) *(uint32_t *)(kept + kept_bytes(bits) - 4) = checksum(c, at, c->version, kept, bits);
}

INLINE void update(const Coder *c, Where at, float *restrict values, const int kept_bits) {
    _Alignas(64) float old[PIECE];
    load_kept(c, at, old, kept_bits);
    if (c->action == ANSWER) {
        double *figures = c->views[FIGURES].buf;
        float squares = 0, sample = values[(at.row * 37 + at.piece * 59) % PIECE];
#pragma omp simd reduction(+ : squares)
        EACH_VALUE squares += values[i] * values[i];
        figures[0] += squares, figures[1 + at.row] += mix(at.piece) & 1 ? sample : -sample;
        EACH_VALUE old[i] += values[i], values[i] = old[i] + c->lead * values[i];
        encode(values, codes_at(c, at), c->bits);
        EACH_VALUE values[i] = old[i] - values[i];
    } else {
        if (c->action == SEND) {
            EACH_VALUE values[i] -= old[i];
            encode(values, codes_at(c, at), c->bits);
        }
        __asm__("" ::: "memory"); /* or a fused product could differ from the receiver's sum */
        EACH_VALUE values[i] += old[i];
    }
    store_kept(c, at, values, kept_bits);
}

FOR_EACH_CPU static int pass_update(const Port *port, Where at, float *values) {
    const Coder *c = (const Coder *)port;
    if (c->action != ADD && !codes_at(c, at)) return 0;
    if (c->kept_bits == 16) update(c, at, values, 16);
    else if (c->kept_bits == WHOLE) update(c, at, values, WHOLE);
    else update(c, at, values, 0);
    return 1;
}

FOR_EACH_CPU static int pass_open(const Port *port, Where at, float *values) {
    _Alignas(64) float more[PIECE];
    int found = 0;
    for (const Coder *c = (const Coder *)port; c; c = c->also) {
        char *codes = codes_at(c, at);
        if (!codes) continue;
        decode(found ? more : values, codes, c->bits);
        if (found++) EACH_VALUE values[i] += more[i];
    }
    return found;
}

static int touches(const Port *port, Where at, const float **chunks) {
    const Coder *c = (const Coder *)port;
    char *codes = codes_at(c, at), *kept = codes || c->action == ADD ? kept_at(c, at) : NULL;
    int count = 0;
    for (size_t i = 0; codes && i < code_bytes(c->bits); i += 128) chunks[count++] = (float *)(codes + i);
    for (size_t i = 0; kept && i < kept_bytes(c->kept_bits); i += 128) chunks[count++] = (float *)(kept + i);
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
    int usable = c->action != ANSWER || v[FIGURES].len == 8 * (1 + p->rows);
    if (c->action != ADD) {
        usable &= 1ull << c->bits % 64 & 0x10001157Cull && holds(v + CODES, p, code_bytes(c->bits));
        usable &= v[SLOTS].len == 4 * p->places;
        for (Py_ssize_t i = 0; usable && i < p->places; i++) usable = ((int32_t *)v[SLOTS].buf)[i] < v[CODES].shape[0];
    }
    if (c->kept_bits)
        usable &= (c->kept_bits == 16 || c->kept_bits == WHOLE) && v[DAMAGED].len == p->places &&
                  holds(v + KEPT, p, kept_bytes(c->kept_bits)) && v[KEPT].shape[0] == p->places &&
                  v[VERSIONS].len == 4 * p->places;
    return usable && !(c->also && memcmp(&c->also->port, p, sizeof(Port)));
}

static PyObject *port(PyObject *self, PyObject *args) {
    Coder *c = PyMem_Calloc(1, sizeof(Coder));
    PyObject *capsule = c ? PyCapsule_New(c, PORT_NAME, release) : PyErr_NoMemory(), *a[ARRAYS], *also;
    int made = capsule && PyArg_ParseTuple(
        args, "i(nnn)(iOO)(iOOIO(Li))(Of)O", &c->action, &c->port.places, &c->port.rows, &c->port.pieces,
        &c->bits, a + CODES, a + SLOTS, &c->kept_bits, a + KEPT, a + VERSIONS, &c->version,
        a + DAMAGED, &c->origin.place, &c->origin.row, a + FIGURES, &c->lead, &also);
    for (int i = 0; made && i < ARRAYS; i++)
        made = a[i] == Py_None ||
               !PyObject_GetBuffer(a[i], c->views + i, i == CODES || i == KEPT ? PyBUF_STRIDED : PyBUF_CONTIG);
    if (made) {
        c->port.pass = c->action == OPEN ? pass_open : pass_update, c->port.touches = touches;
        c->also = (const Coder *)port_of(c->held = Py_NewRef(also));
        if (is_usable(c)) return capsule;
        PyErr_SetString(PyExc_ValueError, "the port's arrays do not match");
    }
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
        usable = ports[i]->places == view.shape[0] && ports[i]->rows == view.shape[1] &&
                 ports[i]->pieces == (view.shape[2] + PIECE - 1) / PIECE;
    if (!usable) return PyErr_Format(PyExc_ValueError, "the values do not match the ports");
    Py_BEGIN_ALLOW_THREADS
    _Alignas(64) float piece[PIECE];
    for (Where at = {0}; at.place < view.shape[0]; at.place++)
        for (at.row = 0; at.row < view.shape[1]; at.row++)
            for (at.piece = 0; at.piece < ports[0]->pieces; at.piece++) {
                const Coder *c = (const Coder *)ports[0];
                if (c->action != ADD && !codes_at(c, at)) break;
                char *values = address(&view, at.place, at, 4 * PIECE);
                size_t bytes = 4 * Py_MIN(PIECE, view.shape[2] - at.piece * PIECE);
                if (c->action != OPEN) memcpy(piece, values, bytes), memset((char *)piece + bytes, 0, 4 * PIECE - bytes);
                for (int i = 0; i < 2 && ports[i]; i++) ports[i]->pass(ports[i], at, piece);
                if (writes) memcpy(values, piece, bytes);
            }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

FOR_EACH_CPU static void verify_pieces(const Coder *c) {
    for (Where at = {0}; at.place < c->port.places; at.place++) {
        uint32_t version = ((uint32_t *)c->views[VERSIONS].buf)[at.place];
        for (at.row = 0; version && at.row < c->port.rows; at.row++)
            for (at.piece = 0; at.piece < c->port.pieces; at.piece++)
                c->kept_bits == 16 ? is_sound(c, at, version, 16) : is_sound(c, at, version, WHOLE);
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
    Py_RETURN_NONE;
}

MODULE(_codes, METHOD(port), METHOD(pass_rows), METHOD(verify))
