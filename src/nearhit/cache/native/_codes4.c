/* The codec for any processor. */
#define LANES 4
#include "codes.h"

CODES_MODULE(_codes4)
