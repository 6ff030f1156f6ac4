/* The native operators for AVX-512. `setup.py` gives the compiler the instruction set. */
#define LANES 16
#include "operators.h"

VECTOR_MODULE(_lanes16)
