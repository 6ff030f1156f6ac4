/* In place of `cuda.h`: runs CUDA kernels on the host.
 *
 * A block's threads are fibers that take turns between barriers. Shared memory starts as NaN, and
 * every other launch goes through blocks and threads backwards, so a missing barrier shows.
 */
#include <malloc.h>
#include <setjmp.h>
#include <string.h>
#include <ucontext.h>

#include <type_traits>
#include <utility>

#define KERNEL(threads, blocks) static void
#define INLINE static inline
#define METHOD
struct alignas(8) float2 { float x, y; };
struct alignas(16) float4 { float x, y, z, w; };
static struct { unsigned x, y, z; } threadIdx, blockIdx, gridDim;
static char *shared_memory;
static int additions; /* calls of `add_from_all` in this turn */

#define expf __builtin_expf
#define fminf __builtin_fminf
#define rint __builtin_rint
#define sqrtf __builtin_sqrtf
#define __float2int_rn (int)__builtin_lrintf
#define __float2ll_rn __builtin_llrintf
#define __float_as_uint(value) __builtin_bit_cast(unsigned, value)
#define __uint_as_float(bits) __builtin_bit_cast(float, bits)
INLINE float fmaf(float a, float b, float c) { return (double)a * b + c; }
INLINE float rsqrtf(float x) { return 1 / sqrtf(x); }
INLINE void sincospif(float x, float *s, float *c) { __builtin_sincosf(3.14159265f * x, s, c); }
INLINE unsigned max(unsigned a, unsigned b) { return a > b ? a : b; }
INLINE unsigned min(unsigned a, unsigned b) { return a < b ? a : b; }
INLINE void atomicMax(unsigned *to, unsigned value) { *to = max(*to, value); }
template <class T> INLINE void atomicAdd(T *to, T value) { *to += value; }
template <class T> INLINE void add_from_all(T *to, T value) { *to += value, additions++; }

enum { MOST_THREADS = 1024, STACK = (1 << 15) + 320 };
static struct Fiber { jmp_buf at; bool is_made, is_done; } fibers[MOST_THREADS];
static jmp_buf scheduler;
static void (*body)();
static void **arguments;

__attribute__((noinline)) static void __syncthreads() {
    if (!_setjmp(fibers[threadIdx.x].at)) _longjmp(scheduler, 1);
}

static void fiber_main() {
    for (;;) body(), fibers[threadIdx.x].is_done = true, __syncthreads();
}

__attribute__((noinline)) static void resume(Fiber &fiber) {
    if (_setjmp(scheduler)) return;
    if (fiber.is_made) _longjmp(fiber.at, 1);
    static ucontext_t context;
    getcontext(&context);
    context.uc_stack.ss_sp = malloc(STACK), context.uc_stack.ss_size = STACK, fiber.is_made = true;
    makecontext(&context, fiber_main, 0);
    setcontext(&context);
}

template <class... A, size_t... I> static void call(void (*kernel)(A...), std::index_sequence<I...>) {
    kernel(*(A *)arguments[I]...);
}

template <class... A> static void call(void (*kernel)(A...)) { call(kernel, std::index_sequence_for<A...>()); }

/* A letter for each argument: P for a pointer, and otherwise its kind and size as NumPy has them. */
template <class... A> static const char *signature(void (*)(A...)) {
    static const char letters[] = {(std::is_pointer_v<A>          ? 'P'
                                    : std::is_floating_point_v<A> ? "fd"[sizeof(A) / 8]
                                                                  : "iL"[sizeof(A) / 8])...,
                                   0};
    return letters;
}

/* `shape` is the grid, a block's threads and its shared bytes. False if threads miss a barrier. */
static bool launch(const int *shape, char *shared, int backwards) {
    const int threads = shape[3];
    shared_memory = shared, gridDim = {(unsigned)shape[0], (unsigned)shape[1], (unsigned)shape[2]};
    for (unsigned i = 0, count = gridDim.x * gridDim.y * gridDim.z; i < count; i++) {
        const unsigned block = backwards ? count - 1 - i : i;
        blockIdx = {block % gridDim.x, block / gridDim.x % gridDim.y, block / gridDim.x / gridDim.y};
        memset(shared, 0xFF, shape[4]);
        for (int done = 0; !done;) {
            additions = 0;
            for (int t = 0; t < threads; t++) {
                Fiber &fiber = fibers[threadIdx.x = backwards ? threads - 1 - t : t];
                fiber.is_done = false, resume(fiber), done += fiber.is_done;
            }
            if (done % threads || additions % threads) return false;
        }
    }
    return true;
}

#define EXPORT(name)                                                                     \
    extern "C" const char *signature_##name() { return signature(name); }                \
    extern "C" int run_##name(int *shape, char *shared, void **given, int backwards) {   \
        return body = [] { call(name); }, arguments = given, launch(shape, shared, backwards); \
    }
