/* The grid is WIDTH by WIDTH by DEPTH, and has PLANES planes. Planes are complex [y, plane, x].
 * A row of the state is ROW_BYTES long: `ahead` [z, x], the volume [z, x], and TV's dual [z, 3, x].
 */
typedef float2 cf;
typedef long long idx;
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

/* A value's term in a checksum. Its column `x` counts too, and any change to one word shows. */
INLINE unsigned check_of(cf a, unsigned x) {
    return (__float_as_uint(a.x) + __float_as_uint(a.y) * 0x85EBCA6Bu) * (0x9E3779B1u + 2 * x);
}

/* Adds every thread's value to sum `number`, which has SLOTS parts so that blocks seldom collide. */
template <class T> INLINE void add_up(T *sums, int number, T value) {
    add_from_all(sums + number * SLOTS + (blockIdx.x + blockIdx.y) % SLOTS, value);
}
