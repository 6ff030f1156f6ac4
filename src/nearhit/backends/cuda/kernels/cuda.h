/* All that only a GPU runs. The tests replace this file, to run the other ones on the host. */
#ifdef __CUDACC__
#define KERNEL(threads, blocks) extern "C" __global__ void __launch_bounds__(threads, blocks)
#define INLINE __device__ __forceinline__
#define METHOD INLINE
extern __shared__ float4 shared_memory[];

/* Every thread of the block must call it. */
template <class T> INLINE void add_from_all(T *total, T value) {
    const bool is_full = (threadIdx.x | 31) < blockDim.x;
    if (is_full)
        for (int apart = 16; apart; apart /= 2) value += __shfl_xor_sync(0xFFFFFFFFu, value, apart);
    if (!is_full || threadIdx.x % 32 == 0) atomicAdd(total, value);
}
#endif
