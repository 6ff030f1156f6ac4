/* A piece's values to its codes and back, a part of `_codes.c`.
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

typedef struct {
    Bits levels[PIECE / 4];
    Float unit; /* a power of two */
} __attribute__((may_alias)) Trend;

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

INLINE void encode_scaled(float *restrict values, char *codes, int bits) {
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

INLINE void decode_scaled(float *restrict values, const char *codes, int bits) {
    const float unit = (Word){head_of(codes) << 16}.value;
#define UNPACK(b) case b: unpack((Run *)(codes + HEAD), (Vector *)values, unit, ((1 << b) - 1) * 0.5f * unit, b); break;
    switch (bits) { EACH_WIDTH(UNPACK) }
}

static const Trend no_trend;

INLINE float factor(const Coder *c, Where at, int which) {
    return shortened(((const float *)c->views[FACTORS].buf)[TREND_FACTORS * at.place + which]);
}

/* What both ends do: the `values` are the guess and the codes, and the trend learns from those. */
INLINE void follow(const Coder *c, Where at, float *restrict values, const char *restrict codes,
                   const Trend *restrict old, const int bits) {
    const float unit = of_bits((head_of(codes) & ~(STEPPED | GUESSED)) << 16);
    const Bits *restrict words = (const Bits *)(codes + HEAD);
    if (!c->trend.bits) return widen(words, unit, values, bits);
    _Alignas(64) float counts[PIECE], next[PIECE];
    _Alignas(64) Trend trend;
    const float guess = factor(c, at, TO_GUESS) * old->unit, kept = factor(c, at, TO_KEEP) * old->unit;
    const float learned = shortened(factor(c, at, TO_LEARN) * unit);
    int32_t top = 0;
    if (bits > 8) widen(words, 1, counts, bits);
    EACH_IN_WORDS(8) {
        const float level = level_in(old->levels[w], part, 8), count = bits > 8 ? counts[i] : level_in(words[w], part, 8);
        values[i] = level * guess + count * unit;
        top = larger(top, next[i] = level * kept + count * learned);
    }
    trend.unit = raised(of_bits(top) * (1 / 127.0f), 0x7FFFFF);
    narrow(next, trend.unit ? of_bits(0x7F000000 - magnitude(trend.unit)) : 0, trend.levels, 8);
    seal(&c->trend, at, piece_of(c, &c->trend, at), &trend, TREND);
}

/* A piece that doesn't fit its room gets a larger unit. One whose trend is damaged goes without. */
INLINE void encode_stepped(const Coder *c, Where at, float *restrict values, char *restrict codes, const int bits) {
    const char *found = c->trend.bits ? to_build_on(&c->trend, at, piece_of(c, &c->trend, at), TREND) : NULL;
    const int is_guessed = found && found == piece_of(c, &c->trend, at);
    const Trend *restrict old = is_guessed ? (const Trend *)found : &no_trend;
    const float guess = is_guessed ? factor(c, at, TO_GUESS) * old->unit : 0;
    int32_t top = 0;
    EACH_IN_WORDS(8) top = larger(top, values[i] -= level_in(old->levels[w], part, 8) * guess);
    float unit = raised(((float *)c->views[UNITS].buf)[at.place], 0x1FFFF);
    const float most = (1 << (bits - 1)) - 1;
    if (__builtin_expect(!(of_bits(top) <= most * unit), 0)) unit = raised(of_bits(top) / most, 0x1FFFF);
    *(Short *)codes = magnitude(unit) >> 16 | STEPPED | is_guessed * GUESSED;
    narrow(values, unit ? 1 / unit : 0, (Bits *)(codes + HEAD), bits);
    follow(c, at, values, codes, old, bits);
}

INLINE void decode_stepped(const Coder *c, Where at, float *restrict values, const char *restrict codes) {
    const Trend *old = &no_trend;
    if (head_of(codes) & GUESSED && c->trend.bits)
        old = (const Trend *)to_build_on(&c->trend, at, piece_of(c, &c->trend, at), TREND);
    c->bits == 8 ? follow(c, at, values, codes, old, 8) : follow(c, at, values, codes, old, 16);
}

FOR_EACH_CPU static void encode(const Coder *c, Where at, float *restrict values, char *restrict codes) {
    if (c->bits == WHOLE) EACH_VALUE ((Float *)codes)[i] = values[i];
    else if (!c->views[UNITS].obj) encode_scaled(values, codes, c->bits);
    else c->bits == 8 ? encode_stepped(c, at, values, codes, 8) : encode_stepped(c, at, values, codes, 16);
}

INLINE void decode(const Coder *c, Where at, float *restrict values, const char *restrict codes) {
    if (c->bits == WHOLE) EACH_VALUE values[i] = ((const Float *)codes)[i];
    else if (head_of(codes) & STEPPED && c->bits >= 8) decode_stepped(c, at, values, codes);
    else decode_scaled(values, codes, c->bits);
}
