/* The loop over whole stripes, for one width of vector. The includer defines NAME, TARGET, BYTES,
 * MULTIPLY (low halves of two vectors of words, widened) and STREAM (a store past the caches).
 * Compilers split vectors wider than the CPU's badly, so each width is compiled by itself. */

TARGET static void NAME(Checksum *checksum, const char *from, size_t size, Action action,
                        double weight, const char *base, char *to, int bypass)
{
    typedef uint64_t words __attribute__((vector_size(BYTES), aligned(1), may_alias));
    typedef float singles __attribute__((vector_size(BYTES), aligned(1), may_alias));
    typedef double doubles __attribute__((vector_size(BYTES), aligned(1), may_alias));
    enum { PARTS = STRIPE / BYTES };
    words mask[PARTS], step[PARTS], sum[PARTS], products[PARTS];
    for (int part = 0; part < PARTS; part++) {
        mask[part] = ((words *)checksum->mask)[part];
        step[part] = ((words *)checksum->step)[part];
        sum[part] = ((words *)checksum->sum)[part];
        products[part] = ((words *)checksum->products)[part];
    }
    for (size_t stripe = 0; stripe < size; stripe += STRIPE) {
        __builtin_prefetch(from + stripe + 2048);
#pragma GCC unroll 4
        for (int part = 0; part < PARTS; part++) {
            size_t at = stripe + part * BYTES;
            words value = *(const volatile words *)(from + at), masked = value ^ mask[part];
            sum[part] += value;
            products[part] += MULTIPLY(masked, masked >> 32);
            mask[part] += step[part];
            if (action == VERIFY)
                continue;
            if (action == SINGLES) {
                singles term = (singles)value * (float)weight;
                if (base)
                    term += *(const singles *)(base + at);
                value = (words)term;
            } else if (action == DOUBLES) {
                doubles term = (doubles)value * weight;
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
    for (int part = 0; part < PARTS; part++) {
        ((words *)checksum->mask)[part] = mask[part];
        ((words *)checksum->sum)[part] = sum[part];
        ((words *)checksum->products)[part] = products[part];
    }
}

#undef NAME
#undef TARGET
#undef BYTES
#undef MULTIPLY
#undef STREAM
