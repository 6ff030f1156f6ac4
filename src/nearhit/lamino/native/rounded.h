/* Tiles of complex values in half the bytes. A word holds a real part in its high half and an
 * imaginary part in its low half, as integers. Each lane has a unit, in one more vector.
 * A rough convolution keeps its work array so.
 */
typedef uint32_t words __attribute__((vector_size(4 * LANES), may_alias, aligned(4)));
typedef union {
    uint32_t bits;
    float value;
} Unit;

enum { LEAST_TOP = 0x13800000 }; /* as bits; units stay normal floats */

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

/* A lane with a value that is not finite comes back with no finite value. */
INLINE void pack_tile(const cvec *values, vec *tile, const int streaming) {
    ivec tops[2] = {{0}, {0}};
    tops[0] += (int)LEAST_TOP;
    UNROLLED for (int i = 0; i < LANES; i++) {
        tops[0] = larger(tops[0], (ivec)values[i].re & INT32_MAX);
        tops[1] = larger(tops[1], (ivec)values[i].im & INT32_MAX);
    }
    const vec top = (vec)larger(tops[0], tops[1]), inverse = 32767 / top;
    put(tile, top * (1 / (32767.0f * 65536)), streaming);
    UNROLLED for (int i = 0; i < LANES; i++) {
        words re = (words)(values[i].re * inverse + NEAREST), im = (words)(values[i].im * inverse + NEAREST);
        put(tile + 1 + i, (vec)(re << 16 | (im & 0xFFFF)), streaming);
    }
}

/* In units of the tile's first vector. */
INLINE cvec unpacked(vec both) {
    return (cvec){as_floats((ivec)both & -65536), as_floats((ivec)((words)both << 16))};
}
