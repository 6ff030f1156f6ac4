/* The two ends of a miss, a part of `codes.h`. `turns/ledger.py` and `split/owed.py` have the recurrences.
 *
 * An entry is in floats and moves by exactly what is sent. So rounding a debt or a mark changes only
 * what is sent next, and never what the results are for.
 */
#define MOST_LEVEL 127.0f

/* DUES are the bytes of the debt and of the mark, and their units of 16 bits, which is all that a card has room for.
 * What is OWED has 16 bits. Its debt has bytes in units that are this much larger. */
#define DEBT_UNITS (32767 / MOST_LEVEL)

/* For what is sent, the new debt and the new mark: the factors on these. */
enum { GAP, PUSH, DEBT, MARK, SENT, TERMS };
typedef float Terms[3][TERMS];

/* A place gets no dues unless their terms take in what is sent. */
INLINE int gets_dues(const Coder *c, Where at) { return ((const Terms *)c->views[FIGURES].buf)[at.place][1][SENT] != 0; }

INLINE int uses_dues(const Coder *c, Where at) { return c->dues.bits && (version_at(&c->dues, at) || gets_dues(c, at)); }

INLINE void pay(const Coder *c, Where at, const Floats *given, const int with_dues, const int kind) {
    _Alignas(64) static const float no_momentum[PIECE];
    if (kind) request_later_place(c, at, kind & ~1, with_dues);
    Floats sent[VECTORS], entry[VECTORS], next[2][VECTORS];
    char *kept = piece_of(c, &c->table, at);
    const Floats *old = (const Floats *)to_build_on(&c->table, at, kept, WHOLE);
    const Floats *push = c->port.takes_momentum ? given + MOMENTUM / LANES : (const Floats *)no_momentum;
    const float (*t)[TERMS] = ((const Terms *)c->views[FIGURES].buf)[at.place];
    if (with_dues) {
        const char *dues = to_build_on(&c->dues, at, piece_of(c, &c->dues, at), DUES);
        const float debt_unit = units_of(dues, DUES)[0], mark_unit = units_of(dues, DUES)[1];
#define SUM(row) (t[row][GAP] * gap + t[row][PUSH] * push[i] + t[row][DEBT] * debt + t[row][MARK] * mark)
        EACH_VECTOR {
            const Floats gap = given[i] - old[i];
            const Floats debt = levels_at(dues, i, 8) * debt_unit, mark = levels_at(dues + PIECE, i, 8) * mark_unit;
            sent[i] = SUM(0), next[0][i] = SUM(1), next[1][i] = SUM(2);
        }
    } else EACH_VECTOR sent[i] = t[0][GAP] * (given[i] - old[i]);
    if (!kind && c->bits == WHOLE) EACH_VECTOR sent[i] = (old[i] + sent[i]) - old[i];
    encode(c, at, sent, kind);
    EACH_VECTOR entry[i] = old[i] + sent[i];
    seal(&c->table, at, kept, (const Words *)entry, NULL, WHOLE);
    if (!with_dues || !gets_dues(c, at)) return;
    Words made[VECTORS / 2];
    float units[2];
    UNROLLED for (int part = 0; part < 2; part++) {
        EACH_VECTOR next[part][i] += t[1 + part][SENT] * sent[i];
        units[part] = raised(furthest(peaks(next[part])) * (1 / MOST_LEVEL), 0xFFFF);
        narrow(next[part], inverse_of(units[part]), made + VECTORS / 4 * part, 8);
    }
    seal(&c->dues, at, piece_of(c, &c->dues, at), made, units, DUES);
}

INLINE void pass_pay(const Coder *c, Where at, Floats *given, const int kind) {
    uses_dues(c, at) ? pay(c, at, given, 1, kind) : pay(c, at, given, 0, kind);
}

INLINE void pass_answer(const Coder *c, Where at, Floats *given, const int kind) {
    double *figures = (double *)c->views[FIGURES].buf + 2 * at.row;
    const Word sample = {((const Bits *)given)[(at.row * 37u + at.piece * 59u) % PIECE] ^ ~mix(at.piece) << 31};
    Floats squares = {0};
    EACH_VECTOR squares += given[i] * given[i];
    figures[0] += sum_of(squares), figures[1] += sample.value;
    if (!c->table.bits) return encode(c, at, given, kind);

    Floats due[VECTORS], debt[VECTORS], sent[VECTORS];
    Words made[VECTORS * OWED / 32];
    char *kept = piece_of(c, &c->table, at);
    const char *old = to_build_on(&c->table, at, kept, OWED);
    const float unit = *units_of(old, OWED), repaid = c->repaid;
    const float on_debt = c->on_debt * DEBT_UNITS * unit, on_owed = c->on_owed * unit;
    EACH_VECTOR {
        const Floats owed = levels_at(old, i, 16);
        debt[i] = levels_at(old + 2 * PIECE, i, 8) * on_debt + owed * on_owed;
        sent[i] = (due[i] = owed * unit + given[i]) + repaid * debt[i];
    }
    encode(c, at, sent, kind);
    EACH_VECTOR due[i] -= sent[i], debt[i] += due[i];
    const float new_unit = furthest(further(peaks(due), peaks(debt))) * (1 / 32767.0f), inverse = inverse_of(new_unit);
    narrow(due, inverse, made, 16), narrow(debt, inverse * (1 / DEBT_UNITS), made + VECTORS / 2, 8);
    seal(&c->table, at, kept, made, &new_unit, OWED);
}
