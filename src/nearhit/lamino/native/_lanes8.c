/* The native operators for AVX2. `setup.py` gives the compiler the instruction set. */
#define LANES 8
#include "operators.h"

VECTOR_MODULE(_lanes8)
