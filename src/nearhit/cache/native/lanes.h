/* The codec's vectors of LANES words, and the operations that compilers don't find x86's instructions for. */
#pragma once
#include "native.h"

#ifndef __x86_64__ /* other processors use only the narrowest build */
#undef LANES
#define LANES 4
#endif
#define VECTOR_OF(type, name) typedef type name __attribute__((vector_size(4 * LANES), aligned(1), may_alias))
VECTOR_OF(float, Floats);
VECTOR_OF(int32_t, Ints);
VECTOR_OF(uint32_t, Words);
VECTOR_OF(uint64_t, Longs);
VECTOR_OF(int16_t, Shorts);
VECTOR_OF(uint16_t, Pairs);
VECTOR_OF(int8_t, Chars);
VECTOR_OF(uint8_t, Bytes);

#define NEAREST 12582912.0f /* adding it to a float leaves the nearest integer in the low bits */
#ifdef __clang__
#define SHUFFLED(type, a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define SHUFFLED(type, a, b, ...) __builtin_shuffle(a, b, (type){__VA_ARGS__})
#endif

#ifdef __x86_64__
#include <immintrin.h>
#endif
#if LANES > 4
#if LANES == 16
#define X86(name) _mm512_##name
typedef __m512i Register;
typedef uint64_t Flags __attribute__((may_alias, aligned(1))); /* a bit for each byte */
INLINE Ints of_chars(const void *from) { return (Ints)_mm512_cvtepi8_epi32(_mm_loadu_si128(from)); }
INLINE Ints of_shorts(const void *from) { return (Ints)_mm512_cvtepi16_epi32(_mm256_loadu_si256(from)); }
INLINE Words in_order(Register packed, const int bits) {
    const Ints of_four = {0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15};
    const Ints of_two = {0, 1, 4, 5, 8, 9, 12, 13, 2, 3, 6, 7, 10, 11, 14, 15};
    return (Words)_mm512_permutexvar_epi32((Register)(bits == 8 ? of_four : of_two), packed);
}
INLINE Floats further(Floats top, Floats v) { return _mm512_range_ps(top, v, 11); }
INLINE float furthest(Floats top) { return _mm512_reduce_max_ps(top); }
INLINE uint32_t total(Words v) { return _mm512_reduce_add_epi32((Register)v); }
INLINE int has_any(Words v, uint32_t bits) { return _mm512_test_epi32_mask((Register)v, _mm512_set1_epi32(bits)); }
INLINE Flags top_bits(Bytes v) { return _mm512_movepi8_mask((Register)v); }
INLINE Bytes flagged(Flags flags) { return (Bytes)_mm512_movm_epi8(flags); }
#else
#define X86(name) _mm256_##name
typedef __m256i Register;
typedef uint32_t Flags __attribute__((may_alias, aligned(1)));
INLINE Ints of_chars(const void *from) { return (Ints)_mm256_cvtepi8_epi32(_mm_loadl_epi64(from)); }
INLINE Ints of_shorts(const void *from) { return (Ints)_mm256_cvtepi16_epi32(_mm_loadu_si128(from)); }
INLINE Words in_order(Register packed, const int bits) {
    const Ints of_four = {0, 4, 1, 5, 2, 6, 3, 7}, of_two = {0, 1, 4, 5, 2, 3, 6, 7};
    return (Words)_mm256_permutevar8x32_epi32(packed, (Register)(bits == 8 ? of_four : of_two));
}
INLINE Floats further(Floats top, Floats v) { return _mm256_max_ps(top, (Floats)((Ints)v & INT32_MAX)); }
INLINE float furthest(Floats top) {
    __m128 four = _mm_max_ps(_mm256_castps256_ps128(top), _mm256_extractf128_ps(top, 1));
    four = _mm_max_ps(four, _mm_movehl_ps(four, four));
    return _mm_max_ss(four, _mm_movehdup_ps(four))[0];
}
INLINE uint32_t total(Words v) {
    __m128i four = _mm_add_epi32(_mm256_castsi256_si128((Register)v), _mm256_extracti128_si256((Register)v, 1));
    four = _mm_add_epi32(four, _mm_shuffle_epi32(four, 14));
    return _mm_cvtsi128_si32(_mm_add_epi32(four, _mm_shuffle_epi32(four, 1)));
}
INLINE int has_any(Words v, uint32_t bits) { return !_mm256_testz_si256((Register)v, _mm256_set1_epi32(bits)); }
INLINE Flags top_bits(Bytes v) { return _mm256_movemask_epi8((Register)v); }
INLINE Bytes flagged(Flags flags) {
    const Longs which = (Longs){0, 1, 2, 3} * 0x0101010101010101u, bit = (Longs){0} + 0x8040201008040201u;
    return (Bytes)((Bytes)((Longs)_mm256_shuffle_epi8(_mm256_set1_epi32(flags), (Register)which) & bit) == (Bytes)bit);
}
#endif
INLINE Floats as_floats(Ints v) { return X86(cvtepi32_ps)((Register)v); }
INLINE Ints nearest(Floats v) { return (Ints)X86(cvtps_epi32)(v); }
INLINE Words packed(const Ints *v, const int bits) {
    const Register two = X86(packs_epi32)((Register)v[0], (Register)v[1]);
    return in_order(bits == 8 ? X86(packs_epi16)(two, X86(packs_epi32)((Register)v[2], (Register)v[3])) : two, bits);
}
INLINE Words weighed(Words v, uint32_t weights) { return (Words)X86(madd_epi16)((Register)v, X86(set1_epi32)(weights)); }
INLINE Shorts share_of(Shorts v, int16_t share) { return (Shorts)X86(mulhrs_epi16)((Register)v, X86(set1_epi16)(share)); }
INLINE Words byte_sums(Bytes v) { return (Words)X86(sad_epu8)((Register)v, (Register){0}); }

