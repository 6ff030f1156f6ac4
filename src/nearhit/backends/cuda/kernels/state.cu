/* Passes over a band of the wide state. */
enum { RUN = WIDTH % 4 ? 2 : 4, RUNS = WIDTH / RUN, TILE = TX * TZ, AREA = DEPTH * WIDTH };
#define EACH_VOXEL UNROLLED for (int i = 0; i < RUN; i++)
struct alignas(4 * RUN) Run { float at[RUN]; };
struct alignas(2 * RUN) Counts { int pairs[RUN / 2]; }; /* of 16 bits each */
INLINE int at(Counts c, int i) { return i % 2 ? c.pairs[i / 2] >> 16 : (short)c.pairs[i / 2]; }
INLINE int both(float a, float b) { return (__float2int_rn(a) & 65535) | __float2int_rn(b) * 65536; }
INLINE float at_least(float value, float least) { return value < least ? least : value; } /* keeps NaN */
struct Old { Run v, x; Counts p[3], pz_before; int px_before; }; /* p is along y, z and x */

/* One dual step of TV and the momentum step, as `cpu/tv.py` describes them.
 *
 * A block is TX by TZ threads with a run of voxels each, of which the rim only helps. It marches
 * along y through MARCH rows. It works out for itself what it needs of the rows beside those, so the
 * result is the same however the volume is cut. For that, `old_rows` has two more rows before the
 * `count` from row `y0` on, and one after them.
 *
 * `sums` are those of `Sums`. `last_steps` [y, x] keeps the step at each row's one of `heights`.
 */
