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

/* One piece's trend, as it was and as it will be. */
typedef struct {
    char *kept;      /* NULL if the codes have none */
    const char *old; /* its bytes, or zeros */
    float guess, lasting, learned;
    Floats top;
} Trend;

INLINE Trend trend_at(const Coder *c, Where at, int is_used, const int learns) {
    if (!learns) return (Trend){NULL, no_trend};
    char *kept = piece_of(c, &c->trend, at);
    const char *old = is_used ? to_build_on(&c->trend, at, kept, TREND) : no_trend;
    const float unit = *units_of(old, TREND);
    return (Trend){kept, old, factor(c, at, TO_GUESS) * unit, factor(c, at, TO_KEEP) * unit};
}

INLINE void learn_in_units_of(Trend *t, const Coder *c, Where at, float unit, const int learns) {
    if (learns) t->learned = shortened(factor(c, at, TO_LEARN) * unit);
}

/* What both ends do: a value is the guess and its `count`, and the trend learns from that. Each
 * vector is finished before the next, since AVX2's registers hold no whole piece. */
INLINE Floats follow(Trend *t, Floats level, Floats count, float unit, Floats *next, const int learns) {
    if (!learns) return count * unit;
    t->top = further(t->top, *next = level * t->lasting + count * t->learned);
    return level * t->guess + count * unit;
}

INLINE void keep_trend(const Coder *c, Where at, const Trend *t, const Floats *next) {
    Words made[VECTORS / 4];
    const float unit = raised(furthest(t->top) * (1 / 127.0f), 0x7FFFFF); /* a power of two */
    narrow(next, magnitude(unit) ? of_bits(0x7F000000 - magnitude(unit)) : 0, made, 8);
    seal(&c->trend, at, t->kept, made, &unit, TREND);
}

/* False, with the `values` and the trend as they were, if they don't fit their room and don't `have_to`. */
INLINE int encode_in_units(const Coder *c, Where at, Floats *values, Trend t, float unit, const int bits,
                           const int learns, const int have_to) {
    char *codes = codes_at(c, at);
    const float inverse = have_to && !unit ? 0 : 1 / unit;
    Floats sent[VECTORS], next[VECTORS] = {{0}};
    Words reach = {0};
    learn_in_units_of(&t, c, at, unit, learns);
    UNROLLED for (int w = 0; w < VECTORS * bits / 32; w++) {
        Ints counts[4];
        UNROLLED for (int k = 0, i = w * 32 / bits; k < 32 / bits; k++, i++) {
            const Floats level = levels_at(t.old, i, 8);
            Floats missed = values[i];
            if (learns) missed -= level * t.guess;
            counts[k] = nearest(missed * inverse);
            if (have_to && !isfinite(unit)) counts[k] = (Ints){0};
            reach |= (Words)counts[k] + (1 << (bits - 1));
            sent[i] = follow(&t, level, as_floats(counts[k]), unit, next + i, learns);
        }
        ((Words *)(codes + HEAD))[w] = packed(counts, bits);
    }
    if (!have_to && RARELY(has_any(reach, ~0u << bits))) return 0;
    *(Short *)codes = magnitude(unit) >> 16 | STEPPED | (t.old == t.kept) * GUESSED;
    EACH_VECTOR values[i] = sent[i];
    if (learns) keep_trend(c, at, &t, next);
    return 1;
}

NOT_INLINED void encode_in_larger_units(const Coder *c, Where at, Floats *values) {
    const int learns = c->trend.bits;
    const Trend t = trend_at(c, at, 1, learns);
    Floats missed[VECTORS];
    EACH_VECTOR missed[i] = values[i] - levels_at(t.old, i, 8) * t.guess;
    const float unit = raised(largest((const Float *)missed) / ((1 << (c->bits - 1)) - 1), 0x1FFFF);
    if (c->bits == 8) encode_in_units(c, at, values, t, unit, 8, learns, 1);
    else encode_in_units(c, at, values, t, unit, 16, learns, 1);
}

/* A piece that doesn't fit its room gets a larger unit. One whose trend is damaged goes without. */
INLINE void encode_stepped(const Coder *c, Where at, Floats *values, const int bits, const int learns) {
    const float unit = raised(((float *)c->views[UNITS].buf)[at.place], 0x1FFFF);
    if (!RARELY(!encode_in_units(c, at, values, trend_at(c, at, 1, learns), unit, bits, learns, 0))) return;
    Floats copy[VECTORS]; /* which lets the values stay in registers otherwise */
    EACH_VECTOR copy[i] = values[i];
    encode_in_larger_units(c, at, copy);
    EACH_VECTOR values[i] = copy[i];
}

INLINE void decode_stepped(const Coder *c, Where at, Floats *values, const char *codes, const int bits, const int learns) {
    request_later_place(c, at, bits, 0);
    const float unit = of_bits((head_of(codes) & ~(STEPPED | GUESSED)) << 16);
    Trend t = trend_at(c, at, head_of(codes) & GUESSED, learns);
    Floats next[VECTORS];
    learn_in_units_of(&t, c, at, unit, learns);
    EACH_VECTOR values[i] = follow(&t, levels_at(t.old, i, 8), levels_at(codes + HEAD, i, bits), unit, next + i, learns);
    if (learns) keep_trend(c, at, &t, next);
}

/* Writers are made for each *kind* of codes: the bits of stepped ones, plus 1 with a trend, or else 0. */
INLINE void encode(const Coder *c, Where at, Floats *values, const int kind) {
    if (kind) return encode_stepped(c, at, values, kind & ~1, kind & 1);
    char *codes = codes_at(c, at);
    if (c->bits == WHOLE) EACH_VECTOR ((Floats *)codes)[i] = values[i];
    else encode_scaled((Float *)values, codes, c->bits);
}

NOT_INLINED void decode(const Coder *c, Where at, float *values) {
    const char *codes = codes_at(c, at);
    if (c->bits == WHOLE) EACH_VECTOR ((Floats *)values)[i] = ((const Floats *)codes)[i];
    else if (!(head_of(codes) & STEPPED) || c->bits % 8) decode_scaled(values, codes, c->bits);
    else if (c->bits == 8 && c->trend.bits) decode_stepped(c, at, (Floats *)values, codes, 8, 1);
    else if (c->trend.bits) decode_stepped(c, at, (Floats *)values, codes, 16, 1);
    else if (c->bits == 8) decode_stepped(c, at, (Floats *)values, codes, 8, 0);
    else decode_stepped(c, at, (Floats *)values, codes, 16, 0);
}