#else
typedef uint16_t Flags __attribute__((may_alias, aligned(1)));
/* Each integer goes to the top of a word, and is shifted down. */
INLINE Ints of_chars(const void *from) {
    uint32_t four;
    memcpy(&four, from, 4);
    const Chars v = (Chars)(Words){four};
    const Shorts two = (Shorts)SHUFFLED(Chars, v, v, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    return (Ints)SHUFFLED(Shorts, two, two, 0, 8, 1, 9, 2, 10, 3, 11) >> 24;
}
INLINE Ints of_shorts(const void *from) {
    uint64_t four;
    memcpy(&four, from, 8);
    const Shorts v = (Shorts)(Longs){four};
    return (Ints)SHUFFLED(Shorts, v, v, 0, 8, 1, 9, 2, 10, 3, 11) >> 16;
}
INLINE Floats as_floats(Ints v) { return (Floats)(v + (Ints)((Floats){0} + NEAREST)) - NEAREST; }
/* What is too large for it, or not finite, gives no small integer. */
INLINE Ints nearest(Floats v) { return (Ints)((Words)(v + NEAREST) - (Words)((Floats){0} + NEAREST)); }

/* Joins 32 / `bits` vectors of integers that fit so many bits. */
INLINE Words packed(const Ints *v, const int bits) {
#define LOW_HALVES(a, b) SHUFFLED(Shorts, (Shorts)a, (Shorts)b, 0, 2, 4, 6, 8, 10, 12, 14)
    if (bits == 16) return (Words)LOW_HALVES(v[0], v[1]);
    const Chars first = (Chars)LOW_HALVES(v[0], v[1]), second = (Chars)LOW_HALVES(v[2], v[3]);
    return (Words)SHUFFLED(Chars, first, second, 0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
}

/* The larger magnitude. It may drop a NaN. */
INLINE Floats further(Floats top, Floats v) {
    const Ints size = (Ints)v & INT32_MAX, is_more = size > (Ints)top;
    return (Floats)((size & is_more) | ((Ints)top & ~is_more));
}
INLINE float furthest(Floats top) {
    float most = 0;
    for (int l = 0; l < LANES; l++) most = top[l] > most ? top[l] : most;
    return most;
}
INLINE uint32_t total(Words v) { return v[0] + v[1] + v[2] + v[3]; }
INLINE int has_any(Words v, uint32_t bits) { return ((v[0] | v[1] | v[2] | v[3]) & bits) != 0; }

/* The signed halves of each word, times the positive ones of `weights`. */
INLINE Words weighed(Words v, uint32_t weights) {
#ifdef __x86_64__ /* whose oldest kind can't multiply words */
    return (Words)_mm_madd_epi16((__m128i)v, _mm_set1_epi32(weights));
#else
    return (Words)((Ints)(v << 16) >> 16) * (weights & 0xFFFF) + (Words)((Ints)v >> 16) * (weights >> 16);
#endif
}

/* The nearest integers to `v` times `share` / 2¹⁵. */
INLINE Shorts share_of(Shorts v, int16_t share) {
    for (int i = 0; i < 2 * LANES; i++) v[i] = (v[i] * share + (1 << 14)) >> 15;
    return v;
}

/* Words with the same total as the bytes. */
INLINE Words byte_sums(Bytes v) {
    const Words two = (Words)(((Pairs)v & 255) + ((Pairs)v >> 8));
    return (two & 0xFFFF) + (two >> 16);
}
INLINE Flags top_bits(Bytes v) {
    const Longs bits = ((Longs)v & 0x8080808080808080u) * 0x0002040810204081u >> 56;
    return bits[0] | bits[1] << 8;
}
/* All ones in the bytes that have a flag. */
INLINE Bytes flagged(Flags flags) {
    return (Bytes)((Bytes)((Longs){flags & 255, flags >> 8} * 0x0101010101010101u & 0x8040201008040201u) != 0);
}
#endif
