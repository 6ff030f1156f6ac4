/* The port that settles a ledger, a part of `_codes.c`. `turns/ledger.py` has the recurrences.
 *
 * The entry is in floats and moves by exactly what is sent, so rounding the other two parts changes
 * only what is sent next, and never what the results are for.
 */
typedef int8_t Level;
#define MOST_LEVEL 127.0f

typedef struct {
    float entry[PIECE];
    Level levels[2][PIECE]; /* of the debt and the mark */
    float units[2];
    uint32_t checksum;
} __attribute__((may_alias)) Ledger;
_Static_assert(sizeof(Ledger) == PIECE / 8 * LEDGER + 12, "as in `kept_bytes`");

/* For what is sent, the new debt and the new mark: the factors on these. */
enum { GAP, PUSH, DEBT, MARK, SENT, FACTORS };
typedef float Terms[3][FACTORS];

/* As `checksum`, but over three parts side by side, since each step of a CRC waits for the last. */
INLINE uint32_t ledger_checksum(const Coder *c, Where at, uint32_t version, const Ledger *ledger) {
    typedef uint64_t Long __attribute__((may_alias, aligned(1)));
    enum { THIRD = PIECE / 64 * LEDGER / 3 };
    const Long *words = (const Long *)ledger;
    uint64_t first = crc32c(UINT32_MAX, (uint64_t)version << 32 | (uint32_t)(c->origin.place + at.place));
    uint64_t second = crc32c(UINT32_MAX, (uint64_t)(c->origin.row + at.row) << 32 | (uint32_t)at.piece);
    uint64_t third = crc32c(UINT32_MAX, words[3 * THIRD]);
    UNROLLED for (int i = 0; i < THIRD; i++) {
        first = crc32c(first, words[i]);
        second = crc32c(second, words[THIRD + i]);
        third = crc32c(third, words[2 * THIRD + i]);
    }
    return ~crc32c(crc32c(first, second), third);
}

/* A piece that is damaged, or that the table doesn't hold yet, reads as zeros. */
INLINE const Ledger *ledger_to_build_on(const Coder *c, Where at, const Ledger *ledger) {
    _Alignas(64) static const Ledger zeros;
    const uint32_t version = ((uint32_t *)c->views[VERSIONS].buf)[at.place];
    if (!version) return &zeros;
    if (__builtin_expect(ledger_checksum(c, at, version, ledger) == ledger->checksum, 1)) return ledger;
    ((char *)c->views[DAMAGED].buf)[at.place] = 1;
    return &zeros;
}

FOR_EACH_CPU static int pass_pay(const Port *port, Where at, float *given) {
    _Alignas(64) static const float no_momentum[PIECE];
    _Alignas(64) float entry[PIECE], sent[PIECE], next[2][PIECE];
    const Coder *c = (const Coder *)port;
    const Py_ssize_t slot = slot_of(c, at);
    if (slot < 0) return 0;
    Ledger *kept = (Ledger *)kept_at(c, at);
    _Alignas(64) Ledger ledger; /* a checksum would wait for stores that straddle cache lines */
    const Ledger *old = ledger_to_build_on(c, at, kept);
    const float *push = port->takes_momentum ? given + MOMENTUM : no_momentum;
    const float (*t)[FACTORS] = ((const Terms *)c->views[FIGURES].buf)[at.place];
#define SUM(row) (t[row][GAP] * gap + t[row][PUSH] * push[i] + t[row][DEBT] * debt + t[row][MARK] * mark)
#pragma omp simd
    EACH_VALUE {
        const float gap = given[i] - (entry[i] = old->entry[i]);
        const float debt = old->levels[0][i] * old->units[0], mark = old->levels[1][i] * old->units[1];
        sent[i] = SUM(0), next[0][i] = SUM(1), next[1][i] = SUM(2);
    }
    if (c->bits == WHOLE) EACH_VALUE sent[i] = (entry[i] + sent[i]) - entry[i];
    encode(c, at, sent, address(&c->codes, slot, at));
    EACH_VALUE ledger.entry[i] = entry[i] + sent[i];
    for (int part = 0; part < 2; part++) {
        EACH_VALUE next[part][i] += t[1 + part][SENT] * sent[i];
        const float unit = ledger.units[part] = largest(next[part]) * (1 / MOST_LEVEL);
        const float inverse = unit > 1e-35f ? 1 / unit : 0;
        EACH_VALUE ledger.levels[part][i] = (Word){.value = next[part][i] * inverse + NEAREST}.bits;
    }
    EACH_VALUE kept->entry[i] = ledger.entry[i];
    for (int part = 0; part < 2; part++) {
        EACH_VALUE kept->levels[part][i] = ledger.levels[part][i];
        kept->units[part] = ledger.units[part];
    }
    kept->checksum = ledger_checksum(c, at, c->version, &ledger);
    return 1;
}
