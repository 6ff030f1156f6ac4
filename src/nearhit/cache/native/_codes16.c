/* The codec for AVX-512 with VBMI2. `setup.py` gives the compiler the instruction set. */
#define LANES 16
#include "codes.h"

CODES_MODULE(_codes16)
