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

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

enum { STRIPE = 64, LANES = 8 };
typedef uint64_t words __attribute__((vector_size(STRIPE), aligned(1), may_alias));
typedef float singles __attribute__((vector_size(STRIPE), aligned(1), may_alias));
typedef double doubles __attribute__((vector_size(STRIPE), aligned(1), may_alias));

typedef struct {
    words mask, step, sum, products;
} Checksum;

typedef enum { VERIFY, COPY, SINGLES, DOUBLES } Action;

static void checksum_start(Checksum *checksum, uint64_t seed)
{
    for (int lane = 0; lane < LANES; lane++) {
        checksum->mask[lane] = mix(seed + lane + 1);
        checksum->step[lane] = mix(lane + 101) | 1;
        checksum->sum[lane] = checksum->products[lane] = 0;
    }
}

static uint64_t checksum_end(const Checksum *checksum, uint64_t size)
{
    uint64_t result = mix(size ^ checksum->mask[0]);
    for (int lane = 0; lane < LANES; lane++)
        result = mix(mix(result ^ checksum->sum[lane]) + checksum->products[lane]);
    return result;
}

/* A write that bypasses the CPU caches saves reading the line that it replaces. */
INLINE void store(char *to, const words *value, int bypass)
{
#if defined(__x86_64__)
    if (bypass) {
        for (int i = 0; i < STRIPE / 16; i++)
            _mm_stream_si128((__m128i *)to + i, (__m128i){(*value)[2 * i], (*value)[2 * i + 1]});
        return;
    }
#endif
    *(words *)to = *value;
}

static void finish_stores(void)
{
#if defined(__x86_64__)
    _mm_sfence();
#endif
}

INLINE void stripes(Checksum *checksum, const char *from, size_t size, Action action,
                    double weight, const char *base, char *to, int bypass)
{
    Checksum c = *checksum;
    for (size_t at = 0; at < size; at += STRIPE) {
        words value = *(const volatile words *)(from + at), masked = value ^ c.mask;
        __builtin_prefetch(from + at + 2048);
        c.sum += value;
        c.products += (masked & 0xffffffffu) * (masked >> 32);
        c.mask += c.step;
        if (action == SINGLES) {
            singles term = (singles)value * (float)weight;
            if (base)
                term += *(const singles *)(base + at);
            value = (words)term;
        } else if (action == DOUBLES) {
            doubles term = (doubles)value * weight;
            if (base)
                term += *(const doubles *)(base + at);
            value = (words)term;
        }
        if (action != VERIFY)
            store(to + at, &value, bypass);
    }
    *checksum = c;
}

CLONED static void whole_stripes(Checksum *checksum, const char *from, size_t size, Action action,
                                 double weight, const char *base, char *to, int bypass)
{
    if (action == VERIFY)
        stripes(checksum, from, size, VERIFY, 0, NULL, NULL, 0);
    else if (action == COPY)
        stripes(checksum, from, size, COPY, 0, NULL, to, bypass);
    else if (action == SINGLES)
        stripes(checksum, from, size, SINGLES, weight, base, to, bypass);
    else
        stripes(checksum, from, size, DOUBLES, weight, base, to, bypass);
}

/* Add `from` to the checksum and, unless verifying, set to = weight * from + base (if any).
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

static uint64_t checksum_of(uint64_t seed, const char *data, size_t size)
{
    Checksum checksum;
    checksum_start(&checksum, seed);
    consume(&checksum, data, size, VERIFY, 0, NULL, NULL, 0);
    return checksum_end(&checksum, size);
}
