/* What the native parts of the store share. */
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__)
#define CLONED __attribute__((target_clones("avx2", "default")))
#else
#define CLONED
#endif
#define INLINE static inline __attribute__((always_inline))

INLINE uint64_t mix(uint64_t x)
{
    x = (x ^ (x >> 32)) * 0x9fb21c651e98df25u;
    x = (x ^ (x >> 29)) * 0xd1342543de82ef95u;
    return x ^ (x >> 32);
}

INLINE size_t least(size_t a, size_t b) { return a < b ? a : b; }
