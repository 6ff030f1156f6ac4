/* Rice's code for pieces of stepped codes, which takes the slack out of them for a journey.
 *
 * Neighbouring rows are much alike, so each integer first loses a share of the one in the row above.
 * What is left is folded to 0, -1, 1, -2, ... A piece travels as:
 *
 *     a byte     how many low bits are written out; which of the SHARES; and whether the head is NEW
 *     its head   if it differs from the last piece's
 *     low bits   one plane of PIECE bits for each, the lowest first
 *     the rest   of each integer in unary, as so many zeros and a one, up to a whole byte
 *
 * A piece of which nothing is left has no bits. Its byte has ZEROS for its share, and that below.
 */
#pragma once
#include "piece.h"

enum { LOW = 15, SHARE = 16, ZEROS = 7, NEW = 128 };
static const uint8_t SHARES[ZEROS] = {0, 32, 58, 80, 99, 114, 127}; /* of 128 */
enum { PLANE = PIECE / 8, BLOCKS = VECTORS / 4 }; /* a piece's bytes fill so many vectors */
enum { MOST_UNARY = 48, LONGEST_RUN = 56 };        /* bytes of a piece, and bits that one store takes */
enum { REACH = 1 + HEAD + 16 * PLANE + MOST_UNARY + 8 }; /* the bytes that a piece's loads or stores may touch */
enum { AHEAD = 2048 };                                   /* bytes that are asked for before their turn */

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

/* The `share` of vector j of the piece `above`. */
INLINE Bytes foreseen(const char *above, int j, int share, const int bits) {
    const Pairs v = ((const Pairs *)(above + HEAD))[j];
    if (bits > 8) return (Bytes)share_of((Shorts)v, SHARES[share] << 8);
    return low_bytes((Pairs)share_of((Shorts)(v << 8), SHARES[share]), (Pairs)share_of((Shorts)(v & 0xFF00), SHARES[share]));
}

INLINE Pairs folded_at(const char *codes, const char *above, int j, int share, const int bits) {
    const Bytes counts = ((const Bytes *)(codes + HEAD))[j], guess = foreseen(above, j, share, bits);
    const Bytes bytes = counts - guess;
    const Pairs pairs = (Pairs)counts - (Pairs)guess;
    if (bits == 8) return (Pairs)((bytes + bytes) ^ (Bytes)((Chars)bytes < 0));
    return pairs << 1 ^ (Pairs)((Shorts)pairs >> 15);
}

