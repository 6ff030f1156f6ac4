/* Vectors of LANES floats, in the compiler's portable extension. */
#pragma once
#include "native.h"

#define NOT_INLINED static __attribute__((noinline))
#ifdef __clang__ /* which would otherwise unroll before inlining has shown a loop's length */
#define UNROLLED _Pragma("clang loop unroll(full)")
#else
#define UNROLLED _Pragma("GCC unroll 16")
#endif
#define NEAREST 12582912.0f /* adding it to a float leaves the nearest integer in the low bits */

typedef float vec __attribute__((vector_size(4 * LANES)));
typedef int32_t ivec __attribute__((vector_size(4 * LANES), may_alias));
typedef float unaligned __attribute__((vector_size(4 * LANES), may_alias, aligned(4)));
typedef int16_t shorts __attribute__((vector_size(2 * LANES), may_alias, aligned(2)));

INLINE vec load(const float *from) { return *(const unaligned *)from; }
INLINE void store(float *to, vec value) { *(unaligned *)to = value; }

NOT_INLINED vec load_part(const float *from, idx count) {
    float part[LANES] = {0};
    for (idx i = 0; i < count; i++) part[i] = from[i];
    return load(part);
}

NOT_INLINED void store_part(float *to, idx count, vec value) {
    for (idx i = 0; i < count; i++) to[i] = value[i];
}

/* The part of `line[start : start + LANES]` that lies before `n`, with zeros after it. */
INLINE vec load_clipped(const float *line, idx start, idx n) {
    if (__builtin_expect(start + LANES <= n, 1)) return load(line + start);
    return start < n ? load_part(line + start, n - start) : (vec){0};
}

INLINE void store_clipped(float *line, idx start, idx n, vec value) {
    if (__builtin_expect(start + LANES <= n, 1)) store(line + start, value);
    else if (start < n) store_part(line + start, n - start, value);
}

/* Asks for `floats` values ahead of their use, where the processor cannot guess the stride. */
INLINE void prefetch(const float *from, idx floats) {
    for (idx i = 0; i < floats; i += 16) __builtin_prefetch(from + i, 0, 2);
}

#if LANES == 16
#define EACH_PAIR(f, o) f(0, o), f(1, o), f(2, o), f(3, o), f(4, o), f(5, o), f(6, o), f(7, o)
#elif LANES == 8
#define EACH_PAIR(f, o) f(0, o), f(1, o), f(2, o), f(3, o)
#else
#define EACH_PAIR(f, o) f(0, o), f(1, o)
#endif
#ifdef __clang__
#define SHUFFLE(a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (ivec){__VA_ARGS__})
#endif
#define INTERLEAVED(i, offset) i / 2 * 4 + i % 2 + offset, LANES + i / 2 * 4 + i % 2 + offset
#define KEPT_LANE(lane, run) ((lane) & run ? LANES + (lane) - run : (lane))
#define EVEN_RUNS(i, run) KEPT_LANE(2 * i, run), KEPT_LANE(2 * i + 1, run)
#define ODD_RUNS(i, run) KEPT_LANE(2 * i, run) + run, KEPT_LANE(2 * i + 1, run) + run
#define SWAP_RUNS(rows, run)                                         \
    UNROLLED for (int i = 0; i < LANES; i++) if (!(i & run)) {       \
        vec a = rows[i], b = rows[i | run];                          \
        rows[i] = SHUFFLE(a, b, EACH_PAIR(EVEN_RUNS, run));          \
        rows[i | run] = SHUFFLE(a, b, EACH_PAIR(ODD_RUNS, run));     \
    }

/* First each square of four, and then the squares: every shuffle is one instruction. */
INLINE void transpose(vec rows[LANES]) {
    UNROLLED for (int i = 0; i < 2 * LANES; i += 4) {
        vec *r = rows + i / 8 * 4, a = r[0], b = r[1], c = r[2], d = r[3];
        r[0] = SHUFFLE(a, c, EACH_PAIR(INTERLEAVED, 0)), r[1] = SHUFFLE(a, c, EACH_PAIR(INTERLEAVED, 2));
        r[2] = SHUFFLE(b, d, EACH_PAIR(INTERLEAVED, 0)), r[3] = SHUFFLE(b, d, EACH_PAIR(INTERLEAVED, 2));
    }
#if LANES > 4
    SWAP_RUNS(rows, 4)
#endif
#if LANES > 8
    SWAP_RUNS(rows, 8)
#endif
}

