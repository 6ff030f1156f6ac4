/* The convolution of some planes, in three passes of which none stores the zero padding.
 *
 * `planes` holds `count` planes, and the batch is the `wanted` ones. For each of these, `work` has
 * its rows' spectra in strips of STRIP columns.
 */
#define WORK(row, f) work[(idx)blockIdx.y * N * LENGTH + (((f) / STRIP * LENGTH + (row)) * STRIP + (f) % STRIP)]
#define ROW(row) (planes + ((idx)(row) * count + wanted[blockIdx.y]) * LENGTH)
/* The place of frequency b + R1 R2 k, given that of b. */
#define LATER(first, k) first[(k) * R1 * R2 * LENGTH]
enum { STRIP = R1 * R2 % 2 ? 1 : 2, FOLDED = PAIRED && MIRRORED };
enum { GAINS_X = PAIRED || MIRRORED ? N / 2 + 1 : N, GAINS_Y = FOLDED ? N / 2 + 1 : N };
INLINE unsigned folded(unsigned f) { return 2 * f > N ? N - f : f; }

KERNEL(LINES * THREADS, BLOCKS) rows_forward(const cf *__restrict__ planes, int count, const int *wanted,
                                             cf *__restrict__ work, const cf *roots) {
    SHARED(cf, cells);
    const unsigned y = blockIdx.x * LINES + LINE;
    const cf *row = ROW(y);
    descend(cells, roots, [&](int x, int more) { return (row + x)[more]; });
    EACH(b, R1 * R2) {
        cf a[R3], *first = &WORK(y, b);
        take(cells, b, a), dft_3(a);
        UNROLLED for (int k = 0; k < R3; k++) LATER(first, k) = a[k];
    }
}

/* `gains` are [plane - first, kx, ky], or if `first` is negative the same for all planes. Each plane
 * also has one of the `factors`. PAIRED angles give -k the gain of k, and MIRRORED ones -kx that of
 * kx, so those are left out. */
KERNEL(LINES * THREADS, BLOCKS) columns(const float *__restrict__ gains, int first, const float *factors,
                                        const int *wanted, cf *work, const cf *roots) {
    SHARED(cf, cells);
    const unsigned column = blockIdx.x * LINES + LINE;
    const int plane = wanted[blockIdx.y];
    const bool is_kept = column < GAINS_X;
    const float *gain = gains + ((idx)(first < 0 ? 0 : plane - first) * GAINS_X + (is_kept ? column : N - column)) * GAINS_Y;
    cf *values = &WORK(0, column);
    descend(cells, roots, [&](int y, int more) { return (values + y * STRIP)[more * STRIP] * factors[plane]; });
    filter(cells, [&](int b, cf *a) {
        UNROLLED for (int k = 0; k < R3; k++) {
            const int f = b + R1 * R2 * k;
            a[k] = conjugate(a[k]) * (PAIRED && !MIRRORED          ? gain[is_kept || !f ? f : N - f]
                                      : !FOLDED || 2 * k + 2 <= R3 ? (gain + b)[R1 * R2 * k]
                                      : 2 * k >= R3                ? (gain - b)[N - R1 * R2 * k]
                                                                   : gain[folded(f)]);
        }
    });
    ascend(cells, roots, [&](int y, int more, cf value) { (values + y * STRIP)[more * STRIP] = value; });
}

KERNEL(LINES * THREADS, BLOCKS) rows_back(cf *__restrict__ planes, int count, const int *wanted,
                                          const cf *__restrict__ work, const cf *roots) {
    SHARED(cf, cells);
    const unsigned y = blockIdx.x * LINES + LINE;
    cf *row = ROW(y);
    EACH(b, R1 * R2) {
        cf a[R3];
        const cf *first = &WORK(y, b);
        UNROLLED for (int k = 0; k < R3; k++) a[k] = conjugate(LATER(first, k));
        dft_3(a), put(cells, b, a);
    }
    ascend(cells, roots, [&](int x, int more, cf value) { (row + x)[more] = value; });
}
