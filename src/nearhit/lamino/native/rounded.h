/* Complex values in half the bytes. A word holds a real part in its high half and an imaginary part
 * in its low half, as integers that count one unit for the whole vector. The lowest bit of each word
 * is a bit of that unit, so a vector needs nothing beside it, and at least 8 lanes.
 * A rough convolution keeps its work array so.
 */
typedef uint32_t words __attribute__((vector_size(4 * LANES), may_alias, aligned(4)));
typedef union {
    uint32_t bits;
    float value;
} Unit;

#define NEAREST 12582912.0f /* adding it to a float leaves the nearest integer in the low bits */
enum { UNIT_SHIFT = 31 - LANES, LEAST_UNIT = 0x0C000000, INFINITE_UNIT = 0x7F800000 };

INLINE words lane_numbers(void) {
#define NUMBERS(i, o) 2 * i, 2 * i + 1
    return (words){EACH_PAIR(NUMBERS, 0)};
}

INLINE uint32_t lowest_bits(words w) {
#if defined(__x86_64__) && LANES == 16
    return _mm512_test_epi32_mask((__m512i)w, _mm512_set1_epi32(1));
#elif defined(__x86_64__) && LANES == 8
    return _mm256_movemask_ps((__m256)(w << 31));
#else
    uint32_t bits = 0;
    for (int lane = 0; lane < LANES; lane++) bits |= (w[lane] & 1) << lane;
    return bits;
#endif
}

/* Magnitudes are ordered as their bits are, with NaN last. */
INLINE ivec larger(ivec a, ivec b) {
#if defined(__x86_64__) && LANES == 16
    return (ivec)_mm512_max_epi32((__m512i)a, (__m512i)b);
#elif defined(__x86_64__) && LANES == 8
    return (ivec)_mm256_max_epi32((__m256i)a, (__m256i)b);
#else
    return a ^ ((a ^ b) & (a < b));
#endif
}

/* A vector with a value that is not finite comes back with no finite value. */
INLINE vec packed(cvec a) {
#define PARTNER(i, distance) (2 * i) ^ (distance % LANES), (2 * i + 1) ^ (distance % LANES)
#define SPREAD(distance) top = larger(top, SHUFFLE(top, top, EACH_PAIR(PARTNER, distance)))
    ivec top = larger((ivec)a.re & INT32_MAX, (ivec)a.im & INT32_MAX);
    SPREAD(1), SPREAD(2), SPREAD(4), SPREAD(8);
    top = larger((ivec)((vec)top * (1 / 32760.0f)), (ivec){0} + LEAST_UNIT);
    top = -larger(-top, (ivec){0} - INFINITE_UNIT);
    words bits = ((words)top + ((1 << UNIT_SHIFT) - 1)) >> UNIT_SHIFT;
    vec inverse = 1 / (vec)(bits << UNIT_SHIFT);
    words re = (words)(a.re * inverse + NEAREST), im = (words)(a.im * (inverse * 0.5f) + NEAREST);
    return (vec)(re << 16 | (im << 1 & 0xFFFF) | (bits >> lane_numbers() & 1));
}

INLINE cvec unpacked(vec both) {
    words w = (words)both;
    float unit = (Unit){lowest_bits(w) << UNIT_SHIFT}.value;
    ivec zero = (ivec)((vec){0} + NEAREST), re = (ivec)w >> 16, im = (ivec)((w & ~1u) << 16) >> 16;
    return (cvec){((vec)(zero + re) - NEAREST) * unit, ((vec)(zero + im) - NEAREST) * unit};
}