/* Operations that compilers don't find x86's single instructions for. `at_least` keeps a NaN. */
#if defined(__x86_64__) && LANES > 4
#include <immintrin.h>
#if LANES == 16
INLINE vec widened(shorts s) { return _mm512_cvtepi32_ps(_mm512_cvtepi16_epi32((__m256i)s)); }
INLINE ivec nearest(vec v) { return (ivec)_mm512_cvtps_epi32(v); }
INLINE shorts as_shorts(ivec whole) { return (shorts)_mm512_cvtsepi32_epi16((__m512i)whole); }
INLINE vec at_least(vec v, float floor) { return _mm512_max_ps(_mm512_set1_ps(floor), v); }
INLINE vec rough_inverse_root(vec v) { return _mm512_rsqrt14_ps(v); }
#else
INLINE vec widened(shorts s) { return _mm256_cvtepi32_ps(_mm256_cvtepi16_epi32((__m128i)s)); }
INLINE ivec nearest(vec v) { return (ivec)_mm256_cvtps_epi32(v); }
INLINE shorts as_shorts(ivec whole) {
    return (shorts)_mm_packs_epi32(_mm256_castsi256_si128((__m256i)whole),
                                   _mm256_extracti128_si256((__m256i)whole, 1));
}
INLINE vec at_least(vec v, float floor) { return _mm256_max_ps(_mm256_set1_ps(floor), v); }
INLINE vec rough_inverse_root(vec v) { return _mm256_rsqrt_ps(v); }
#endif
INLINE vec over_root(float top, vec v) {
    vec root = rough_inverse_root(v);
    return root * (1.5f * top - (0.5f * top * root) * (root * v));
}
#else
INLINE vec widened(shorts s) { return (vec){s[0], s[1], s[2], s[3]}; }
INLINE ivec nearest(vec v) { return (ivec)(v + NEAREST) - (ivec)((vec){0} + NEAREST); }
INLINE shorts as_shorts(ivec whole) { return (shorts){whole[0], whole[1], whole[2], whole[3]}; }
INLINE vec at_least(vec v, float floor) {
    ivec below = v < floor;
    return (vec)(((ivec)v & ~below) | ((ivec)(floor - (vec){0}) & below));
}
INLINE vec over_root(float top, vec v) {
    for (int lane = 0; lane < LANES; lane++) v[lane] = top / sqrtf(v[lane]);
    return v;
}
#endif

INLINE ivec larger(ivec a, ivec b) {
#if defined(__x86_64__) && LANES == 16
    return (ivec)_mm512_max_epi32((__m512i)a, (__m512i)b);
#elif defined(__x86_64__) && LANES == 8
    return (ivec)_mm256_max_epi32((__m256i)a, (__m256i)b);
#else
    return (a & (a > b)) | (b & (a <= b));
#endif
}

INLINE shorts rounded(vec v) { return as_shorts(nearest(v)); }

/* Stores past the caches, which spares reading what is overwritten. `to` must be aligned. Other
 * threads see the values only after `finish_streams`. */
#if defined(__x86_64__) && LANES > 4
#if LANES == 16
INLINE void stream(float *to, vec value) { _mm512_stream_ps(to, value); }
#else
INLINE void stream(float *to, vec value) { _mm256_stream_ps(to, value); }
#endif
INLINE void finish_streams(void) { _mm_sfence(); }
#else
INLINE void stream(float *to, vec value) { store(to, value); }
INLINE void finish_streams(void) {}
#endif

INLINE void put(vec *to, vec value, const int streaming) {
    if (streaming) stream((float *)to, value);
    else *to = value;
}

/* Whether every line of an array consists of whole, aligned runs of `floats` values. */
static int is_aligned(const Py_buffer *array, idx floats) {
    uintptr_t bits = (uintptr_t)array->buf;
    for (int axis = 0; axis < array->ndim - 1; axis++) bits |= array->shape[axis] > 1 ? array->strides[axis] : 0;
    return bits % 64 == 0 && array->shape[array->ndim - 1] % floats == 0;
}

INLINE float total(vec value) {
    float sum = 0;
#pragma omp simd reduction(+ : sum)
    for (int lane = 0; lane < LANES; lane++) sum += value[lane];
    return sum;
}

/* Borrows aligned working memory. */
static void *take_work(Arrays *a, PyObject *work, idx floats) {
    Py_buffer *view = TAKE(a, work, WRITE, "f", 1, ANY);
    require(a, view->shape[0] >= floats && (uintptr_t)view->buf % sizeof(vec) == 0, "work");
    return view->buf;
}
