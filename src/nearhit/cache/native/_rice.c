/* Rice's code for pieces of stepped codes, which takes the slack out of them for a journey.
 *
 * Integers are folded to 0, -1, 1, -2, ... A piece travels as:
 *
 *     a byte     how many low bits are written out, or ZEROS; and whether the head is NEW
 *     its head   if it differs from the last piece's
 *     low bits   one plane of PIECE bits for each, the highest first
 *     the rest   of each integer in unary, as so many zeros and a one, up to a whole byte
 */
#include "piece.h"

enum { ZEROS = 31, NEW = 32 };
enum { PLANE = PIECE / 8, LONGEST_QUAD = 28 }; /* the unary bits of four integers */
enum { MOST_UNARY = PIECE / 4 * LONGEST_QUAD / 8 };
enum { SLACK = 8 }; /* bytes that a store may touch past its last */

/* A piece is eight rows of integers, which stay in registers. Two rows of bytes share a vector. */
#define VECTOR_OF(type, name, bytes) typedef type name __attribute__((vector_size(bytes), aligned(1), may_alias))
VECTOR_OF(uint8_t, Eight, 8);
VECTOR_OF(uint8_t, Plane, PLANE);
VECTOR_OF(uint8_t, Bytes, 2 * PLANE);
VECTOR_OF(uint16_t, Row, 2 * PLANE);
VECTOR_OF(int16_t, SignedRow, 2 * PLANE);
VECTOR_OF(uint32_t, Quads, 2 * PLANE);
VECTOR_OF(uint64_t, Octets, 2 * PLANE);
#define EACH_ROW UNROLLED for (int j = 0; j < 8; j++)
#define EACH_PAIR UNROLLED for (int j = 0; j < 4; j++)
#define ACROSS(v, op) ((((Octets)(v))[0] op((Octets)(v))[1]) op(((Octets)(v))[2] op((Octets)(v))[3]))

/* For each byte, the places of its ones, and how many there are. */
static Eight places_of_ones[256];
static uint8_t ones_in[256];

__attribute__((constructor)) static void find_ones(void) {
    for (int byte = 0; byte < 256; byte++)
        for (int bit = 0; bit < 8; bit++)
            if (byte >> bit & 1) places_of_ones[byte][ones_in[byte]++] = bit;
}

/* How many low bits suit the integers' mean. The rest of the largest has at most five. */
INLINE int low_bits_for(const Row *folded) {
    Row any = {0}, sum = {0};
    EACH_ROW any |= folded[j];
    uint64_t all = ACROSS(any, |);
    all |= all >> 32, all = (all | all >> 16) & 0xFFFF;
    if (!all) return ZEROS;
    const int width = 64 - __builtin_clzll(all), dropped = Py_MAX(width - 9, 0); /* so that the sum fits */
    EACH_ROW sum += folded[j] >> dropped;
    const uint32_t total = ACROSS(sum, +) * 0x0001000100010001u >> 48 << dropped;
    return Py_MAX(31 - __builtin_clz((total + 64) / 262 * 2 + 1), width - 5);
}

/* The unary bits of each octet of integers. False if half of one has too many. */
INLINE int make_octets(const Row *folded, int low, Octets *octets, Octets *lengths) {
    Quads excess = {0};
    EACH_PAIR {
        const Quads steps = (Quads)((folded[2 * j] >> low | folded[2 * j + 1] >> low << 8) + 0x0101);
        const Quads sizes = steps * 0x01010101u >> 24;
        Quads ones = {0};
        UNROLLED for (int shift = 24; shift >= 0; shift -= 8) ones = (ones | 1) << (steps >> shift & 31);
        const Octets both = (Octets)(ones >> 1), size = (Octets)sizes;
        octets[j] = (both & UINT32_MAX) | both >> 32 << (size & 31), lengths[j] = (size & 255) + (size >> 32);
        excess |= sizes + (31 - LONGEST_QUAD);
    }
    return !(ACROSS(excess, |) & 0xFFFFFFE0FFFFFFE0u);
}

INLINE uint8_t *write_piece(uint8_t *to, const char *codes, uint32_t last_head, const int bits) {
    const SignedRow *counts = (const SignedRow *)(codes + HEAD);
    Row folded[8];
    EACH_ROW {
        const SignedRow row = bits > 8 ? counts[j] : (SignedRow)((Row)counts[j / 2] << (j % 2 ? 0 : 8)) >> 8;
        folded[j] = ((Row)row << 1) ^ (Row)(row >> 15);
    }
    uint8_t *first = to++;
    const int is_new = head_of(codes) != last_head;
    *(Short *)to = head_of(codes), to += HEAD * is_new;
    int low = low_bits_for(folded);
    Octets octets[4], lengths[4];
    while (low != ZEROS && !make_octets(folded, low, octets, lengths)) low++;
    *first = low | NEW * is_new;
    if (low == ZEROS) return to;

    for (int bit = low; bit--; to += PLANE) {
        Row plane = {0};
        EACH_ROW plane += plane + (folded[7 - j] >> bit & 1);
#if __GNUC__ >= 9 || defined(__clang__)
        *(Plane *)to = __builtin_convertvector(plane, Plane);
#else
        for (size_t i = 0; i < sizeof(Plane) / sizeof((*(Plane *)to)[0]); i++) (*(Plane *)to)[i] = plane[i];
#endif
    }
    uint64_t word = 0, filled = 0;
    UNROLLED for (int i = 0; i < PIECE / 8; i++) {
        *(Long *)to = word |= ((Long *)octets)[i] << filled, filled += ((Long *)lengths)[i];
        to += filled / 8, word >>= filled & ~7, filled &= 7;
    }
    return to + (filled > 0);
}

