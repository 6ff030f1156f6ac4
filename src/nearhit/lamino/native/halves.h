/* Half floats in memory. They are rounded to the nearest, and only magnitudes up to 65,504 are kept. */
#pragma once
#include "vector.h"

typedef uint16_t half __attribute__((may_alias));

#if defined(__x86_64__) && LANES == 16
INLINE vec from_halves(shorts s) { return _mm512_cvtph_ps((__m256i)s); }
INLINE shorts to_halves(vec v) { return (shorts)_mm512_cvtps_ph(v, _MM_FROUND_TO_NEAREST_INT); }
INLINE void stream_halves(half *to, vec v) { _mm256_stream_si256((__m256i *)to, (__m256i)to_halves(v)); }
#elif defined(__x86_64__) && LANES == 8
INLINE vec from_halves(shorts s) { return _mm256_cvtph_ps((__m128i)s); }
INLINE shorts to_halves(vec v) { return (shorts)_mm256_cvtps_ph(v, _MM_FROUND_TO_NEAREST_INT); }
INLINE void stream_halves(half *to, vec v) { _mm_stream_si128((__m128i *)to, (__m128i)to_halves(v)); }
#else
/* Each is done both as for a normal half and as for a subnormal one, which counts in 2^-24. */
INLINE vec from_halves(shorts s) {
    const ivec bits = {s[0], s[1], s[2], s[3]}, size = bits & 0x7FFF, is_small = size < 0x400;
    const ivec small = (ivec)((vec)(size + 0x3F000000) - 0.5f), normal = (size << 13) + 0x38000000;
    return (vec)((small & is_small) | (normal & ~is_small) | (bits & INT32_MIN));
}
INLINE shorts to_halves(vec v) {
    const ivec size = (ivec)v & INT32_MAX, is_small = size < 0x38800000;
    const ivec small = (ivec)((vec)size + 0.5f), normal = (size - 0x38000000 + 0xFFF + (size >> 13 & 1)) >> 13;
    return as_shorts((((small & is_small) | (normal & ~is_small)) & 0x7FFF) | ((ivec)v >> 16 & 0x8000));
}
INLINE void stream_halves(half *to, vec v) { *(shorts *)to = to_halves(v); }
#endif

/* As `load_clipped` and `store_clipped`. */
INLINE vec load_halves(const half *line, idx start, idx n) {
    if (__builtin_expect(start + LANES <= n, 1)) return from_halves(*(const shorts *)(line + start));
    shorts part = {0};
    if (start < n) memcpy(&part, line + start, (n - start) * sizeof(half));
    return from_halves(part);
}

INLINE void store_halves(half *line, idx start, idx n, vec value) {
    const shorts all = to_halves(value);
    if (__builtin_expect(start + LANES <= n, 1)) *(shorts *)(line + start) = all;
    else if (start < n) memcpy(line + start, &all, (n - start) * sizeof(half));
}
