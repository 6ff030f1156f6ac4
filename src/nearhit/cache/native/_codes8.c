/* The codec for AVX2. `setup.py` gives the compiler the instruction set. */
#define LANES 8
#include "codes.h"

CODES_MODULE(_codes8)
