/* Rice's code for pieces of stepped codes, which takes the slack out of them for a journey.
 *
 * Integers are folded to 0, -1, 1, -2, ... A piece travels as:
 *
 *     a byte     how many low bits are written out, or ZEROS; and whether the head is NEW
 *     its head   if it differs from the last piece's
 *     low bits   one plane of PIECE bits for each, the lowest first
 *     the rest   of each integer in unary, as so many zeros and a one, up to a whole byte
 */
#pragma once
#include "piece.h"

enum { ZEROS = 31, NEW = 32 };
enum { PLANE = PIECE / 8, BLOCKS = VECTORS / 4 }; /* a piece's bytes fill so many vectors */
enum { MOST_UNARY = 48, LONGEST_RUN = 56 };        /* bytes of a piece, and bits that one store takes */
enum { REACH = 1 + HEAD + 16 * PLANE + MOST_UNARY + 8 }; /* the bytes that a piece's loads or stores may touch */

#define EACH_BLOCK UNROLLED for (int j = 0; j < BLOCKS; j++)
#if LANES == 16
#define ALTERNATE(first) first, first + 2, first + 4, first + 6, first + 8, first + 10, first + 12, first + 14
#elif LANES == 8
#define ALTERNATE(first) first, first + 2, first + 4, first + 6
#else
#define ALTERNATE(first) first, first + 2
#endif
#define EVERY_OTHER(two, first) SHUFFLED(Longs, (two)[0], (two)[1], ALTERNATE(first))

/* One integer at a time. */
NOT_INLINED uint8_t *write_any_unary(uint8_t *to, const uint8_t *rests) {
    uint64_t word = 0, place = -1;
    memset(to, 0, MOST_UNARY);
    EACH_VALUE {
        const uint64_t last = place;
        place += rests[i] + 1;
        ((Long *)to)[place / 64] = word = (place / 64 == last / 64 ? word : 0) | 1ull << place % 64;
    }
    return to + place / 8 + 1;
}

INLINE uint8_t *write_runs(uint8_t *to, const Longs *runs, const Longs *lengths, const int count) {
    Longs copies[2][BLOCKS];
    UNROLLED for (int j = 0; j < 2 * count / LANES; j++) copies[0][j] = runs[j], copies[1][j] = lengths[j];
    __asm__("" : "+m"(copies)); /* loads are faster than extractions */
    uint64_t word = 0, filled = 0;
    UNROLLED for (int i = 0; i < count; i++) {
        *(Long *)to = word |= ((Long *)copies[0])[i] << filled, filled += ((Long *)copies[1])[i];
        to += filled / 8, word >>= filled & ~7, filled &= 7;
    }
    return to + (filled > 0);
}

/* The bits of four integers are joined, then those of eight, and then of sixteen, as far as they fit. */
INLINE uint8_t *write_unary(uint8_t *to, const Bytes *rests) {
    Longs eights[BLOCKS], sizes[BLOCKS], runs[BLOCKS / 2], lengths[BLOCKS / 2];
    Words excess = {0}, run_excess = {0};
    EACH_BLOCK {
        const Words places = (Words)rests[j] * 0x01010101u + 0x03020100u;
        const Longs size = (Longs)((places >> 24) + 1);
        Words ones = {0};
        UNROLLED for (int shift = 0; shift < 32; shift += 8) ones |= ((Words){0} + 1) << (places >> shift & 31);
        eights[j] = ((Longs)ones & UINT32_MAX) | (Longs)ones >> 32 << (size & 63), sizes[j] = (size & 511) + (size >> 32);
        excess |= (places + ((32 - LONGEST_RUN / 2) << 24)) | (Words)rests[j];
    }
    if (RARELY(has_any(excess, 0xE0E0E0E0u))) {
        Bytes copy[BLOCKS];
        EACH_BLOCK copy[j] = rests[j];
        return write_any_unary(to, (const uint8_t *)copy);
    }
    UNROLLED for (int j = 0; j < BLOCKS / 2; j++) {
        const Longs first = EVERY_OTHER(sizes + 2 * j, 0);
        runs[j] = EVERY_OTHER(eights + 2 * j, 0) | EVERY_OTHER(eights + 2 * j, 1) << first;
        run_excess |= (Words)((lengths[j] = first + EVERY_OTHER(sizes + 2 * j, 1)) + (63 - LONGEST_RUN));
    }
    return has_any(run_excess, 64) ? write_runs(to, eights, sizes, PIECE / 8) : write_runs(to, runs, lengths, PIECE / 16);
}

/* In a room of 16 bits, the piece's two halves share each pair of bytes. */
INLINE Bytes low_bytes(Pairs first, Pairs second) { return (Bytes)((first & 255) | second << 8); }

INLINE Pairs folded_at(const char *codes, int j) {
    const Shorts counts = ((const Shorts *)(codes + HEAD))[j];
    return (Pairs)counts << 1 ^ (Pairs)(counts >> 15);
}

