/* Tables, whose pieces are kept from one iteration to the next. Each ends with a checksum. */
#pragma once
#include "piece.h"

enum { TREND = 8, DUES = 16, OWED = 24 }; /* the bits for each value, besides WHOLE */

/* Where the pieces of an array [places, rows, bytes] lie. */
typedef struct {
    char *first;
    Py_ssize_t place, row, piece; /* strides */
} Pieces;

typedef struct {
    int bits;
    uint32_t version; /* of what is written */
    Where origin;     /* of these bytes in the whole table */
    Pieces pieces;
    Py_buffer array, versions, damaged;
} Table;

/* A piece has floats, or else integers and then their unit, or two units. */
INLINE int units_in(int bits) { return bits == WHOLE ? 0 : bits == DUES ? 2 : 1; }

INLINE size_t kept_bytes(int bits) { return PIECE / 8 * bits + 4 * units_in(bits) + 4; }

INLINE const Float *units_of(const char *kept, int bits) { return (const Float *)(kept + PIECE / 8 * bits); }

INLINE Pieces pieces_of(const Py_buffer *view, size_t bytes) {
    return view->obj && view->ndim == 3 ? (Pieces){view->buf, view->strides[0], view->strides[1], bytes} : (Pieces){0};
}

INLINE char *address(const Pieces *p, Py_ssize_t place, Where at) {
    return p->first + place * p->place + at.row * p->row + at.piece * p->piece;
}

/* Of what is read. Zero if there is nothing yet. */
INLINE uint32_t version_at(const Table *t, Where at) { return ((uint32_t *)t->versions.buf)[at.place]; }

enum { LINE = 16 }; /* words */

/* For the halves of a word in each line. Within four lines, no like errors cancel, nor any two bits. */
static const uint32_t WEIGHTS[] = {0x5E4960C1, 0x70557CD5, 0x423B4939, 0x74AB7CB7, 0x4FF353F5, 0x779F5B17, 0x517B74F9, 0x50735A31};
static const uint32_t FACTORS_OF_COLUMNS[LINE] = {
    0xAA84DA87, 0x93E70941, 0x2493D23B, 0x169D3B5F, 0xDFBDBF11, 0xC4D7D86B, 0xD917A2D9, 0x91278671,
    0xD435EFB3, 0x5F22B777, 0x7CA4A7B9, 0xCD390F3D, 0x2DBD87B1, 0x58C44A51, 0x2DDC6B6B, 0x7CD6E90B};

/* Over a piece's bytes, and over its place and version, which catch one that is misplaced, out of
 * date or was never written. Each column of words is added up with weights and then scrambled, so
 * a change of any one half of a word always shows. */
INLINE uint32_t checksum(const Table *t, Where at, uint32_t version, const Words *words, const Float *units, const int bits) {
    uint32_t rest = version * 0x9E3779B1u + (t->origin.place + at.place) * 0x85EBCA77u +
                    (t->origin.row + at.row) * 0xC2B2AE3Du + at.piece * 0x27D4EB2Fu;
    for (int u = 0; u < units_in(bits); u++) rest = ((rest ^ rest >> 15) + (Word){.value = units[u]}.bits) * 0x165667B1u;
    Words all = {0};
    UNROLLED for (int part = 0; part < LINE / LANES; part++) {
        Words sums[2] = {{0}};
        UNROLLED for (int line = 0; line < PIECE * bits / 32 / LINE; line++)
            sums[line / 4] += weighed(words[line * LINE / LANES + part], WEIGHTS[line]);
        const Words column = sums[0] + (sums[1] << 13 | sums[1] >> 19);
        all += (column ^ column >> 15) * ((const Words *)FACTORS_OF_COLUMNS)[part];
    }
    return total(all) + (rest ^ rest >> 15);
}

/* The piece itself, or zeros if the table doesn't hold it yet or it is damaged, which is noted. */
INLINE const char *to_build_on(const Table *t, Where at, const char *kept, const int bits) {
    _Alignas(64) static const char zeros[4 * PIECE];
    const uint32_t version = version_at(t, at), sum = *(const Bits *)(kept + kept_bytes(bits) - 4);
    if (RARELY(!version)) return zeros;
    if (!RARELY(checksum(t, at, version, (const Words *)kept, units_of(kept, bits), bits) != sum)) return kept;
    ((char *)t->damaged.buf)[at.place] = 1;
    return zeros;
}

/* Writes a piece, from `words` that are still in registers. */
INLINE void seal(const Table *t, Where at, char *kept, const Words *words, const float *units, const int bits) {
    const uint32_t sum = checksum(t, at, t->version, words, units, bits);
    UNROLLED for (int w = 0; w < VECTORS * bits / 32; w++) ((Words *)kept)[w] = words[w];
    for (int u = 0; u < units_in(bits); u++) ((Float *)units_of(kept, bits))[u] = units[u];
    *(Bits *)(kept + kept_bytes(bits) - 4) = sum;
}

/* Whether `view` is [places, rows, bytes], with room in each row for the port's pieces. */
static int holds(const Py_buffer *view, const Port *port, Py_ssize_t places, size_t bytes) {
    return view->obj && view->ndim == 3 && view->itemsize == 1 && view->shape[0] == places &&
           view->shape[1] == port->rows && (size_t)view->shape[2] >= port->pieces * bytes &&
           (!view->len || view->strides[2] == 1);
}

/* A converter for (bits, array, versions, version, damaged, origin), or for None. */
static int take_table(PyObject *given, Table *t) {
    PyObject *array, *versions, *damaged;
    if (given == Py_None) return 1;
    const int taken = PyArg_ParseTuple(given, "iOOIO(Li)", &t->bits, &array, &versions, &t->version, &damaged,
                                       &t->origin.place, &t->origin.row) &&
                      !PyObject_GetBuffer(array, &t->array, PyBUF_STRIDED) &&
                      !PyObject_GetBuffer(versions, &t->versions, PyBUF_CONTIG) &&
                      !PyObject_GetBuffer(damaged, &t->damaged, PyBUF_CONTIG);
    if (taken) t->pieces = pieces_of(&t->array, kept_bytes(t->bits));
    return taken;
}

static int fits(const Table *t, int bits, const Port *port) {
    return !t->bits || (t->bits == bits && holds(&t->array, port, port->places, kept_bytes(bits)) &&
                        t->damaged.len == port->places && t->versions.len == 4 * port->places);
}

static void release_table(Table *t) {
    PyBuffer_Release(&t->array), PyBuffer_Release(&t->versions), PyBuffer_Release(&t->damaged);
}
