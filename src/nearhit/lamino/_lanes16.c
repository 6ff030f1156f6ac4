/* The native operators for AVX-512. */
#if defined(__x86_64__) && !defined(__clang__)
#pragma GCC target("avx512f,avx512bw,avx512dq,avx512vl,fma")
#endif
#define LANES 16
#include "operators.h"

VECTOR_MODULE(_lanes16)
