/* The key of every slice of `ahead`, as `Sketch.of_rows` makes it. See `fold.h`. */
enum { SEGMENTS = (WIDTH + 127) / 128, KEYS = DEPTH * FOLDS * 128 };

/* A block folds SLICES slices of KEY_ROWS rows. `parts` gets the keys of each such run of rows. */
KERNEL(128, 4) fold_rows(const char *__restrict__ rows, int y0, int count, const float *__restrict__ signs,
                         unsigned long long seed, float *__restrict__ parts) {
    SHARED(float4, values); /* two turns of [SLICES / 4, 128] */
    const int t = threadIdx.x, z = blockIdx.x * SLICES, first = blockIdx.y * KEY_ROWS;
    float sums[FOLDS][SLICES] = {};
    for (int y = first, turn = 0; y < first + KEY_ROWS && y < count; y++) {
        const float *row = (const float *)(rows + (idx)y * ROW_BYTES) + z * WIDTH + t;
        for (int segment = 0; segment < SEGMENTS; segment++, turn = SLICES * 32 - turn) {
            float a[SLICES];
            UNROLLED for (int s = 0; s < SLICES; s++)
                a[s] = z + s < DEPTH && 128 * segment + t < WIDTH ? row[s * WIDTH + 128 * segment] : 0;
            const unsigned long long turns = mix(seed + ((y0 + y) * SEGMENTS + segment) * 0x9E3779B97F4A7C15ull);
            const float sign = signs[mix(turns) % OFFSETS + t];
            UNROLLED for (int s = 0; s < SLICES; s += 4)
                values[turn + 32 * s + t] = {a[s] * sign, a[s + 1] * sign, a[s + 2] * sign, a[s + 3] * sign};
            __syncthreads();
            UNROLLED for (int fold = 0; fold < FOLDS; fold++) {
                const unsigned byte = turns >> 8 * fold;
                const float flip = byte & 128 ? -1 : 1;
                UNROLLED for (int s = 0; s < SLICES; s += 4) {
                    const float4 v = values[turn + 32 * s + (t + byte) % 128];
                    float *sum = sums[fold] + s;
                    sum[0] += flip * v.x, sum[1] += flip * v.y, sum[2] += flip * v.z, sum[3] += flip * v.w;
                }
            }
        }
    }
    UNROLLED for (int s = 0; s < SLICES; s++) UNROLLED for (int fold = 0; fold < FOLDS; fold++)
        if (z + s < DEPTH) parts[(idx)blockIdx.y * KEYS + ((z + s) * FOLDS + fold) * 128 + t] = sums[fold][s];
}

KERNEL(256, 4) add_parts(const float *__restrict__ parts, int count, float *__restrict__ keys) {
    EACH_ITEM(i, KEYS) {
        float sum = 0;
        for (int part = 0; part < count; part++) sum += parts[(idx)part * KEYS + i];
        keys[i] += sum;
    }
}
