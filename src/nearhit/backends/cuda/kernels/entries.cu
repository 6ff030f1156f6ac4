/* Keeping the results of the `wanted` ones of `count` planes, and rounding them for a journey.
 *
 * Each plane has two sums in `checks`: the checksums of what was read of its entry, and of what was
 * written. It has two in `squares`: the squared norms of its answer and of its result. If `fresh`,
 * entries count as zeros.
 */

/* Codes are [wanted plane, row, piece], as `codes.h` has them. Eight lanes share a piece of 64
 * pixels, and each has every eighth: first their real parts, then the imaginary ones. */
enum { PIECES = (WIDTH + 63) / 64, WHOLE = 32 };
#define EACH_PIXEL UNROLLED for (int r = 0; r < 8; r++) if (const int x = lane.x + 8 * r; lane.is_real && x < WIDTH)

struct Lane {
    int number, plane, y, x;
    bool is_real;
    idx row, piece; /* where they begin, in planes and in codes */

    METHOD Check check(cf value, int column) const { return check_of(value, plane, y, column); }
};

/* `top` is the number of the first of the `rows`. */
INLINE Lane own_lane(int top, int rows, int count, const int *wanted, int bits) {
    const int piece = blockIdx.x * 32 + threadIdx.x / 8, number = threadIdx.x % 8, plane = wanted[blockIdx.y];
    return {number, plane, top + piece / PIECES, piece % PIECES * 64 + number, piece < rows * PIECES,
            ((idx)(piece / PIECES) * count + plane) * WIDTH,
            ((idx)blockIdx.y * rows * PIECES + piece) * (bits == WHOLE ? 512 : 2 + 16 * bits)};
}

/* The magnitude of a piece's largest value. Every thread of a block must call it. */
INLINE float largest(const float *values) {
    SHARED(unsigned, tops);
    unsigned top = 0;
    UNROLLED for (int r = 0; r < 16; r++) top = max(top, __float_as_uint(values[r]) & 0x7FFFFFFFu);
    __syncthreads();
    tops[threadIdx.x] = top;
    __syncthreads();
    UNROLLED for (int other = 0; other < 8; other++) top = max(top, tops[threadIdx.x / 8 * 8 + other]);
    return __uint_as_float(top);
}

/* The upper half of the next float up whose lower half is zero. */
INLINE unsigned raised(float unit) {
    const unsigned bits = __float_as_uint(unit);
    return bits < 0x05000000u ? 0 : (min(bits, 0x7FC00000u) + 0xFFFF) >> 16 & 0x7FFF;
}

/* `values` become what `unpack` will give, bit for bit: a level times a unit is exact. */
INLINE void pack(const Lane &lane, float *values, char *codes, int bits) {
    if (bits == WHOLE) {
        UNROLLED for (int r = 0; r < 16; r++) if (lane.is_real) ((float *)(codes + lane.piece))[lane.number + 8 * r] = values[r];
        return;
    }
    const float middle = (1 << (bits - 1)) - 0.5f;
    const unsigned top = raised(largest(values) * (1.001f / (middle + 0.5f))) << 16;
    if (!lane.is_real) return;
    const float unit = __uint_as_float(top), inverse = top ? 1 / unit : 0;
    unsigned short *words = (unsigned short *)(codes + lane.piece) + lane.number;
    if (!lane.number) words[0] = top >> 16;
    unsigned word = 0, filled = 0;
    UNROLLED for (int r = 0; r < 16; r++) {
        const unsigned level = __float2int_rn(fmaf(values[r], inverse, middle)) & ((1 << bits) - 1);
        values[r] = (level - middle) * unit, word |= level << filled, filled += bits;
        if (filled >= 16) words[1] = word, words += 8, word >>= 16, filled -= 16;
    }
}

INLINE void unpack(const Lane &lane, float *values, const char *codes, int bits) {
    if (!lane.is_real) return;
    if (bits == WHOLE) {
        UNROLLED for (int r = 0; r < 16; r++) values[r] = ((const float *)(codes + lane.piece))[lane.number + 8 * r];
        return;
    }
    const unsigned short *words = (const unsigned short *)(codes + lane.piece);
    const float middle = (1 << (bits - 1)) - 0.5f, unit = __uint_as_float((unsigned)words[0] << 16);
    unsigned word = 0;
    int filled = 0;
    UNROLLED for (int r = 0; r < 16; r++) {
        if (filled < bits) word |= (unsigned)words[1 + lane.number] << filled, words += 8, filled += 16;
        values[r] = ((word & ((1 << bits) - 1)) - middle) * unit, word >>= bits, filled -= bits;
    }
}

/* The planes as they are. */
KERNEL(256, 3) send_planes(const cf *__restrict__ planes, int top, int rows, int count, const int *wanted, char *codes,
                           int bits) {
    const Lane lane = own_lane(top, rows, count, wanted, bits);
    float values[16] = {};
    EACH_PIXEL values[r] = planes[lane.row + x].x, values[r + 8] = planes[lane.row + x].y;
    pack(lane, values, codes, bits);
}

/* A pixel's debt or mark, rounded as in `ledger.h`: the upper half of its piece's unit, and two bytes. */
INLINE cf widened(unsigned a) { return cf{(float)(signed char)a, (float)(signed char)(a >> 8)} * __uint_as_float(a & 0xFFFF0000u); }

