/* The native operators for AVX2. */
#if defined(__x86_64__) && !defined(__clang__)
#pragma GCC target("avx2,fma")
#endif
#define LANES 8
#include "operators.h"

VECTOR_MODULE(_lanes8)
