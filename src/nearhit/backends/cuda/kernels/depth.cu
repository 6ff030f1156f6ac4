/* The transform along z, on a band of rows. Two neighbouring columns are one complex line.
 *
 * `factors` has half of each plane's scale, with its phase. If the period is not N, this is a CHIRP-z
 * transform, as in `realdft.py`: a convolution between two products with `chirps`.
 */
enum { PAIRS = WIDTH / 2, LAST = PLANES - 1, HALF = CHIRP ? PLANES : N / 2 + 1 };
#if CHIRP
#define PLACE(i) CELL((i) / M, (i) % M)
#define SIGNED(f) PLACE(LAST + (f))
#else
#define SIGNED(f) FREQUENCY((f) < 0 ? N + (f) : (f))
#endif

/* Writes only the `wanted` planes of `ahead` or, if `part` is 1, of the volume. */
KERNEL(LINES * THREADS, BLOCKS) z_forward(const char *__restrict__ rows, int part, float4 *__restrict__ planes,
                                          const int *__restrict__ wanted, int count, const cf *__restrict__ factors,
                                          const cf *roots, const cf *chirps, const cf *gains) {
    SHARED(cf, cells);
    const int y = blockIdx.y, pair = blockIdx.x * LINES + LINE;
    const bool is_real = PAIRS % LINES == 0 || pair < PAIRS;
    const cf *column = (const cf *)(rows + (idx)y * ROW_BYTES) + part * DEPTH * PAIRS + (is_real ? pair : 0);
#if CHIRP
    descend(cells, roots, [&](int z, int more) {
        return z + more < DEPTH ? column[(z + more) * PAIRS] * chirps[z + more] : cf{0, 0};
    });
    filter(cells, [&](int b, cf *a) {
        UNROLLED for (int k = 0; k < R3; k++) a[k] = conjugate(a[k] * gains[b + R1 * R2 * k]);
    });
    ascend(cells, roots, [&](int j, int more, cf value) { CELL(more / M, j) = value; });
#else
    descend(cells, roots, [&](int z, int more) { return (column + z * PAIRS)[more * PAIRS]; });
    EACH(b, R1 * R2) {
        cf a[R3];
        take(cells, b, a), dft_3(a), put(cells, b, a);
    }
#endif
    __syncthreads();
    float4 *out = planes + (idx)y * PLANES * PAIRS + pair;
    _Pragma("unroll 4") for (int i = threadIdx.x / LINES; is_real && i < count; i += THREADS) {
        const int p = wanted[i];
        cf one = SIGNED(p), other = SIGNED(-p);
        if (CHIRP) one = one * chirps[p], other = other * chirps[p];
        const cf a = (one + conjugate(other)) * factors[p], b = over_i(one - conjugate(other)) * factors[p];
        out[p * PAIRS] = {a.x, a.y, b.x, b.y};
    }
}

/* rows -= step (adjoint(planes) - data), on `ahead` or, if `part` is 1, on the volume. Null planes or
 * data are zeros. Unless `checks` is null, its even sums get the checksum of all that was read,
 * whose first row has the number `top`. */
KERNEL(LINES * THREADS, BLOCKS) z_back(const float4 *__restrict__ planes, char *__restrict__ rows, int part,
                                       const cf *__restrict__ data, float step, Check *checks, int top,
                                       const cf *__restrict__ factors, const cf *roots, const cf *chirps,
                                       const cf *gains) {
    SHARED(cf, cells);
    const int y = blockIdx.y, pair = blockIdx.x * LINES + LINE;
    const bool is_real = PAIRS % LINES == 0 || pair < PAIRS;
    const idx first = (idx)y * PLANES * PAIRS + pair;
    float4 loaded[(HALF + THREADS - 1) / THREADS];
    Check check = 0;
    EACH(p, HALF) loaded[p_ / THREADS] = planes && is_real && p < PLANES ? planes[first + p * PAIRS] : float4{0, 0, 0, 0};
    EACH(p, HALF) {
        const float4 both = loaded[p_ / THREADS];
        const cf left = {both.x, both.y}, right = {both.z, both.w};
        if (checks) check += check_of(left, p, top + y, 2 * pair) + check_of(right, p, top + y, 2 * pair + 1);
        const cf factor = p < PLANES ? conjugate(factors[p]) : cf{0, 0};
        const cf a = left * factor, b = over_i(right * factor);
        cf one = conjugate(a - b), other = a + b;
        if (CHIRP) one = conjugate(one * chirps[p]), other = conjugate(other * chirps[p]);
        if (p == 0 || (!CHIRP && 2 * p == N)) SIGNED(p) = one + other;
        else SIGNED(p) = one, SIGNED(-p) = other;
    }
    if (checks) add_up(checks, 2 * (y % PLANES), check);
    __syncthreads();
#if CHIRP
    descend(cells, roots, [&](int j, int more) { return j + more <= 2 * LAST ? CELL(more / M, j) : cf{0, 0}; });
    filter(cells, [&](int b, cf *a) {
        UNROLLED for (int k = 0; k < R3; k++) a[k] = conjugate(a[k]) * gains[b + R1 * R2 * k];
    });
#else
    EACH(b, R1 * R2) {
        cf a[R3];
        take(cells, b, a), dft_3(a), put(cells, b, a);
    }
#endif
    cf *column = (cf *)(rows + (idx)y * ROW_BYTES) + part * DEPTH * PAIRS + pair;
    const idx term = (idx)y * DEPTH * PAIRS + pair;
    ascend(cells, roots, [&](int z, int more, cf value) {
        if (!is_real || (CHIRP && z + more >= DEPTH)) return;
        if (CHIRP) value = value * conjugate(chirps[z + more]);
        if (data) value = value - (data + term + z * PAIRS)[more * PAIRS];
        cf &own = (column + z * PAIRS)[more * PAIRS];
        own = own - value * step;
    });
}