INLINE uint8_t *write_piece(uint8_t *to, const char *codes, uint32_t last_head, const int bits) {
    Pairs folded[2][BLOCKS];
    Words sums = {0};
    EACH_BLOCK {
        const Chars counts = ((const Chars *)(codes + HEAD))[j];
        if (bits == 8) folded[0][j] = (Pairs)(((Bytes)counts + (Bytes)counts) ^ (Bytes)(counts < 0));
        else folded[0][j] = folded_at(codes, j), folded[1][j] = folded_at(codes, BLOCKS + j);
        if (bits == 8) sums += byte_sums((Bytes)folded[0][j]);
        else UNROLLED for (int h = 0; h < 2; h++) sums += ((Words)folded[h][j] & 0xFFFF) + ((Words)folded[h][j] >> 16);
    }
    /* So many low bits suit the integers' mean, and leave rests whose sum fits a byte. */
    const uint32_t sum = total(sums), low = 31 - __builtin_clz((sum + 58) / 256 * 2 + 1);
    const int is_new = head_of(codes) != last_head;
    *to++ = (sum ? low : ZEROS) | NEW * is_new;
    *(Short *)to = head_of(codes), to += HEAD * is_new;
    if (!sum) return to;

    uint32_t bit = 0;
    do { /* four planes at a time, of which the spare ones are overwritten */
        EACH_BLOCK {
            const Pairs part = bits == 8 ? folded[0][j] >> bit : (Pairs)low_bytes(folded[0][j] >> bit, folded[1][j] >> bit);
            UNROLLED for (int b = 0; b < 4; b++) ((Flags *)(to + (bit + b) * PLANE))[j] = top_bits((Bytes)(part << (7 - b)));
        }
    } while ((bit += 4) < low);
    Bytes rests[BLOCKS];
    EACH_BLOCK
        if (bits == 8) rests[j] = (Bytes)(folded[0][j] >> low) & (uint8_t)(255 >> low);
        else rests[j] = low_bytes(folded[0][j] >> low, folded[1][j] >> low);
    return write_unary(to + low * PLANE, rests);
}

/* `find_ones` lists the `places` of the first PIECE ones, modulo 256. It returns the bytes that they take, or 0. */
#if LANES == 16
INLINE size_t find_ones(const uint8_t *from, uint8_t *places) {
    Bytes next = (Bytes)((Longs){0, 1, 2, 3, 4, 5, 6, 7} * 0x0808080808080808u + 0x0706050403020100u);
    size_t found = 0;
    UNROLLED for (int w = 0; w < MOST_UNARY / 8; w++, next += 64) {
        const uint64_t ones = ((const Long *)from)[w];
        *(Bytes *)(places + found) = (Bytes)_mm512_maskz_compress_epi8(ones, (Register)next);
        found += __builtin_popcountll(ones);
    }
    return RARELY(found < PIECE) ? 0 : (PIECE + 7 + (uint8_t)(places[PIECE - 1] - (PIECE - 1))) / 8;
}
#else
typedef uint8_t Eight __attribute__((vector_size(8), aligned(1), may_alias));
static Eight places_of_ones[256];
static uint8_t ones_in[256];

__attribute__((constructor)) static void list_ones(void) {
    for (int byte = 0; byte < 256; byte++)
        for (int bit = 0; bit < 8; bit++)
            if (byte >> bit & 1) places_of_ones[byte][ones_in[byte]++] = bit;
}

INLINE size_t find_ones(const uint8_t *from, uint8_t *places) {
    size_t found = 0, taken = 0;
    for (Eight passed = {0}; found < PIECE && taken < MOST_UNARY; passed += 8) {
        const size_t byte = from[taken++];
        *(Eight *)(places + found) = places_of_ones[byte] + passed, found += ones_in[byte];
    }
    return found < PIECE ? 0 : taken;
}
#endif

