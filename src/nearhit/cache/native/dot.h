/* The inner product, summed in double precision. */
#include "native.h"

ALSO_FOR("fma") static double dot(const float *a, const float *b, size_t n) {
    double lanes[32] = {0}, sum = 0;
    size_t i = 0;
    for (; i + 32 <= n; i += 32)
        for (int c = 0; c < 32; c++) lanes[c] += (double)a[i + c] * b[i + c];
    for (int c = 0; c < 8; c++) sum += (lanes[c] + lanes[8 + c]) + (lanes[16 + c] + lanes[24 + c]);
    for (; i < n; i++) sum += (double)a[i] * b[i];
    return sum;
}
