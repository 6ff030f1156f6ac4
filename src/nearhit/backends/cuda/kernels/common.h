/* The grid is WIDTH by WIDTH by DEPTH, and has PLANES planes. Planes are complex [y, plane, x].
 * A row of the state is ROW_BYTES long: `ahead` [z, x], the volume [z, x], and TV's dual [z, 3, x].
 */
typedef float2 cf;
typedef long long idx;
typedef unsigned long long Check;
#define UNROLLED _Pragma("unroll")
#define SHARED(type, name) type *name = (type *)shared_memory
/* Shares `count` items out among the blocks along x, which have 256 threads each. */
#define EACH_ITEM(i, count) for (int i = blockIdx.x * 256 + threadIdx.x; i < (count); i += gridDim.x * 256)

INLINE cf operator+(cf a, cf b) { return {a.x + b.x, a.y + b.y}; }
INLINE cf operator-(cf a, cf b) { return {a.x - b.x, a.y - b.y}; }
INLINE cf operator*(cf a, float b) { return {a.x * b, a.y * b}; }
INLINE cf operator*(cf a, cf b) { return {a.x * b.x - a.y * b.y, a.x * b.y + a.y * b.x}; }
INLINE cf conjugate(cf a) { return {a.x, -a.y}; }
INLINE cf over_i(cf a) { return {a.y, -a.x}; }
INLINE float squared(cf a) { return a.x * a.x + a.y * a.y; }

/* The output function of SplitMix64. */
INLINE unsigned long long mix(unsigned long long z) {
    z = (z ^ (z >> 30)) * 0xBF58476D1CE4E5B9ull;
    z = (z ^ (z >> 27)) * 0x94D049BB133111EBull;
    return z ^ (z >> 31);
}

/* A pixel's term in a checksum, which is NH, the hash of UMAC (RFC 4418), less its value for zeros.
 * Over random keys, two different arrays have equal sums with a chance of at most 2^-32, whatever
 * they hold. Each pixel's key is its own output of SplitMix64. Terms may be added in any order. */
INLINE Check check_of(unsigned a, unsigned b, unsigned plane, unsigned y, unsigned x) {
    const Check key = mix(((Check)(plane + 1) << 32 | y << 16 | x) * 0x9E3779B97F4A7C15ull);
    const unsigned low = key, high = key >> 32;
    return (Check)(a + low) * (b + high) - (Check)low * high;
}

INLINE Check check_of(cf a, unsigned plane, unsigned y, unsigned x) {
    return check_of(__float_as_uint(a.x), __float_as_uint(a.y), plane, y, x);
}

/* Adds every thread's value to sum `number`, which has SLOTS parts so that blocks seldom collide. */
template <class T> INLINE void add_up(T *sums, int number, T value) {
    add_from_all(sums + number * SLOTS + (blockIdx.x + blockIdx.y) % SLOTS, value);
}