INLINE uint8_t *write_piece(uint8_t *to, const char *codes, const char *above, int share, uint32_t last_head, const int bits) {
    Pairs folded[2][BLOCKS];
    Words sums = {0};
    EACH_BLOCK UNROLLED for (int h = 0; h < bits / 8; h++) {
        const Words v = (Words)(folded[h][j] = folded_at(codes, above, BLOCKS * h + j, share, bits));
        if (bits == 8) sums += byte_sums((Bytes)v);
        else sums += (v & 0xFFFF) + (v >> 16);
    }
    /* So many low bits suit the integers' mean, and leave rests whose sum fits a byte. */
    const uint32_t sum = total(sums), low = 31 - __builtin_clz((sum + 58) / 256 * 2 + 1);
    const int is_new = head_of(codes) != last_head;
    *to++ = (sum ? low | share * SHARE : share | ZEROS * SHARE) | NEW * is_new;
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

/* `list_ones` lists the `places` of the first PIECE ones or more, modulo 256, and counts them. */
#if LANES == 16
INLINE size_t list_ones(const uint8_t *from, uint8_t *places) {
    Bytes next = (Bytes)((Longs){0, 1, 2, 3, 4, 5, 6, 7} * 0x0808080808080808u + 0x0706050403020100u);
    size_t found = 0;
    UNROLLED for (int w = 0; w < MOST_UNARY / 8; w++, next += 64) {
        const uint64_t ones = ((const Long *)from)[w];
        *(Bytes *)(places + found) = (Bytes)_mm512_maskz_compress_epi8(ones, (Register)next);
        found += __builtin_popcountll(ones);
    }
    return found;
}
#else
static uint64_t places_of_ones[256], ones_in[256];

__attribute__((constructor)) static void make_tables(void) {
    for (int byte = 0; byte < 256; byte++)
        for (uint64_t bit = 0; bit < 8; bit++)
            if (byte >> bit & 1) places_of_ones[byte] |= bit << 8 * ones_in[byte]++;
}

INLINE size_t list_ones(const uint8_t *from, uint8_t *places) {
    size_t found = 0;
    UNROLLED for (int w = 0; w < MOST_UNARY / 8; w++) {
        if (w > 3 && found >= PIECE) break; /* most pieces take four words or five */
        UNROLLED for (int i = 8 * w; i < 8 * w + 8; i++) {
            const size_t byte = from[i];
            *(Long *)(places + found) = places_of_ones[byte] + 0x0101010101010101u * (uint8_t)(8 * i), found += ones_in[byte];
        }
    }
    return found;
}
#endif

/* Undoes `folded_at`. */
INLINE void unfold(Pairs folded, char *codes, const char *above, int j, int share, const int bits) {
    const Bytes guess = foreseen(above, j, share, bits);
    if (bits == 8) ((Bytes *)(codes + HEAD))[j] = (((Bytes)(folded >> 1) & 127) ^ -((Bytes)folded & 1)) + guess;
    else ((Pairs *)(codes + HEAD))[j] = (folded >> 1 ^ -(folded & 1)) + (Pairs)guess;
}

/* It may read REACH bytes. NULL if they start with no piece. */
INLINE const uint8_t *read_piece(const uint8_t *from, char *codes, const char *above, uint32_t *head, const int bits) {
    const uint32_t low = *from & LOW, share = *from / SHARE & ZEROS, is_new = *from++ >= NEW;
    const uint32_t new_head = head_of((const char *)from);
    *(Short *)codes = *head = is_new ? new_head : *head, from += HEAD * is_new;
    if (share == ZEROS) {
        if (RARELY(low >= ZEROS)) return NULL;
        for (int j = 0; j < BLOCKS * bits / 8; j++) unfold((Pairs){0}, codes, above, j, low, bits);
        return from;
    }
    _Alignas(64) uint8_t room[64 + 8 * MOST_UNARY], *places = room + 64;
    places[-1] = -1;
    if (RARELY(low >= (uint32_t)bits || list_ones(from + low * PLANE, places) < PIECE)) return NULL;
    const size_t unary = (PIECE + 7 + (uint8_t)(places[PIECE - 1] - (PIECE - 1))) / 8;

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
        const uint16_t mask = ((1 << low) - 1) * (bits == 8 ? 0x0101 : 1);
        UNROLLED for (int h = 0; h < bits / 8; h++) {
            const Pairs rest = rests >> 8 * h & (uint16_t)(bits == 8 ? 0xFFFF : 255);
            unfold(rest << low | (lows[h][j] & mask), codes, above, BLOCKS * h + j, share, bits);
        }
    }
    return from + low * PLANE + unary;
}

/* Which of the SHARES of the row `above` fits a row best, by the first integers of each piece. */
INLINE int share_for(const char *row, const char *above, size_t size, const int bits) {
    Floats products = {0}, squares = {0};
    for (size_t at = HEAD; at < size; at += code_bytes(bits))
        UNROLLED for (int i = 0; i < VECTORS / 4; i++) {
            const Floats known = levels_at(above + at, i, bits);
            products += known * levels_at(row + at, i, bits), squares += known * known;
        }
    const float product = 256 * sum_of(products), square = sum_of(squares);
    int share = 0;
    for (int next = 1; next < ZEROS; next++) share += product > square * (SHARES[next - 1] + SHARES[next]);
    return share;
}

/* Of rows of `size` bytes. NULL if the room up to `end` may not do. */
INLINE uint8_t *write_rows(uint8_t *to, uint8_t *end, const Py_buffer *codes, size_t size, uint32_t *head, const int bits) {
    uint32_t last_head = *head;
    for (const char *first = codes->buf, *last = first + codes->len, *row = first; row < last; row += size) {
        const size_t up = row > first ? size : 0;
        const int share = up ? share_for(row, row - up, size, bits) : 0;
        for (const char *piece = row; piece < row + size; last_head = head_of(piece), piece += code_bytes(bits)) {
            if (RARELY(end - to < REACH)) return NULL;
            for (int line = 0; line <= bits / 4; line++) __builtin_prefetch(piece + AHEAD + size + 64 * line);
            to = write_piece(to, piece, piece - up, share, last_head, bits);
        }
    }
    return *head = last_head, to;
}

