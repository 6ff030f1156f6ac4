/* A piece of values, and the room for its codes. */
#pragma once
#include "../../ports.h"
#include "native.h"

enum { WHOLE = 32, HEAD = 2 };

#define EACH_VALUE for (int i = 0; i < PIECE; i++)
#define NEAREST 12582912.0f /* adding it to a float leaves the nearest integer in the low bits */

typedef union {
    uint32_t bits;
    float value;
} Word;
typedef int32_t Bits __attribute__((may_alias, aligned(1)));
typedef float Float __attribute__((may_alias, aligned(1)));
typedef int16_t Short __attribute__((may_alias, aligned(1)));
typedef uint64_t Long __attribute__((may_alias, aligned(1)));

INLINE size_t code_bytes(int bits) { return bits == WHOLE ? 4 * PIECE : HEAD + PIECE / 8 * bits; }

INLINE uint32_t head_of(const char *codes) { return (uint16_t)*(const Short *)codes; }

/* Magnitudes are ordered as their bits are, with NaN last. */
INLINE int32_t magnitude(float value) { return (Word){.value = value}.bits & INT32_MAX; }

INLINE int32_t larger(int32_t top, float value) { return Py_MAX(top, magnitude(value)); }

INLINE float of_bits(int32_t bits) { return (Word){.bits = bits}.value; }

INLINE float largest(const float *values) {
    int32_t top = 0;
    EACH_VALUE top = larger(top, values[i]);
    return of_bits(top);
}

/* In its low bits. */
INLINE uint32_t nearest(float value) { return (Word){.value = value + NEAREST}.bits; }

/* Integers of 8 or 16 `bits` lie in words, with those of each part of a piece at one shift. So no
 * vector has to be shuffled. This runs over the values i in an order that suits them. */
#define EACH_IN_WORDS(bits)                         \
    for (int w = 0; w < PIECE * (bits) / 32; w++) \
        UNROLLED for (int part = 0, i = w; part < 32 / (bits); part++, i += PIECE * (bits) / 32)

INLINE float level_in(int32_t word, int part, const int bits) {
    return (int32_t)((uint32_t)word << (32 - bits - bits * part)) >> (32 - bits);
}

/* Keeps the nearest integer to each value times `inverse`. */
INLINE void narrow(const float *restrict values, float inverse, Bits *restrict words, const int bits) {
    for (int w = 0; w < PIECE * bits / 32; w++) {
        uint32_t word = 0;
        UNROLLED for (int part = 0; part < 32 / bits; part++)
            word |= (nearest(values[w + PIECE * bits / 32 * part] * inverse) & ((1 << bits) - 1)) << bits * part;
        words[w] = word;
    }
}

INLINE void widen(const Bits *restrict words, float unit, float *restrict values, const int bits) {
    EACH_IN_WORDS(bits) values[i] = level_in(words[w], part, bits) * unit;
}

INLINE float inverse_of(float unit) { return unit > 1e-35f ? 1 / unit : 0; }