/* NULL if the piece doesn't end before `end`. */
INLINE const uint8_t *read_piece(const uint8_t *from, const uint8_t *end, char *codes, uint32_t *head, const int bits) {
    if (from == end || end - from < 1 + HEAD * (*from >= NEW)) return NULL;
    const int low = *from & ZEROS;
    if (*from++ >= NEW) *head = head_of((const char *)from), from += HEAD;
    *(Short *)codes = *head;
    if (low == ZEROS) return memset(codes + HEAD, 0, PIECE / 8 * bits), from;
    if (low > bits || end - from < low * PLANE) return NULL;

    _Alignas(64) uint8_t room[64 + PIECE + SLACK], *places = room + 64; /* modulo 256 */
    const Plane *planes = (const Plane *)from;
    size_t found = 0;
    Eight passed = {0};
    for (from += low * PLANE; found < PIECE; passed += 8) {
        if (from == end) return NULL;
        const size_t byte = *from++;
        *(Eight *)(places + found) = places_of_ones[byte] + passed, found += ones_in[byte];
    }
    places[-1] = -1;
    Row folded[8], *counts = (Row *)(codes + HEAD);
    EACH_PAIR {
        const Row rests = (Row)(((Bytes *)places)[j] - ((Bytes *)(places - 1))[j] - 1);
        folded[2 * j] = rests & 255, folded[2 * j + 1] = rests >> 8;
    }
    for (int bit = 0; bit < low; bit++) {
        Row plane;
        for (int i = 0; i < PLANE; i++) plane[i] = planes[bit][i];
        EACH_ROW folded[j] += folded[j] + (plane >> j & 1);
    }
    EACH_ROW folded[j] = (folded[j] >> 1) ^ -(folded[j] & 1);
    if (bits > 8) EACH_ROW counts[j] = folded[j];
    else EACH_PAIR counts[j] = (folded[2 * j] & 255) | folded[2 * j + 1] << 8;
    return from;
}

/* NULL if the room up to `end` may not do. */
FOR_EACH_CPU static uint8_t *write_pieces(uint8_t *to, uint8_t *end, const Py_buffer *codes, uint32_t *head, int bits) {
    const char *piece = codes->buf, *last = piece + codes->len;
    for (; piece < last; *head = head_of(piece), piece += code_bytes(bits)) {
        if (end - to < 1 + (Py_ssize_t)code_bytes(bits) + MOST_UNARY + SLACK) return NULL;
        to = bits == 8 ? write_piece(to, piece, *head, 8) : write_piece(to, piece, *head, 16);
    }
    return to;
}

FOR_EACH_CPU static const uint8_t *read_pieces(const uint8_t *from, const uint8_t *end, const Py_buffer *codes, int bits) {
    uint32_t head = 0;
    for (char *piece = codes->buf, *last = piece + codes->len; from && piece < last; piece += code_bytes(bits))
        from = bits == 8 ? read_piece(from, end, piece, &head, 8) : read_piece(from, end, piece, &head, 16);
    return from;
}

INLINE int has_whole_pieces(const Py_buffer *codes, int bits) {
    return (bits == 8 || bits == 16) && codes->len % code_bytes(bits) == 0;
}

/* Joins a list of arrays of codes in `out`, and returns the bytes that they take there. If `ends`
 * has room, it is told where each array ends, and none builds on the head before it. */
static PyObject *squeeze(PyObject *self, PyObject *args) {
    PyObject *list;
    Py_buffer BORROWED(out), BORROWED(ends);
    int bits;
    if (!PyArg_ParseTuple(args, "O!w*iw*", &PyList_Type, &list, &out, &bits, &ends)) return NULL;
    Py_ssize_t count = PyList_Size(list), taken = 0;
    Py_buffer *parts = PyMem_Calloc(count + 1, sizeof(Py_buffer));
    if (!parts) return PyErr_NoMemory();
    while (taken < count && !PyObject_GetBuffer(PyList_GetItem(list, taken), parts + taken, PyBUF_SIMPLE)) taken++;
    uint8_t *to = out.buf, *end = to + out.len;
    uint32_t head = 0;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < taken && to; i++) {
        if (8 * i < ends.len) head = UINT32_MAX;
        to = has_whole_pieces(parts + i, bits) ? write_pieces(to, end, parts + i, &head, bits) : NULL;
        if (to && 8 * (i + 1) <= ends.len) ((Long *)ends.buf)[i] = to - (uint8_t *)out.buf;
    }
    Py_END_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < taken; i++) PyBuffer_Release(parts + i);
    PyMem_Free(parts);
    if (taken < count) return NULL;
    if (!to) return PyErr_Format(PyExc_ValueError, "these are no whole pieces, or they lack room");
    return PyLong_FromSsize_t(to - (uint8_t *)out.buf);
}

/* The reverse. Returns whether the codes were exactly as many as `out` has room for. */
static PyObject *spread(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(tight), BORROWED(out);
    int bits;
    if (!PyArg_ParseTuple(args, "y*w*i", &tight, &out, &bits)) return NULL;
    const uint8_t *end = (uint8_t *)tight.buf + tight.len, *reached = NULL;
    Py_BEGIN_ALLOW_THREADS
    if (has_whole_pieces(&out, bits)) reached = read_pieces(tight.buf, end, &out, bits);
    Py_END_ALLOW_THREADS
    return PyBool_FromLong(reached == end);
}

MODULE(_rice, METHOD(squeeze), METHOD(spread))
