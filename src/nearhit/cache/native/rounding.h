/* A piece's values to its codes and back, a part of `codes.h`.
 *
 * The sender's values become what the receiver will read, bit for bit. Each product on the way fits
 * a float's 24 bits, so it doesn't matter which of them a compiler fuses with a sum.
 *
 * The head is the top of a float: the unit. *Scaled* codes then have levels that count units from
 * the lowest. STEPPED ones have signed integers, which may be added to a guess from the trend.
 */
enum { STEPPED = 0x8000, GUESSED = 1, RUN = 8, TINY = 0x05000000 };
enum { TO_GUESS, TO_KEEP, TO_LEARN, TREND_FACTORS };

typedef uint16_t Run __attribute__((vector_size(2 * RUN), aligned(1), may_alias));
typedef int32_t Levels __attribute__((vector_size(4 * RUN)));

/* Lane j of the packed runs holds the levels j, j + RUN, ... side by side. */
INLINE void pack(const Run *levels, Run *packed, const int bits) {
    Run word = {0};
    UNROLLED for (int r = 0; r < PIECE / RUN; r++) {
        const int at = r * bits / 16, low = r * bits % 16;
        word |= levels[r] << low;
        if (low + bits >= 16) packed[at] = word, word = low + bits > 16 ? levels[r] >> (16 - low) : (Run){0};
    }
}

#define WIDENED(run) ({ const Run w = run; (Levels){w[0], w[1], w[2], w[3], w[4], w[5], w[6], w[7]}; })

INLINE void unpack(const Run *packed, Vector *restrict values, float unit, float zero, const int bits) {
    UNROLLED for (int r = 0; r < PIECE / RUN; r++) {
        const int at = r * bits / 16, low = r * bits % 16;
        Levels l = WIDENED(packed[at]) >> low;
        if (low + bits > 16) l |= WIDENED(packed[at + 1]) << (16 - low);
        if (low + bits != 16) l &= (1 << bits) - 1;
        values[r] = (Vector){l[0], l[1], l[2], l[3], l[4], l[5], l[6], l[7]} * unit - zero;
    }
}

#define EACH_WIDTH(f) f(2) f(3) f(4) f(5) f(6) f(7) f(8) f(9) f(10) f(11) f(12) f(14) f(16)

/* The next float up that has none of the bits of `cut`. */
INLINE float raised(float unit, uint32_t cut) {
    const uint32_t bits = magnitude(unit);
    return (Word){bits < TINY ? 0 : (Py_MIN(bits, 0x7FC00000u) + cut) & INT32_MAX & ~cut}.value;
}

INLINE float shortened(float factor) { return (Word){(Word){.value = factor}.bits & 0xFFFF0000u}.value; }

NOT_INLINED void encode_scaled(Float *restrict values, char *codes, int bits) {
    _Alignas(64) uint16_t levels[PIECE];
    const float half = (1 << bits) * 0.5f, middle = half - 0.5f;
    const float unit = raised(largest(values) * (1.001f / half), 0xFFFF), inverse = unit ? 1 / unit : 0;
    EACH_VALUE {
        float level = (values[i] * inverse + middle) + NEAREST;
        levels[i] = (Word){.value = level}.bits;
        values[i] = (level - NEAREST) * unit - middle * unit;
    }
#define PACK(b) case b: pack((Run *)levels, (Run *)(codes + HEAD), b); break;
    switch (bits) { EACH_WIDTH(PACK) }
    *(Short *)codes = (Word){.value = unit}.bits >> 16;
}

NOT_INLINED void decode_scaled(float *restrict values, const char *codes, int bits) {
    const float unit = (Word){head_of(codes) << 16}.value;
#define UNPACK(b) case b: unpack((Run *)(codes + HEAD), (Vector *)values, unit, ((1 << b) - 1) * 0.5f * unit, b); break;
    switch (bits) { EACH_WIDTH(UNPACK) }
}

_Alignas(64) static const char no_trend[PIECE + 4];

INLINE float factor(const Coder *c, Where at, int which) {
    return shortened(((const float *)c->views[FACTORS].buf)[TREND_FACTORS * at.place + which]);
}

