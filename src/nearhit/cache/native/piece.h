/* A piece of values, and the room for its codes. */
#pragma once
#include "../../ports.h"
#include "lanes.h"

enum { WHOLE = 32, HEAD = 2, VECTORS = PIECE / LANES };

#define EACH_VALUE for (int i = 0; i < PIECE; i++)
#define EACH_VECTOR _Pragma("GCC unroll 32") for (int i = 0; i < VECTORS; i++)
#define RARELY(condition) __builtin_expect(!!(condition), 0)

typedef union {
    uint32_t bits;
    float value;
} Word;
typedef uint32_t Bits __attribute__((may_alias, aligned(1)));
typedef float Float __attribute__((may_alias, aligned(1)));
typedef int16_t Short __attribute__((may_alias, aligned(1)));
typedef uint64_t Long __attribute__((may_alias, aligned(1)));

INLINE size_t code_bytes(int bits) { return bits == WHOLE ? 4 * PIECE : HEAD + PIECE / 8 * bits; }

INLINE uint32_t head_of(const char *codes) { return (uint16_t)*(const Short *)codes; }

/* Magnitudes are ordered as their bits are, with NaN last. */
INLINE int32_t magnitude(float value) { return (Word){.value = value}.bits & INT32_MAX; }

INLINE float of_bits(int32_t bits) { return (Word){.bits = bits}.value; }

INLINE float largest(const Float *values) {
    int32_t top = 0;
    EACH_VALUE top = Py_MAX(top, magnitude(values[i]));
    return of_bits(top);
}

/* The same by lanes, and faster, since it may drop a NaN. Two chains run side by side. */
INLINE Floats peaks(const Floats *values) {
    Floats tops[2] = {{0}};
    EACH_VECTOR tops[i % 2] = further(tops[i % 2], values[i]);
    return further(tops[0], tops[1]);
}

INLINE float sum_of(Floats v) {
    typedef float Four __attribute__((vector_size(16), aligned(1), may_alias));
    Four four = {0};
    UNROLLED for (int part = 0; part < LANES / 4; part++) four += ((const Four *)&v)[part];
    return (four[0] + four[2]) + (four[1] + four[3]);
}

/* Vector `i` of a piece's integers of 8 or 16 `bits`. */
INLINE Floats levels_at(const char *levels, int i, const int bits) {
    return as_floats(bits == 8 ? of_chars(levels + LANES * i) : of_shorts(levels + 2 * LANES * i));
}

/* Keeps the nearest integer to each value times `inverse`. */
INLINE void narrow(const Floats *values, float inverse, Words *words, const int bits) {
    UNROLLED for (int w = 0; w < VECTORS * bits / 32; w++) {
        Ints levels[4];
        UNROLLED for (int k = 0; k < 32 / bits; k++) levels[k] = nearest(values[w * 32 / bits + k] * inverse);
        words[w] = packed(levels, bits);
    }
}

INLINE float inverse_of(float unit) { return unit > 1e-35f ? 1 / unit : 0; }
