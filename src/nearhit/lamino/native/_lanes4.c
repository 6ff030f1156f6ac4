/* The native operators for any processor. */
#define LANES 4
#include "operators.h"

VECTOR_MODULE(_lanes4)