/* It may read REACH bytes. NULL if they start with no piece. */
INLINE const uint8_t *read_piece(const uint8_t *from, char *codes, uint32_t *head, const int bits) {
    const uint32_t low = *from & ZEROS, is_new = *from++ >= NEW, new_head = head_of((const char *)from);
    *(Short *)codes = *head = is_new ? new_head : *head, from += HEAD * is_new;
    if (low == ZEROS) return memset(codes + HEAD, 0, PIECE / 8 * bits), from;
    _Alignas(64) uint8_t room[64 + 8 * MOST_UNARY], *places = room + 64;
    places[-1] = -1;
    const size_t unary = low < (uint32_t)bits ? find_ones(from + low * PLANE, places) : 0;
    if (RARELY(!unary)) return NULL;

    Pairs lows[2][BLOCKS] = {{{0}}};
    uint32_t bit = 0;
    do EACH_BLOCK {
        Bytes part = {0};
        UNROLLED for (int b = 0; b < 4; b++) part |= flagged(((const Flags *)(from + (bit + b) * PLANE))[j]) & (uint8_t)(1 << b);
        if (bits == 8) lows[0][j] |= (Pairs)part << bit;
        else lows[0][j] |= ((Pairs)part & 255) << bit, lows[1][j] |= (Pairs)part >> 8 << bit;
    } while ((bit += 4) < low);
    EACH_BLOCK {
        const Pairs rests = (Pairs)(((Bytes *)places)[j] - ((Bytes *)(places - 1))[j] - 1);
        if (bits == 8) {
            const Bytes folded = (Bytes)(rests << low) | ((Bytes)lows[0][j] & (uint8_t)((1 << low) - 1));
            ((Bytes *)(codes + HEAD))[j] = ((Bytes)((Pairs)folded >> 1) & 127) ^ -(folded & 1);
        } else UNROLLED for (int h = 0; h < 2; h++) {
            const Pairs folded = (rests >> 8 * h & 255) << low | (lows[h][j] & (uint16_t)((1 << low) - 1));
            ((Pairs *)(codes + HEAD))[BLOCKS * h + j] = folded >> 1 ^ -(folded & 1);
        }
    }
    return from + low * PLANE + unary;
}

/* NULL if the room up to `end` may not do. */
static uint8_t *write_pieces(uint8_t *to, uint8_t *end, const Py_buffer *codes, uint32_t *head, int bits) {
    const char *piece = codes->buf, *last = piece + codes->len;
    for (; piece < last; *head = head_of(piece), piece += code_bytes(bits)) {
        if (end - to < REACH) return NULL;
        to = bits == 8 ? write_piece(to, piece, *head, 8) : write_piece(to, piece, *head, 16);
    }
    return to;
}

/* NULL if the pieces don't end before `end`. The last ones are read from a copy that has room after it. */
static const uint8_t *read_pieces(const uint8_t *from, const uint8_t *end, const Py_buffer *codes, uint32_t *head, int bits) {
    uint8_t tail[REACH] = {0};
    for (char *piece = codes->buf, *last = piece + codes->len; piece < last; piece += code_bytes(bits)) {
        const uint8_t *start = RARELY(end - from < REACH) ? memcpy(tail, from, end - from) : from;
        const uint8_t *stop = bits == 8 ? read_piece(start, piece, head, 8) : read_piece(start, piece, head, 16);
        if (RARELY(!stop || stop - start > end - from)) return NULL;
        from += stop - start;
    }
    return from;
}

/* Takes the arrays of a list between `tight`, which has their bytes in Rice's code, and their own room.
 * Returns how many of those bytes they took, or None if there were too few. As far as `ends` has
 * room, it is told where each array ends, and none builds on the head before it. */
static PyObject *convert(PyObject *list, const Py_buffer *tight, int bits, const Py_buffer *ends) {
    const int reads = !ends;
    Py_ssize_t count = PyList_Size(list), taken = 0;
    Py_buffer *parts = PyMem_Calloc(count + 1, sizeof(Py_buffer));
    if (!parts) return PyErr_NoMemory();
    int is_whole = bits == 8 || bits == 16;
    while (taken < count && !PyObject_GetBuffer(PyList_GetItem(list, taken), parts + taken, reads ? PyBUF_WRITABLE : PyBUF_SIMPLE))
        is_whole = parts[taken++].len % code_bytes(bits) == 0 && is_whole;
    uint8_t *at = tight->buf, *end = at + tight->len;
    uint32_t head = 0;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < taken && at && is_whole; i++) {
        const int is_apart = ends && 8 * (i + 1) <= ends->len;
        if (is_apart) head = UINT32_MAX;
        at = reads ? (uint8_t *)read_pieces(at, end, parts + i, &head, bits) : write_pieces(at, end, parts + i, &head, bits);
        if (at && is_apart) ((Long *)ends->buf)[i] = at - (uint8_t *)tight->buf;
    }
    Py_END_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < taken; i++) PyBuffer_Release(parts + i);
    PyMem_Free(parts);
    if (taken < count) return NULL;
    if (!is_whole) return PyErr_Format(PyExc_ValueError, "these are no whole pieces");
    return at ? PyLong_FromSsize_t(at - (uint8_t *)tight->buf) : Py_NewRef(Py_None);
}

static PyObject *squeeze(PyObject *self, PyObject *args) {
    PyObject *list;
    Py_buffer BORROWED(tight), BORROWED(ends);
    int bits;
    return PyArg_ParseTuple(args, "O!w*iw*", &PyList_Type, &list, &tight, &bits, &ends) ? convert(list, &tight, bits, &ends) : NULL;
}

static PyObject *spread(PyObject *self, PyObject *args) {
    PyObject *list;
    Py_buffer BORROWED(tight);
    int bits;
    return PyArg_ParseTuple(args, "O!y*i", &PyList_Type, &list, &tight, &bits) ? convert(list, &tight, bits, NULL) : NULL;
}