/* NULL if the pieces don't end before `end`. The last ones are read from a copy that has room after it. */
INLINE uint8_t *read_rows(uint8_t *from, uint8_t *end, const Py_buffer *codes, size_t size, uint32_t *head, const int bits) {
    _Alignas(64) static const char nothing[HEAD + 2 * PIECE];
    uint8_t tail[REACH] = {0};
    for (char *first = codes->buf, *last = first + codes->len, *piece = first; piece < last; piece += code_bytes(bits)) {
        const uint8_t *start = RARELY(end - from < REACH) ? memcpy(tail, from, end - from) : from;
        for (int line = 0; line <= bits / 4; line++) __builtin_prefetch(piece + AHEAD + 64 * line, 1);
        const uint8_t *stop = read_piece(start, piece, piece >= first + size ? piece - size : nothing, head, bits);
        if (RARELY(!stop || stop - start > end - from)) return NULL;
        from += stop - start;
    }
    return from;
}

NOT_INLINED uint8_t *convert_rows(uint8_t *at, uint8_t *end, const Py_buffer *codes, size_t size, uint32_t *head, int bits, int reads) {
    if (reads) return bits == 8 ? read_rows(at, end, codes, size, head, 8) : read_rows(at, end, codes, size, head, 16);
    return bits == 8 ? write_rows(at, end, codes, size, head, 8) : write_rows(at, end, codes, size, head, 16);
}

/* Takes the arrays of a list between `tight`, which has their bytes in Rice's code, and their own room.
 * Returns how many of those bytes they took, or None if there were too few. As far as `ends` has
 * room, it is told where each array ends, and none builds on the head before it. */
static PyObject *convert(PyObject *list, const Py_buffer *tight, int bits, Py_ssize_t row, const Py_buffer *ends) {
    Py_ssize_t count = PyList_Size(list), taken = 0;
    Py_buffer *parts = PyMem_Calloc(count + 1, sizeof(Py_buffer));
    if (!parts) return PyErr_NoMemory();
    int is_whole = (bits == 8 || bits == 16) && row > 0 && row % code_bytes(bits) == 0;
    while (taken < count && !PyObject_GetBuffer(PyList_GetItem(list, taken), parts + taken, ends ? PyBUF_SIMPLE : PyBUF_WRITABLE))
        is_whole = is_whole && parts[taken].len % row == 0, taken++;
    uint8_t *at = tight->buf, *end = at + tight->len;
    uint32_t head = 0;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < taken && at && is_whole; i++) {
        const int is_apart = ends && 8 * (i + 1) <= ends->len;
        if (is_apart) head = UINT32_MAX;
        at = convert_rows(at, end, parts + i, row, &head, bits, !ends);
        if (at && is_apart) ((Long *)ends->buf)[i] = at - (uint8_t *)tight->buf;
    }
    Py_END_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < taken; i++) PyBuffer_Release(parts + i);
    PyMem_Free(parts);
    if (taken < count) return NULL;
    if (!is_whole) return PyErr_Format(PyExc_ValueError, "these are no whole rows");
    return at ? PyLong_FromSsize_t(at - (uint8_t *)tight->buf) : Py_NewRef(Py_None);
}

static PyObject *squeeze(PyObject *self, PyObject *args) {
    PyObject *list;
    Py_buffer BORROWED(tight), BORROWED(ends);
    Py_ssize_t row;
    int bits;
    if (!PyArg_ParseTuple(args, "O!w*inw*", &PyList_Type, &list, &tight, &bits, &row, &ends)) return NULL;
    return convert(list, &tight, bits, row, &ends);
}

static PyObject *spread(PyObject *self, PyObject *args) {
    PyObject *list;
    Py_buffer BORROWED(tight);
    Py_ssize_t row;
    int bits;
    if (!PyArg_ParseTuple(args, "O!y*in", &PyList_Type, &list, &tight, &bits, &row)) return NULL;
    return convert(list, &tight, bits, row, NULL);
}
