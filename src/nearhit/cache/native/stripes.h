/* The loop over whole stripes, for one width of vector. The includer defines NAME, TARGET, BYTES,
 * MULTIPLY (low halves of two vectors of words, widened), STREAM (a store past the caches)
 * and ROUND_NOW (keeps a product from being fused with the next sum).
 * Compilers split vectors wider than the CPU's badly, so each width is compiled by itself. */

TARGET static void NAME(Checksum *checksum, const char *from, size_t size, Action action,
                        double weight, const char *base, char *to, int bypass)
{
    typedef uint64_t words __attribute__((vector_size(BYTES), aligned(1), may_alias));
    typedef float singles __attribute__((vector_size(BYTES), aligned(1), may_alias));
    typedef double doubles __attribute__((vector_size(BYTES), aligned(1), may_alias));
    enum { PARTS = STRIPE / BYTES };
    struct { words mask[PARTS], step[PARTS], sum[PARTS], products[PARTS]; } lanes; /* in registers */
    memcpy(&lanes, checksum, sizeof lanes);
    for (size_t stripe = 0; stripe < size; stripe += STRIPE) {
        __builtin_prefetch(from + stripe + 4096, 0, 2); /* the second cache awaits more lines at once */
        UNROLLED for (int part = 0; part < PARTS; part++) {
            size_t at = stripe + part * BYTES;
            words value = *(const volatile words *)(from + at), masked = value ^ lanes.mask[part];
            lanes.sum[part] += value;
            lanes.products[part] += MULTIPLY(masked, masked >> 32);
            lanes.mask[part] += lanes.step[part];
            if (action == VERIFY)
                continue;
            if (action == SINGLES) {
                singles term = (singles)value * (float)weight;
                ROUND_NOW(term);
                if (base)
                    term += *(const singles *)(base + at);
                value = (words)term;
            } else if (action == DOUBLES) {
                doubles term = (doubles)value * weight;
                ROUND_NOW(term);
                if (base)
                    term += *(const doubles *)(base + at);
                value = (words)term;
            }
            if (bypass)
                STREAM(to + at, value);
            else
                *(words *)(to + at) = value;
        }
    }
    memcpy(checksum, &lanes, sizeof lanes);
}

#undef NAME
#undef TARGET
#undef BYTES
#undef MULTIPLY
#undef STREAM
