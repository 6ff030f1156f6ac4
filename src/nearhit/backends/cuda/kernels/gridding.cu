/* Between a plane and a grid of `size` by `size` frequencies, and between that and the samples on
 * straight lines, [angle, column]. See `operators/gridding.py`.
 *
 * Threads add to the grid in no fixed order. So they add integers, and the bits are always the same.
 */
#define UNITS 68719476736.0f /* in the largest sample: 2^36 */

INLINE float window(float cells) {
    const float inside = 1 - cells * cells * (4.0f / (TAPS * TAPS));
    return inside > 0 ? expf((float)SHARPNESS * (sqrtf(inside) - 1)) : 0;
}

struct Sample {
    double kx, ky;      /* in cycles a pixel */
    unsigned left, top; /* its first cell, plus `size` */
    float across, down; /* from the sample to that cell */
};

INLINE Sample sample_at(int number, int columns, const double *directions, double offset, int size) {
    const int angle = number / columns, column = number % columns;
    const double c = directions[2 * angle], s = directions[2 * angle + 1];
    const double ku = (double)(column < (columns + 1) / 2 ? column : column - columns) / columns;
    const double kx = ku * c - offset * s, ky = ku * s + offset * c, x = (kx + 1) * size, y = (ky + 1) * size;
    const unsigned left = (unsigned)(x + 1 - TAPS / 2.0), top = (unsigned)(y + 1 - TAPS / 2.0);
    return {kx, ky, left, top, (float)(left - x), (float)(top - y)};
}

/* Magnitudes are ordered as their bits are, with NaN last. */
KERNEL(256, 4) find_largest(const unsigned *values, int count, unsigned *largest) {
    unsigned top = 0;
    EACH_ITEM(i, count) top = max(top, values[i] & 0x7FFFFFFFu);
    if (top > *largest) atomicMax(largest, top);
}

/* A sample is its column's weight, times its value unless those are null, times the phase that moves
 * the image by (shift_x, shift_y). TAPS threads share it. */
KERNEL(256, 4) spread(const cf *__restrict__ values, const float *largest, const float *__restrict__ weights,
                      const double *__restrict__ directions, int angles, int columns, double offset,
                      double shift_x, double shift_y, unsigned long long *counts, int size) {
    EACH_ITEM(i, angles * columns * TAPS) {
        const int number = i / TAPS, tap = i % TAPS;
        const Sample at = sample_at(number, columns, directions, offset, size);
        const double turns = at.kx * shift_x + at.ky * shift_y;
        cf value;
        sincospif(2 * (float)(turns - rint(turns)), &value.y, &value.x);
        if (values) value = *largest ? value * cf{values[number].x / *largest, values[number].y / *largest} : cf{0, 0};
        value = value * (UNITS * weights[number % columns] * window(at.across + tap));
        UNROLLED for (int row = 0; row < TAPS; row++) {
            const cf share = value * window(at.down + row);
            unsigned long long *cell = counts + 2 * (idx)((at.top + row) % size * size + (at.left + tap) % size);
            atomicAdd(cell, (unsigned long long)__float2ll_rn(share.x));
            atomicAdd(cell + 1, (unsigned long long)__float2ll_rn(share.y));
        }
    }
}

KERNEL(256, 4) from_counts(const idx *__restrict__ counts, const float *largest, cf *__restrict__ grid, int size) {
    const float scale = largest ? *largest : 1;
    EACH_ITEM(i, size * size) grid[i] = cf{counts[2 * (idx)i] / UNITS, counts[2 * (idx)i + 1] / UNITS} * scale;
}

KERNEL(256, 4) interpolate(cf *__restrict__ values, const float *__restrict__ weights, float factor,
                           const double *__restrict__ directions, int angles, int columns, double offset,
                           const cf *__restrict__ grid, int size) {
    EACH_ITEM(i, angles * columns) {
        const Sample at = sample_at(i, columns, directions, offset, size);
        float shares[TAPS];
        UNROLLED for (int tap = 0; tap < TAPS; tap++) shares[tap] = window(at.across + tap);
        cf total = {0, 0};
        for (int row = 0; row < TAPS; row++) {
            const cf *line = grid + (at.top + row) % size * size;
            cf sum = {0, 0};
            UNROLLED for (int tap = 0; tap < TAPS; tap++) sum = sum + line[(at.left + tap) % size] * shares[tap];
            total = total + sum * window(at.down + row);
        }
        values[i] = total * (weights[i % columns] * factor);
    }
}

/* The real part of a plane's pixel is the float at `first + y along_y + x along_x`, and the imaginary
 * one, if any, is `apart` from it. Its cell in the grid's image follows from Y running up. */
#define PIXEL (first + (idx)y * along_y + x * along_x)
#define IMAGE image[(size + n / 2 - 1 - y) % size * size + (size + x - n / 2) % size]

KERNEL(256, 4) to_image(const float *__restrict__ plane, int first, int along_y, int along_x, int apart, int n,
                        const float *down, const float *across, cf *__restrict__ image, int size) {
    EACH_ITEM(i, n * n) {
        const int y = i / n, x = i % n;
        IMAGE = cf{plane[PIXEL], plane[PIXEL + apart]} * (down[y] * across[x]);
    }
}

KERNEL(256, 4) from_image(float *__restrict__ plane, int first, int along_y, int along_x, int apart, int n,
                          const float *down, const float *across, const cf *__restrict__ image, int size,
                          float factor) {
    EACH_ITEM(i, n * n) {
        const int y = i / n, x = i % n;
        const cf value = IMAGE * (down[y] * across[x]) * factor;
        plane[PIXEL] = value.x;
        if (apart) plane[PIXEL + apart] = value.y;
    }
}

KERNEL(256, 4) weigh_columns(cf *values, int angles, int columns, const cf *__restrict__ factors) {
    EACH_ITEM(i, angles * columns) values[i] = values[i] * factors[i % columns];
}

/* Adds a quadrant [y, part, x] to half of the lags, with x going the way of `sign`. It has half of the axes. */
KERNEL(256, 4) add_lags(cf *lags, int size, const float *__restrict__ quadrant, int n, int parts, int sign) {
    EACH_ITEM(i, n * n) {
        const int y = i / n, x = i % n;
        const float *value = quadrant + (idx)y * parts * n + x, share = (y ? 2.0f : 1.0f) * (x ? 1.0f : 0.5f) / size / size;
        cf &lag = lags[y * size + (size + sign * x) % size];
        lag = lag + cf{value[0], parts == 2 ? value[n] : 0.0f} * share;
    }
}

/* The gains [kx, ky] of `planes.cu`, from the spectrum of half of the lags, or if folded a quarter. */
KERNEL(256, 4) to_gains(const cf *__restrict__ spectrum, int size, float *__restrict__ gains, int columns,
                        int kept) {
    EACH_ITEM(i, columns * kept) {
        const cf *row = spectrum + i % kept * size;
        gains[i] = row[i / kept].x + (kept < size ? row[(size - i / kept) % size].x : 0);
    }
}

KERNEL(256, 4) drop_last_column(const cf *__restrict__ longer, cf *__restrict__ values, int lines, int columns) {
    EACH_ITEM(i, lines * columns) values[i] = longer[i + i / columns];
}
