/* Tables, whose pieces are kept from one iteration to the next. Each ends with a checksum. */
#pragma once
#include "crc32c.h"
#include "piece.h"

enum { TREND = 8, DUES = 16, OWED = 24 }; /* the bits for each value, besides WHOLE */

/* Where the pieces of an array [places, rows, bytes] lie. */
typedef struct {
    char *first;
    Py_ssize_t place, row, piece; /* strides */
} Pieces;

typedef struct {
    int bits;
    int packed;       /* whether its places are in the order of the codes' slots */
    uint32_t version; /* of what is written */
    Where origin;     /* of these bytes in the whole table */
    Pieces pieces;
    Py_buffer array, versions, damaged;
} Table;

/* Floats, or else integers and then their unit, or two units. */
INLINE size_t kept_bytes(int bits) { return PIECE / 8 * bits + (bits == WHOLE ? 4 : bits == DUES ? 12 : 8); }

INLINE Pieces pieces_of(const Py_buffer *view, size_t bytes) {
    return view->obj && view->ndim == 3 ? (Pieces){view->buf, view->strides[0], view->strides[1], bytes} : (Pieces){0};
}

INLINE char *address(const Pieces *p, Py_ssize_t place, Where at) {
    return p->first + place * p->place + at.row * p->row + at.piece * p->piece;
}

/* Of what is read. Zero if there is nothing yet. */
INLINE uint32_t version_at(const Table *t, Where at) { return ((uint32_t *)t->versions.buf)[at.place]; }

/* Over a piece's bytes, and over its place and version, which catch one that is misplaced, out of
 * date or was never written. Each step of a CRC waits for the last, so four run side by side. Odd
 * factors lose nothing of any one, and keep like errors in two from cancelling. */
INLINE uint32_t checksum(const Table *t, Where at, uint32_t version, const char *kept, const int bits) {
    const int quarter = PIECE * bits / 256;
    const Long *words = (const Long *)kept, *units = words + 4 * quarter;
    uint64_t a = crc32c(UINT32_MAX, (uint64_t)version << 32 | (uint32_t)(t->origin.place + at.place));
    uint64_t b = crc32c(UINT32_MAX, (uint64_t)(t->origin.row + at.row) << 32 | (uint32_t)at.piece);
    uint64_t c = crc32c(UINT32_MAX, bits == WHOLE ? 0 : bits == DUES ? *units : (uint32_t)*(const Bits *)units);
    uint64_t d = UINT32_MAX;
    UNROLLED for (int i = 0; i < quarter; i++) {
        a = crc32c(a, words[i]), b = crc32c(b, words[quarter + i]);
        c = crc32c(c, words[2 * quarter + i]), d = crc32c(d, words[3 * quarter + i]);
    }
    return a + b * 0x9E3779B1u + c * 0x85EBCA77u + d * 0xC2B2AE3Du;
}

/* The piece itself, or zeros if the table doesn't hold it yet or it is damaged, which is noted. */
INLINE const char *to_build_on(const Table *t, Where at, const char *kept, const int bits) {
    _Alignas(64) static const char zeros[4 * PIECE];
    const uint32_t version = version_at(t, at), sum = *(const Bits *)(kept + kept_bytes(bits) - 4);
    if (!version) return zeros;
    if (__builtin_expect(checksum(t, at, version, kept, bits) == sum, 1)) return kept;
    ((char *)t->damaged.buf)[at.place] = 1;
    return zeros;
}

/* Writes a piece that was `made` in aligned memory. A checksum of the table's own bytes would wait
 * for stores that straddle cache lines. */
INLINE void seal(const Table *t, Where at, char *restrict kept, const void *restrict made, const int bits) {
    const int words = kept_bytes(bits) / 4 - 1;
#pragma omp simd
    for (int i = 0; i < words; i++) ((Bits *)kept)[i] = ((const Bits *)made)[i];
    ((Bits *)kept)[words] = checksum(t, at, t->version, made, bits);
}

/* Whether `view` is [places, rows, bytes], with room in each row for the port's pieces. */
static int holds(const Py_buffer *view, const Port *port, Py_ssize_t places, size_t bytes) {
    return view->obj && view->ndim == 3 && view->itemsize == 1 && view->shape[0] == places &&
           view->shape[1] == port->rows && (size_t)view->shape[2] >= port->pieces * bytes &&
           (!view->len || view->strides[2] == 1);
}

/* A converter for (bits, array, versions, version, damaged, origin, packed), or for None. */
static int take_table(PyObject *given, Table *t) {
    PyObject *array, *versions, *damaged;
    if (given == Py_None) return 1;
    const int taken = PyArg_ParseTuple(given, "iOOIO(Li)p", &t->bits, &array, &versions, &t->version, &damaged,
                                       &t->origin.place, &t->origin.row, &t->packed) &&
                      !PyObject_GetBuffer(array, &t->array, PyBUF_STRIDED) &&
                      !PyObject_GetBuffer(versions, &t->versions, PyBUF_CONTIG) &&
                      !PyObject_GetBuffer(damaged, &t->damaged, PyBUF_CONTIG);
    if (taken) t->pieces = pieces_of(&t->array, kept_bytes(t->bits));
    return taken;
}

static int fits(const Table *t, int bits, const Port *port, Py_ssize_t slots) {
    return !t->bits || (t->bits == bits && holds(&t->array, port, t->packed ? slots : port->places, kept_bytes(bits)) &&
                        t->damaged.len == port->places && t->versions.len == 4 * port->places);
}

static void release_table(Table *t) {
    PyBuffer_Release(&t->array), PyBuffer_Release(&t->versions), PyBuffer_Release(&t->damaged);
}
