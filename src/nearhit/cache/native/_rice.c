/* Rice's code for pieces of stepped codes, which takes the slack out of them for a journey.
 *
 * Integers are folded to 0, -1, 1, -2, ... A piece travels as:
 *
 *     a byte     how many low bits are written out, or ZEROS; and whether the head is NEW
 *     its head   if it differs from the last piece's
 *     low bits   one plane of PIECE bits for each
 *     the rest   of each integer in unary, as so many zeros and a one, up to a whole byte
 */
#include "piece.h"

enum { ZEROS = 31, NEW = 32 };
enum { PLANE = PIECE / 8, OCTETS = PIECE / 8, LONGEST_OCTET = 56 }; /* eight integers' unary bits */
enum { MOST_UNARY = OCTETS * LONGEST_OCTET / 8 };
enum { SLACK = 8 }; /* bytes that a store may touch past its last */

typedef uint16_t Pairs __attribute__((vector_size(PLANE), aligned(1), may_alias));
typedef uint8_t Eight __attribute__((vector_size(8), aligned(1), may_alias));

/* For each byte, the places of its ones, and how many there are. */
static Eight places_of_ones[256];
static uint8_t ones_in[256];

__attribute__((constructor)) static void find_ones(void) {
    for (int byte = 0; byte < 256; byte++)
        for (int bit = 0; bit < 8; bit++)
            if (byte >> bit & 1) places_of_ones[byte][ones_in[byte]++] = bit;
}

/* Bit j of a plane's byte i is of the integer i + j * PLANE. */
INLINE uint8_t *write_planes(uint8_t *to, const uint16_t *folded, int first, int count) {
    _Alignas(64) uint8_t bytes[PIECE];
    EACH_VALUE bytes[i] = folded[i] >> first;
    for (int bit = 0; bit < count; bit++, to += PLANE) {
        Pairs plane = {0};
        UNROLLED for (int j = 0; j < 8; j++) plane |= (((Pairs *)bytes)[j] >> bit & 0x0101) << j;
        *(Pairs *)to = plane;
    }
    return to;
}

INLINE void add_planes(const uint8_t *from, uint16_t *folded, int first, int count) {
    Pairs bytes[8] = {0};
    for (int bit = count - 1; bit >= 0; bit--)
        UNROLLED for (int j = 0; j < 8; j++) bytes[j] += bytes[j] + (((const Pairs *)from)[bit] >> j & 0x0101);
    EACH_VALUE folded[i] |= (uint16_t)(((uint8_t *)bytes)[i] << first);
}

/* The unary bits of each octet of integers. False if half of one has too many. */
INLINE int make_octets(const uint16_t *folded, int low, uint64_t *restrict octets, uint64_t *restrict lengths) {
    _Alignas(64) uint8_t steps[PIECE];
    _Alignas(64) uint32_t halves[2 * OCTETS], sizes[2 * OCTETS];
    EACH_VALUE steps[i] = (folded[i] >> low) + 1;
    uint32_t excess = 0;
    for (int i = 0; i < 2 * OCTETS; i++) {
        uint32_t four = ((Bits *)steps)[i], ends = four * 0x01010101u, ones = 0;
        UNROLLED for (int j = 0; j < 4; j++) ones = (ones | 1) << (four >> (24 - 8 * j) & 31);
        halves[i] = ones >> 1, sizes[i] = ends >> 24, excess |= sizes[i] + (31 - LONGEST_OCTET / 2);
    }
    for (int i = 0; i < OCTETS; i++) {
        const uint64_t both = ((Long *)halves)[i], size = ((Long *)sizes)[i];
        octets[i] = (uint32_t)both | both >> 32 << (size & 31), lengths[i] = (uint32_t)size + (size >> 32);
    }
    return excess < 32;
}

INLINE uint8_t *write_piece(uint8_t *to, const char *codes, uint32_t last_head, const int bits) {
    _Alignas(64) uint16_t folded[PIECE];
    _Alignas(64) uint64_t octets[OCTETS], lengths[OCTETS];
    uint32_t sum = 0;
    uint16_t any = 0, narrow_sum = 0;
#pragma omp simd reduction(+ : sum, narrow_sum) reduction(| : any)
    for (int i = 0; i < PIECE; i++) {
        const int16_t count = bits == 8 ? ((const int8_t *)(codes + HEAD))[i] : ((const Short *)(codes + HEAD))[i];
        any |= folded[i] = (uint16_t)(count * 2) ^ (uint16_t)(count >> 15);
        if (bits == 8) narrow_sum += folded[i];
        else sum += folded[i];
    }
    uint8_t *first = to++;
    const int is_new = head_of(codes) != last_head;
    *(Short *)to = head_of(codes), to += HEAD * is_new;
    if (!any) return *first = ZEROS | NEW * is_new, to;

    /* The best for this mean, unless the length of four integers might not fit a byte. */
    const int by_mean = 31 - __builtin_clz((sum + narrow_sum + 64) / 262 * 2 + 1);
    int low = Py_MAX(by_mean, 32 - __builtin_clz(any) - 5);
    while (!make_octets(folded, low, octets, lengths)) low++;
    *first = low | NEW * is_new;
    if (low) to = write_planes(to, folded, 0, Py_MIN(low, 8));
    if (bits > 8 && low > 8) to = write_planes(to, folded, 8, low - 8);
    uint64_t word = 0, filled = 0;
    UNROLLED for (int i = 0; i < OCTETS; i++) {
        *(Long *)to = word |= octets[i] << filled, filled += lengths[i];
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
    _Alignas(64) uint16_t folded[PIECE];
    const uint8_t *planes = from;
    size_t found = 0;
    Eight passed = {0};
    for (from += low * PLANE; found < PIECE; passed += 8) {
        if (from == end) return NULL;
        const size_t byte = *from++;
        *(Eight *)(places + found) = places_of_ones[byte] + passed, found += ones_in[byte];
    }
    places[-1] = -1;
    EACH_VALUE folded[i] = (uint8_t)(places[i] - places[i - 1] - 1) << low;
    if (low) add_planes(planes, folded, 0, Py_MIN(low, 8));
    if (bits > 8 && low > 8) add_planes(planes + 8 * PLANE, folded, 8, low - 8);
    EACH_VALUE {
        const int16_t count = (folded[i] >> 1) ^ -(folded[i] & 1);
        if (bits == 8) ((int8_t *)(codes + HEAD))[i] = count;
        else ((Short *)(codes + HEAD))[i] = count;
    }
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

/* Joins a list of arrays of codes in `out`, and returns the bytes that they take there. */
static PyObject *squeeze(PyObject *self, PyObject *args) {
    PyObject *list;
    Py_buffer BORROWED(out);
    int bits;
    if (!PyArg_ParseTuple(args, "O!w*i", &PyList_Type, &list, &out, &bits)) return NULL;
    Py_ssize_t count = PyList_Size(list), taken = 0;
    Py_buffer *parts = PyMem_Calloc(count + 1, sizeof(Py_buffer));
    if (!parts) return PyErr_NoMemory();
    while (taken < count && !PyObject_GetBuffer(PyList_GetItem(list, taken), parts + taken, PyBUF_SIMPLE)) taken++;
    uint8_t *to = out.buf, *end = to + out.len;
    uint32_t head = 0;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < taken && to; i++)
        to = has_whole_pieces(parts + i, bits) ? write_pieces(to, end, parts + i, &head, bits) : NULL;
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
