/* The entry checksum, and the one pass over memory that feeds it while copying or blending.
 *
 * Each 64-byte stripe is loaded once. The same register goes into the checksum and into the
 * output, so what was verified is what the caller gets, even if the source changes meanwhile.
 *
 * Per 64-bit lane the checksum keeps a plain sum, which no change to one word can escape, and a
 * sum of 32x32-bit products under a mask that differs for every stripe, which notices moved and
 * cancelling changes. It guards against accidents, not against an adversary.
 */
#include "native.h"

enum { STRIPE = 64, LANES = 8 };

typedef struct {
    uint64_t mask[LANES], step[LANES], sum[LANES], products[LANES];
} Checksum;

typedef enum { VERIFY, COPY, SINGLES, DOUBLES } Action;

static inline void checksum_start(Checksum *checksum, uint64_t seed)
{
    for (int lane = 0; lane < LANES; lane++) {
        checksum->mask[lane] = mix(seed + lane + 1);
        checksum->step[lane] = mix(lane + 101) | 1;
        checksum->sum[lane] = checksum->products[lane] = 0;
    }
}

static inline uint64_t checksum_end(const Checksum *checksum, uint64_t size)
{
    uint64_t result = mix(size ^ checksum->mask[0]);
    for (int lane = 0; lane < LANES; lane++)
        result = mix(mix(result ^ checksum->sum[lane]) + checksum->products[lane]);
    return result;
}

#define NAME baseline_stripes
#define TARGET
#define BYTES 16
#if defined(__x86_64__)
#include <immintrin.h>
/* The loop is chosen by an address, and only the widest could fuse. All must give the same bits. */
#define ROUND_NOW(product) __asm__("" : "+v"(product))
#define MULTIPLY(a, b) (words) _mm_mul_epu32((__m128i)(a), (__m128i)(b))
#define STREAM(to, value) _mm_stream_si128((__m128i *)(to), (__m128i)(value))
#include "stripes.h"

#define NAME avx2_stripes
#define TARGET __attribute__((target("avx2")))
#define BYTES 32
#define MULTIPLY(a, b) (words) _mm256_mul_epu32((__m256i)(a), (__m256i)(b))
#define STREAM(to, value) /* in halves, which need only 16-byte alignment */     \
    _mm_stream_si128((__m128i *)(to), _mm256_castsi256_si128((__m256i)(value))), \
    _mm_stream_si128((__m128i *)(to) + 1, _mm256_extracti128_si256((__m256i)(value), 1))
#include "stripes.h"

#define NAME avx512_stripes
#define TARGET __attribute__((target("avx512f")))
#define BYTES 64
#define MULTIPLY(a, b) (words) _mm512_mul_epu32((__m512i)(a), (__m512i)(b))
#define STREAM(to, value) _mm512_stream_si512((void *)(to), (__m512i)(value))
/* The widest store past the caches needs a whole cache line, and is slow across two anyway. */
#define whole_stripes                                                                   \
    (__builtin_cpu_supports("avx512f") && (uintptr_t)to % STRIPE == 0 ? avx512_stripes  \
     : __builtin_cpu_supports("avx2") ? avx2_stripes : baseline_stripes)
#define finish_stores _mm_sfence
#else
#define ROUND_NOW(product)
#define MULTIPLY(a, b) (((a) & 0xffffffffu) * (b))
#define STREAM(to, value) (*(words *)(to) = (value))
#define whole_stripes baseline_stripes
#define finish_stores()
#endif
#include "stripes.h"

/* Add `from` to the checksum and, unless verifying, set to = weight * from + base (if any).
 * With `bypass`, writes go past the CPU caches, which saves reading the lines that they replace.
 * Only the last call for a checksum may have a size that is no multiple of the stripe. */
static void consume(Checksum *checksum, const char *from, size_t size, Action action,
                    double weight, const char *base, char *to, int bypass)
{
    size_t rest = size % STRIPE, whole = size - rest;
    bypass = bypass && (uintptr_t)to % 16 == 0;
    whole_stripes(checksum, from, whole, action, weight, base, to, bypass);
    if (rest) {
        char last[STRIPE] = {0}, last_base[STRIPE] = {0};
        memcpy(last, from + whole, rest);
        if (base)
            memcpy(last_base, base + whole, rest);
        whole_stripes(checksum, last, STRIPE, action, weight, base ? last_base : NULL, last, 0);
        if (action != VERIFY)
            memcpy(to + whole, last, rest);
    }
}