/* What both ends do: the `values` are the guess and the `counts`, and the trend learns from those. */
INLINE void follow(const Coder *c, Where at, Floats *values, const Floats *counts, float unit, char *kept,
                   const Floats *trend, float old_unit) {
    if (!kept) {
        EACH_VECTOR values[i] = counts[i] * unit;
        return;
    }
    const float guess = factor(c, at, TO_GUESS) * old_unit, lasting = factor(c, at, TO_KEEP) * old_unit;
    const float learned = shortened(factor(c, at, TO_LEARN) * unit);
    Floats next[VECTORS];
    Words made[VECTORS / 4];
    EACH_VECTOR values[i] = trend[i] * guess + counts[i] * unit, next[i] = trend[i] * lasting + counts[i] * learned;
    const float new_unit = raised(furthest(peaks(next)) * (1 / 127.0f), 0x7FFFFF); /* a power of two */
    narrow(next, new_unit ? of_bits(0x7F000000 - magnitude(new_unit)) : 0, made, 8);
    seal(&c->trend, at, kept, made, &new_unit, TREND);
}

INLINE char *trend_at(const Coder *c, Where at) { return c->trend.bits ? piece_of(c, &c->trend, at) : NULL; }

/* A piece that doesn't fit its room gets a larger unit. One whose trend is damaged goes without. */
INLINE void encode_stepped(const Coder *c, Where at, Floats *values, char *codes, const int bits) {
    char *kept = trend_at(c, at);
    const char *old = kept ? to_build_on(&c->trend, at, kept, TREND) : no_trend;
    const float old_unit = *units_of(old, TREND), guess = kept ? factor(c, at, TO_GUESS) * old_unit : 0;
    float unit = raised(((float *)c->views[UNITS].buf)[at.place], 0x1FFFF);
    Floats trend[VECTORS], counts[VECTORS];
    Ints levels[VECTORS];
    Words reach = {0};
    EACH_VECTOR {
        values[i] -= (trend[i] = levels_at(old, i, 8)) * guess;
        reach |= (Words)(levels[i] = nearest(values[i] * (1 / unit))) + (1 << (bits - 1));
    }
    if (RARELY(has_any(reach, ~0u << bits))) {
        Floats missed[VECTORS];
        EACH_VECTOR missed[i] = values[i];
        unit = raised(largest((const Float *)missed) / ((1 << (bits - 1)) - 1), 0x1FFFF);
        EACH_VECTOR levels[i] = nearest(values[i] * (unit ? 1 / unit : 0));
        if (!isfinite(unit)) EACH_VECTOR levels[i] = (Ints){0};
    }
    *(Short *)codes = magnitude(unit) >> 16 | STEPPED | (old == kept) * GUESSED;
    pack_levels(levels, (Words *)(codes + HEAD), bits);
    EACH_VECTOR counts[i] = as_floats(levels[i]);
    follow(c, at, values, counts, unit, kept, trend, old_unit);
}

INLINE void decode_stepped(const Coder *c, Where at, Floats *values, const char *codes, const int bits) {
    const uint32_t head = head_of(codes);
    char *kept = trend_at(c, at);
    const char *old = kept && head & GUESSED ? to_build_on(&c->trend, at, kept, TREND) : no_trend;
    Floats trend[VECTORS], counts[VECTORS];
    EACH_VECTOR trend[i] = levels_at(old, i, 8), counts[i] = levels_at(codes + HEAD, i, bits);
    follow(c, at, values, counts, of_bits((head & ~(STEPPED | GUESSED)) << 16), kept, trend, *units_of(old, TREND));
}

/* `room` is the bits of stepped codes, and 0 for any others. */
INLINE void encode(const Coder *c, Where at, Floats *values, const int room) {
    char *codes = codes_at(c, at);
    if (room) encode_stepped(c, at, values, codes, room);
    else if (c->bits == WHOLE) EACH_VECTOR ((Floats *)codes)[i] = values[i];
    else encode_scaled((Float *)values, codes, c->bits);
}

NOT_INLINED void decode(const Coder *c, Where at, float *values) {
    const char *codes = codes_at(c, at);
    if (c->bits == WHOLE) EACH_VECTOR ((Floats *)values)[i] = ((const Floats *)codes)[i];
    else if (!(head_of(codes) & STEPPED) || c->bits % 8) decode_scaled(values, codes, c->bits);
    else if (c->bits == 8) decode_stepped(c, at, (Floats *)values, codes, 8);
    else decode_stepped(c, at, (Floats *)values, codes, 16);
}
