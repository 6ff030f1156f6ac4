/* The two ends of a miss, a part of `_codes.c`. `turns/ledger.py` and `split/owed.py` have the recurrences.
 *
 * An entry is in floats and moves by exactly what is sent. So rounding a debt or a mark changes only
 * what is sent next, and never what the results are for.
 */
#define MOST_LEVEL 127.0f

typedef struct {
    Bits levels[2][PIECE / 4]; /* of the debt and the mark */
    Float units[2]; /* of 16 bits, which is all that a card has room for */
} __attribute__((may_alias)) Dues;

typedef struct {
    Bits levels[PIECE / 2];
    Bits debt[PIECE / 4]; /* in DEBT_UNITS units */
    Float unit;
} __attribute__((may_alias)) Owed;
#define DEBT_UNITS (32767 / MOST_LEVEL)

/* For what is sent, the new debt and the new mark: the factors on these. */
enum { GAP, PUSH, DEBT, MARK, SENT, TERMS };
typedef float Terms[3][TERMS];

/* A place gets no dues unless their terms take in what is sent. */
INLINE int gets_dues(const Coder *c, Where at) { return ((const Terms *)c->views[FIGURES].buf)[at.place][1][SENT] != 0; }

INLINE int uses_dues(const Coder *c, Where at) { return c->dues.bits && (version_at(&c->dues, at) || gets_dues(c, at)); }

INLINE void pay(const Coder *c, Where at, const float *restrict given, const int with_dues) {
    _Alignas(64) static const float no_momentum[PIECE];
    _Alignas(64) float entry[PIECE], sent[PIECE], next[2][PIECE];
    char *kept = piece_of(c, &c->table, at);
    const Float *old = (const Float *)to_build_on(&c->table, at, kept, WHOLE);
    const float *push = c->port.takes_momentum ? given + MOMENTUM : no_momentum;
    const float (*t)[TERMS] = ((const Terms *)c->views[FIGURES].buf)[at.place];
#define SUM(row) (t[row][GAP] * gap + t[row][PUSH] * push[i] + t[row][DEBT] * debt + t[row][MARK] * mark)
    if (with_dues) {
        const Dues *dues = (const Dues *)to_build_on(&c->dues, at, piece_of(c, &c->dues, at), DUES);
        widen(dues->levels[0], dues->units[0], next[0], 8), widen(dues->levels[1], dues->units[1], next[1], 8);
        EACH_VALUE {
            const float gap = given[i] - (entry[i] = old[i]), debt = next[0][i], mark = next[1][i];
            sent[i] = SUM(0), next[0][i] = SUM(1), next[1][i] = SUM(2);
        }
    } else EACH_VALUE sent[i] = t[0][GAP] * (given[i] - (entry[i] = old[i]));
    if (c->bits == WHOLE) EACH_VALUE sent[i] = (entry[i] + sent[i]) - entry[i];
    encode(c, at, sent, codes_at(c, at));
    EACH_VALUE entry[i] += sent[i];
    seal(&c->table, at, kept, entry, WHOLE);
    if (!with_dues || !gets_dues(c, at)) return;
    _Alignas(64) Dues made;
    for (int part = 0; part < 2; part++) {
        int32_t top = 0;
        EACH_VALUE top = larger(top, next[part][i] += t[1 + part][SENT] * sent[i]);
        narrow(next[part], inverse_of(made.units[part] = raised(of_bits(top) * (1 / MOST_LEVEL), 0xFFFF)), made.levels[part], 8);
    }
    seal(&c->dues, at, piece_of(c, &c->dues, at), &made, DUES);
}

FOR_EACH_CPU static int pass_pay(const Port *port, Where at, float *given) {
    const Coder *c = (const Coder *)port;
    if (slot_of(c, at) < 0) return 0;
    uses_dues(c, at) ? pay(c, at, given, 1) : pay(c, at, given, 0);
    return 1;
}

/* Summed by halves, which leaves a compiler no long chain of single additions. */
INLINE float sum_of_squares(const float *values) {
    _Alignas(64) float sums[16];
    for (int j = 0; j < 16; j++) sums[j] = values[j] * values[j];
    UNROLLED for (int i = 16; i < PIECE; i += 16)
#pragma omp simd
        for (int j = 0; j < 16; j++) sums[j] += values[i + j] * values[i + j];
    typedef float Four __attribute__((vector_size(16), may_alias));
    const Four *parts = (const Four *)sums, four = (parts[0] + parts[2]) + (parts[1] + parts[3]);
    return (four[0] + four[2]) + (four[1] + four[3]);
}

FOR_EACH_CPU static int pass_answer(const Port *port, Where at, float *restrict given) {
    const Coder *c = (const Coder *)port;
    if (slot_of(c, at) < 0) return 0;
    double *figures = (double *)c->views[FIGURES].buf + 2 * at.row;
    const float sample = given[(at.row * 37u + at.piece * 59u) % PIECE];
    figures[0] += sum_of_squares(given), figures[1] += mix(at.piece) & 1 ? sample : -sample;
    if (!c->table.bits) return encode(c, at, given, codes_at(c, at)), 1;

    _Alignas(64) float due[PIECE], debt[PIECE], sent[PIECE];
    _Alignas(64) Owed made;
    char *kept = piece_of(c, &c->table, at);
    const Owed *old = (const Owed *)to_build_on(&c->table, at, kept, OWED);
    const float unit = old->unit, repaid = c->repaid, on_debt = c->on_debt * DEBT_UNITS * unit, on_owed = c->on_owed;
    widen(old->levels, unit, due, 16);
    EACH_IN_WORDS(8) {
        debt[i] = level_in(old->debt[w], part, 8) * on_debt + due[i] * on_owed;
        sent[i] = (due[i] += given[i]) + repaid * debt[i];
    }
    encode(c, at, sent, codes_at(c, at));
    int32_t top = 0;
    EACH_VALUE top = larger(top, due[i] -= sent[i]), top = larger(top, debt[i] += due[i]);
    const float inverse = inverse_of(made.unit = of_bits(top) * (1 / 32767.0f));
    narrow(due, inverse, made.levels, 16), narrow(debt, inverse * (1 / DEBT_UNITS), made.debt, 8);
    seal(&c->table, at, kept, &made, OWED);
    return 1;
}