INLINE unsigned narrowed(const float *values, int r, unsigned unit) {
    const float inverse = unit ? 1 / __uint_as_float(unit << 16) : 0;
    return unit << 16 | (__float2int_rn(values[r + 8] * inverse) & 255) << 8 | (__float2int_rn(values[r] * inverse) & 255);
}

INLINE unsigned unit_for_bytes(const float *values) { return raised(largest(values) * (1 / 127.0f)); }

/* A pixel's ledger (`turns/ledger.py`). */
struct Ledger {
    cf entry;
    unsigned debt, mark;

    METHOD Check check(const Lane &lane, int x) const {
        return lane.check(entry, x) + check_of(debt, mark, PLANES + lane.plane, lane.y, x);
    }
};

/* What its owner keeps (`split/owed.py`). */
struct Owed {
    float x, y;
    unsigned debt;

    METHOD Check check(const Lane &lane, int column) const {
        return lane.check({x, y}, column) + check_of(debt, 0, PLANES, lane.y, column);
    }
};

INLINE void put(float *values, int r, cf a) { values[r] = a.x, values[r + 8] = a.y; }
INLINE cf got(const float *values, int r) { return {values[r], values[r + 8]}; }

/* Step 1 of `owed.py`, by each plane's `terms`. Without the planes of the `volume`, there is no push. */
KERNEL(256, 2) pay_planes(const cf *__restrict__ planes, int top, int rows, int count, const int *wanted, char *codes,
                          int bits, const cf *__restrict__ volume, const float *terms, Ledger *__restrict__ ledgers,
                          int fresh, Check *checks) {
    const Lane lane = own_lane(top, rows, count, wanted, bits);
    const float *t = terms + 15 * lane.plane;
    float values[16] = {}, debt[16] = {}, mark[16] = {};
    cf entry[8] = {};
    Check read = 0, written = 0;
    EACH_PIXEL {
        const Ledger old = fresh ? Ledger{} : ledgers[lane.row + x];
        const cf input = planes[lane.row + x], gap = input - old.entry;
        const cf push = volume ? input - volume[lane.row + x] : cf{0, 0};
        const auto sum = [&](const float *f) { return gap * f[0] + push * f[1] + widened(old.debt) * f[2] + widened(old.mark) * f[3]; };
        read += old.check(lane, x), entry[r] = old.entry;
        put(values, r, sum(t)), put(debt, r, sum(t + 5)), put(mark, r, sum(t + 10));
    }
    pack(lane, values, codes, bits);
    UNROLLED for (int r = 0; r < 16; r++) debt[r] += values[r] * t[9], mark[r] += values[r] * t[14];
    const unsigned debt_unit = unit_for_bytes(debt), mark_unit = unit_for_bytes(mark);
    EACH_PIXEL {
        const Ledger next = {entry[r] + got(values, r), narrowed(debt, r, debt_unit), narrowed(mark, r, mark_unit)};
        ledgers[lane.row + x] = next, written += next.check(lane, x);
    }
    add_up(checks, 2 * lane.plane, read), add_up(checks, 2 * lane.plane + 1, written);
}

/* Step 2, for one plane, with the three factors of its `Repayment`. */
KERNEL(256, 3) answer_plane(const cf *__restrict__ plane, const int *zero, char *codes, int bits, float share,
                            float on_debt, float on_owed, Owed *__restrict__ owed, int fresh, Check *checks,
                            double *squares) {
    const Lane lane = own_lane(0, WIDTH, 1, zero, bits);
    float values[16] = {}, due[16] = {}, debt[16] = {}, changes = 0;
    Check read = 0, written = 0;
    EACH_PIXEL {
        const Owed old = fresh ? Owed{} : owed[lane.row + x];
        const cf change = plane[lane.row + x], rest = {old.x, old.y};
        read += old.check(lane, x), changes += squared(change);
        put(due, r, rest + change), put(debt, r, widened(old.debt) * on_debt + rest * on_owed);
        put(values, r, got(due, r) + got(debt, r) * share);
    }
    pack(lane, values, codes, bits);
    UNROLLED for (int r = 0; r < 16; r++) due[r] -= values[r], debt[r] += due[r];
    const unsigned unit = unit_for_bytes(debt);
    EACH_PIXEL {
        const Owed next = {due[r], due[r + 8], narrowed(debt, r, unit)};
        owed[lane.row + x] = next, written += next.check(lane, x);
    }
    add_up(checks, 0, read), add_up(checks, 1, written), add_up(squares, 0, (double)changes);
}

/* Step 3. The odd sums of `checks` get the change in each result's checksum. They may be null. */
KERNEL(256, 3) take_planes(cf *__restrict__ planes, int top, int rows, int count, const int *wanted, const char *codes,
                           int bits, int fresh, Check *checks, double *squares) {
    const Lane lane = own_lane(top, rows, count, wanted, bits);
    float values[16], sizes = 0;
    Check change = 0;
    unpack(lane, values, codes, bits);
    EACH_PIXEL {
        cf value = {values[r], values[r + 8]}, &result = planes[lane.row + x];
        if (!fresh) change -= lane.check(result, x), value = value + result;
        result = value, change += lane.check(value, x), sizes += squared(value);
    }
    if (checks) add_up(checks, 2 * lane.plane + 1, change), add_up(squares, 2 * lane.plane + 1, (double)sizes);
}