KERNEL(TILE, 1) tv_step(const char *__restrict__ old_rows, char *__restrict__ new_rows, int y0, int count,
                        float weight, float gain, float momentum, float least, const int *__restrict__ heights,
                        Run *__restrict__ last_steps, double *sums) {
    SHARED(Run, trials); /* two turns' worth of each of these */
    Run *pzs = trials + 2 * TILE;
    float *pxs = (float *)(pzs + 2 * TILE);
    const int t = threadIdx.x, tx = t % TX, tz = t / TX;
    const int run = blockIdx.x * (TX - 2) + tx - 1, z = blockIdx.y * (TZ - 2) + tz - 1;
    const int first = blockIdx.z * MARCH, stop = first + MARCH < count ? first + MARCH : count;
    const bool is_real = run >= 0 && run < RUNS && z >= 0 && z < DEPTH;
    const bool is_own = is_real && tx && tz && tx < TX - 1 && tz < TZ - 1;
    const bool has_right = tx < TX - 1 && run < RUNS - 1;
    const int up = tz < TZ - 1 && z < DEPTH - 1 ? t + TX : t;

    auto read = [&](int y) {
        Old old = {};
        if (!is_real || y0 + y < 0 || y0 + y >= WIDTH || y > stop) return old;
        const char *row = old_rows + (idx)(y + 2) * ROW_BYTES;
        const Run *floats = (const Run *)row + z * RUNS + run;
        const Counts *dual = (const Counts *)(row + 8 * AREA) + 3 * z * RUNS + run;
        old.v = floats[0], old.x = floats[DEPTH * RUNS];
        UNROLLED for (int c = 0; c < 3; c++) old.p[c] = dual[c * RUNS];
        if (z) old.pz_before = dual[-2 * RUNS];
        if (run) old.px_before = ((const short *)(dual + 2 * RUNS))[-1];
        return old;
    };
    auto trial = [&](const Old &old, const Counts &py_before) {
        Run u;
        EACH_VOXEL {
            const int divergence = at(old.p[0], i) - at(py_before, i) + at(old.p[1], i) - at(old.pz_before, i) +
                                   at(old.p[2], i) - (i ? at(old.p[2], i ? i - 1 : 0) : old.px_before);
            u.at[i] = fmaf(-momentum, old.x.at[i], at_least(fmaf(weight, divergence, old.v.at[i]), least));
        }
        return u;
    };

    Old now = read(first - 1), coming = read(first);
    Run u = trial(now, read(first - 2).p[0]), py_before = {};
    float totals[4] = {};
    trials[t] = u;
    __syncthreads();
    _Pragma("unroll 1") for (int y = first - 1, turn = 0; y < stop; y++, turn = TILE - turn) {
        const Old next = coming;
        coming = read(y + 2);
        const Run above = trials[turn + up], later = trial(next, now.p[0]);
        const float right = has_right ? trials[turn + t + 1].at[0] : u.at[RUN - 1];
        Run p[3];
        EACH_VOXEL {
            const float beside[3] = {y0 + y + 1 < WIDTH ? later.at[i] : u.at[i], above.at[i],
                                     i < RUN - 1 ? u.at[(i + 1) % RUN] : right};
            float squares = 1;
            UNROLLED for (int c = 0; c < 3; c++) {
                p[c].at[i] = fmaf(gain, beside[c] - u.at[i], at(now.p[c], i));
                squares = fmaf(p[c].at[i], p[c].at[i], squares);
            }
            const float shrink = is_real && y0 + y >= 0 ? fminf(32767 * rsqrtf(squares), 1) : 0;
            UNROLLED for (int c = 0; c < 3; c++) p[c].at[i] *= shrink;
        }
        trials[TILE - turn + t] = later, pzs[turn + t] = p[1], pxs[turn + t] = p[2].at[RUN - 1];
        __syncthreads();
        if (is_own && y >= first) {
            const Run pz_before = pzs[turn + t - TX];
            const float px_before = pxs[turn + t - 1];
            Run x, ahead, step;
            EACH_VOXEL {
                const float divergence = p[2].at[i] - (i ? p[2].at[i ? i - 1 : 0] : px_before) +
                                         (p[0].at[i] - py_before.at[i]) + (p[1].at[i] - pz_before.at[i]);
                x.at[i] = at_least(fmaf(weight, divergence, now.v.at[i]), least);
                step.at[i] = x.at[i] - now.x.at[i], ahead.at[i] = fmaf(momentum, step.at[i], x.at[i]);
                totals[0] += step.at[i] * step.at[i], totals[1] += x.at[i] * x.at[i];
            }
            char *row = new_rows + (idx)y * ROW_BYTES;
            ((Run *)row)[z * RUNS + run] = ahead, ((Run *)row)[(DEPTH + z) * RUNS + run] = x;
            UNROLLED for (int c = 0; c < 3; c++) {
                Counts counts;
                UNROLLED for (int i = 0; i < RUN; i += 2) counts.pairs[i / 2] = both(p[c].at[i], p[c].at[i + 1]);
                ((Counts *)(row + 8 * AREA))[(3 * z + c) * RUNS + run] = counts;
            }
            if (z == heights[y]) {
                const Run last = last_steps[y * RUNS + run];
                EACH_VOXEL totals[2] += step.at[i] * last.at[i], totals[3] += last.at[i] * last.at[i];
                last_steps[y * RUNS + run] = step;
            }
        }
        now = next, u = later, py_before = p[0];
    }
    UNROLLED for (int i = 0; i < 4; i++) add_up(sums, i, (double)totals[i]);
}

/* (ahead, volume) = (a ahead + b volume, c ahead + d volume). It sums ahead² and ahead volume. */
KERNEL(256, 4) combine(char *rows, float a, float b, float c, float d, double *sums) {
    float *ahead = (float *)(rows + (idx)blockIdx.y * ROW_BYTES), *volume = ahead + AREA;
    double square = 0, product = 0;
    EACH_ITEM(i, AREA) {
        const float one = a * ahead[i] + b * volume[i], other = c * ahead[i] + d * volume[i];
        ahead[i] = one, volume[i] = other, square += (double)one * one, product += (double)one * other;
    }
    add_up(sums, 0, square), add_up(sums, 1, product);
}
