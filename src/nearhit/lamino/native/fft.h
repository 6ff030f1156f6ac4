/* FFTs of LANES columns at once, with real and imaginary parts in separate vectors.
 *
 * The forward transform leaves frequencies in digit-reversed order and the inverse expects them so.
 * A convolution never needs them sorted, and nothing here shuffles lanes except `transpose`.
 */
#include "vector.h"

typedef struct {
    vec re, im;
} cvec;

typedef struct {
    idx length;
    int levels;
    const int32_t *radices; /* outermost first; the last is 8 or 16 */
    const float *twiddles;  /* as `fft.py` lays them out */
} Fft;

/* Memory that the next step will need, in chunks of 128 bytes. Asking for a few with each butterfly
 * hides the wait for it behind this transform's arithmetic. */
typedef struct {
    const float **chunks;
    idx count;
    const float **next;
    idx butterflies, credit;
} Upcoming;

INLINE void expect(Upcoming *u, const float *from, idx floats) {
    for (idx i = 0; i < floats; i += 32) u->chunks[u->count++] = from + i;
}

INLINE void expect_span(Upcoming *u, const char *first, idx bytes) {
    for (uintptr_t at = (uintptr_t)first & -64; at < (uintptr_t)first + bytes; at += 128) {
        u->chunks[u->count++] = (const float *)at;
        __asm__("" : "+r"(at)); /* a counted or vectorised loop would be slower, for so few */
    }
}

/* Spreads the requests evenly over so many butterflies. No more than that may follow. */
INLINE void pace(Upcoming *u, idx butterflies) { u->next = u->chunks, u->butterflies = butterflies, u->credit = 0; }

/* For one butterfly. A loop keeps the `credit` in a register. */
INLINE void request_some(Upcoming *u, idx *credit) {
    for (*credit -= u->count; *credit < 0; *credit += u->butterflies) prefetch(*u->next++, 32);
}

/* For other work that takes as long as so many. */
INLINE void request_during(Upcoming *u, idx butterflies) {
    u->credit -= (butterflies - 1) * u->count;
    request_some(u, &u->credit);
}

INLINE void request_the_rest(Upcoming *u) {
    while (u->next != u->chunks + u->count) prefetch(*u->next++, 32);
}

INLINE cvec add(cvec a, cvec b) { return (cvec){a.re + b.re, a.im + b.im}; }
INLINE cvec sub(cvec a, cvec b) { return (cvec){a.re - b.re, a.im - b.im}; }
INLINE cvec scaled(cvec a, float s) { return (cvec){a.re * s, a.im * s}; }
INLINE cvec swapped(cvec a) { return (cvec){a.im, a.re}; }
INLINE cvec add_i(cvec a, cvec b) { return (cvec){a.re - b.im, a.im + b.re}; } /* a + i b */
INLINE cvec sub_i(cvec a, cvec b) { return (cvec){a.re + b.im, a.im - b.re}; } /* a - i b */

INLINE cvec times(cvec a, const float *w) {
    return (cvec){a.re * w[0] - a.im * w[1], a.re * w[1] + a.im * w[0]};
}

INLINE cvec times_conjugate(cvec a, const float *w) { return swapped(times(swapped(a), w)); }

INLINE void dft4(cvec *a, cvec *b, cvec *c, cvec *d) {
    cvec s0 = add(*a, *c), d0 = sub(*a, *c), s1 = add(*b, *d), d1 = sub(*b, *d);
    *a = add(s0, s1), *b = sub_i(d0, d1), *c = sub(s0, s1), *d = add_i(d0, d1);
}

INLINE void dft_odd(cvec *x, const int radix) {
    cvec sums[4], differences[4], first = x[0];
    UNROLLED for (int j = 1; j <= radix / 2; j++) {
        sums[j] = add(x[j], x[radix - j]), differences[j] = sub(x[j], x[radix - j]);
        x[0] = add(x[0], sums[j]);
    }
    UNROLLED for (int k = 1; k <= radix / 2; k++) {
        cvec even = first, odd = scaled(differences[1], sin(2 * M_PI * k / radix));
        UNROLLED for (int j = 1; j <= radix / 2; j++) {
            even = add(even, scaled(sums[j], cos(2 * M_PI * j * k / radix)));
            if (j > 1) odd = add(odd, scaled(differences[j], sin(2 * M_PI * j * k / radix)));
        }
        x[k] = sub_i(even, odd), x[radix - k] = add_i(even, odd);
    }
}

INLINE void small_dft(cvec *x, const int radix) {
    cvec first = x[0];
    if (radix == 4) dft4(x, x + 1, x + 2, x + 3);
    else if (radix == 2) x[0] = add(first, x[1]), x[1] = sub(first, x[1]);
    else dft_odd(x, radix);
}

/* a exp(-2 pi i k / length), for a constant k. */
INLINE cvec turned(cvec a, const int k, const int length) {
    if (!k) return a;
    if (4 * k == length) return (cvec){a.im, -a.re};
    if (8 * k == length) return scaled(sub_i(a, a), (float)M_SQRT1_2);
    if (8 * k == 3 * length) return scaled(add_i(a, a), -(float)M_SQRT1_2);
    return times(a, (float[]){cos(2 * M_PI * k / length), -sin(2 * M_PI * k / length)});
}

/* A DFT of length p q. Unless p = q they have no common factor, and then it needs no twiddles. */
INLINE void double_dft(cvec *x, const int p, const int q) {
    cvec middle[5][5], y[5];
    UNROLLED for (int j = 0; j < q; j++) {
        UNROLLED for (int i = 0; i < p; i++) y[i] = x[(q * i + (p == q ? j : p * j)) % (p * q)];
        small_dft(y, p);
        UNROLLED for (int i = 0; i < p; i++) middle[i][j] = p == q ? turned(y[i], i * j, p * q) : y[i];
    }
    UNROLLED for (int i = 0; i < p; i++) small_dft(middle[i], q);
    UNROLLED for (int k = 0; k < p * q; k++) x[k] = middle[k % p][p == q ? k / p : k % q];
}

/* An inverse DFT is the forward one between two swaps of real and imaginary parts. */
INLINE void dft(cvec *x, const int radix) {
    if (radix == 6 || radix == 10) double_dft(x, 2, radix / 2);
    else if (radix == 9 || radix == 12) double_dft(x, radix / 3, 3);
    else small_dft(x, radix);
}

/* The kinds of a pass. The first two work in place, and HALF has no samples after `half_length`. The others
 * are for the frequencies of a transform that is padded to twice the length. ODD's inverse adds to the samples. */
typedef enum { PLAIN, HALF, EVEN, ODD } Kind;
enum { CHUNK = 16 }; /* the butterflies of such a pass at a time, whose samples stay in the nearest cache */

static idx half_length(const Fft *fft) { return fft->length / fft->radices[0] * ((fft->radices[0] + 1) / 2); }

typedef struct {
    cvec *parts;
    idx span, count; /* the distance between parts, and the butterflies to make */
    const float *twiddles;
    Upcoming *upcoming;
    cvec *samples; /* of EVEN and ODD: CHUNK for each part */
} Pass;

/* Keeps a compiler from giving every address of a loop a register of its own. */
#define OPAQUE(value) __asm__("" : "+r"(value))
#define STEP(pointer, by) ({ pointer += by; OPAQUE(pointer); })

/* Where the values of a butterfly are: a pointer for every four, and their offsets in bytes. */
typedef struct {
    char *fours[3];
    idx offsets[4];
} Legs;

INLINE Legs legs_of(cvec *first, idx span) {
    Legs l = {{(char *)first, (char *)(first + 4 * span), (char *)(first + 8 * span)}};
    UNROLLED for (int k = 1; k < 4; k++) STEP(l.offsets[k], k * span * sizeof(cvec));
    return l;
}

#define LEG(legs, k) (*(cvec *)((legs).fours[(k) / 4] + (legs).offsets[(k) % 4]))

/* A DFT from each `take(k)` to `give(k, value)`. One of 8 takes its values late and gives them early,
 * since it has more of them than 16 registers hold. */
#define DFT(radix, take, give)                                                            \
    do {                                                                                  \
        cvec values[12];                                                                  \
        UNROLLED for (int half = 0; half < 2 && radix == 8; half++) {                     \
            const cvec x0 = take(half), x2 = take(half + 4), s0 = add(x0, x2), d0 = sub(x0, x2);      \
            const cvec x1 = take(half + 2), x3 = take(half + 6), s1 = add(x1, x3), d1 = sub(x1, x3);  \
            cvec *four = values + 4 * half;                                               \
            four[0] = add(s0, s1), four[2] = sub(s0, s1), four[1] = sub_i(d0, d1), four[3] = add_i(d0, d1); \
        }                                                                                 \
        UNROLLED for (int k = 0; k < 4 && radix == 8; k++) {                              \
            const cvec odd = turned(values[k + 4], k, 8);                                 \
            give(k, add(values[k], odd)), give(k + 4, sub(values[k], odd));               \
        }                                                                                 \
        UNROLLED for (int k = 0; k < radix && radix != 8; k++) values[k] = take(k);       \
        if (radix != 8) dft(values, radix);                                               \
        UNROLLED for (int k = 0; k < radix && radix != 8; k++) give(k, values[k]);        \
    } while (0)

typedef struct {
    Legs parts;
    cvec *samples;
    const float *twiddles;
} Butterfly;

#define SAMPLE(b, k) (*(kind >= EVEN ? (b)->samples + (k) * CHUNK : &LEG((b)->parts, k)))

INLINE cvec take_leg(const Butterfly *b, const int k, const int radix, const int inverse, const Kind kind) {
    if (inverse && !k && kind != ODD) return swapped(LEG(b->parts, k));
    if (inverse) return times(swapped(LEG(b->parts, k)), b->twiddles + 2 * k);
    if (kind == HALF && k >= (radix + 1) / 2) return (cvec){{0}, {0}};
    return kind == ODD ? turned(SAMPLE(b, k), k, 2 * radix) : SAMPLE(b, k);
}

INLINE void give_leg(const Butterfly *b, const int k, cvec x, const int radix, const int inverse, const Kind kind) {
    if (!inverse) LEG(b->parts, k) = k || kind == ODD ? times(x, b->twiddles + 2 * k) : x;
    else if (kind == ODD) SAMPLE(b, k) = add(SAMPLE(b, k), swapped(turned(x, k, 2 * radix)));
    else if (kind != HALF || k < (radix + 1) / 2) SAMPLE(b, k) = swapped(x);
}

INLINE void butterflies(const Pass p, const int radix, const int inverse, const Kind kind) {
    Butterfly b = {legs_of(p.parts, p.span), p.samples, p.twiddles};
    idx credit = p.upcoming->credit;
    for (const float *end = p.twiddles + 2 * radix * p.count; b.twiddles < end; b.twiddles += 2 * radix) {
        request_some(p.upcoming, &credit);
#define TAKE_LEG(k) take_leg(&b, k, radix, inverse, kind)
#define GIVE_LEG(k, x) give_leg(&b, k, x, radix, inverse, kind)
        DFT(radix, TAKE_LEG, GIVE_LEG);
        UNROLLED for (int i = 0; 4 * i < radix; i++) STEP(b.parts.fours[i], sizeof(cvec));
        if (kind >= EVEN) STEP(b.samples, 1);
    }
    p.upcoming->credit = credit;
}

#define EACH_RADIX(f) f(2) f(3) f(4) f(5) f(6) f(7) f(8) f(9) f(10) f(12)
#define KIND(r, kind) case kind: return inverse ? butterflies(*p, r, 1, kind) : butterflies(*p, r, 0, kind);
#define DEFINE_PASS(r)                                                           \
    NOT_INLINED void pass##r(const Pass *p, int inverse, Kind kind) {            \
        switch (kind) { KIND(r, PLAIN) KIND(r, HALF) KIND(r, EVEN) KIND(r, ODD) } \
    }
EACH_RADIX(DEFINE_PASS)
#define NAME_PASS(r) [r] = pass##r,
static void (*const passes[17])(const Pass *, int inverse, Kind) = {EACH_RADIX(NAME_PASS)};

/* What to do with a panel. The last two are a forward transform, a product and an inverse. */
typedef enum { FORWARD, INVERSE, FILTER_LANES, FILTER_COMPLEX } Mode;

typedef struct {
    Mode mode;
    Upcoming *upcoming;
    const float *gains; /* one complex number for each position, or one real vector for each... */
    const int32_t *columns; /* ...column, and the column of each position */
} Task;

/* What lies between a forward DFT and an inverse one, for the value at a position. */
INLINE cvec filtered(cvec x, const Task *task, idx position, const Mode mode) {
    if (mode == FILTER_COMPLEX) x = times(x, task->gains + 2 * position);
    if (mode == FILTER_LANES) {
        vec gain = load(task->gains + (idx)task->columns[position] * LANES);
        x = (cvec){x.re * gain, x.im * gain};
    }
    return swapped(x);
}

INLINE void innermost8(cvec *data, idx first, const Task *task, const Mode mode) {
    cvec x[8];
#define STORED(k) data[first + (k)]
#define STORE(k, value) (STORED(k) = mode == FORWARD ? value : swapped(value))
#define KEEP(k, value) (x[k] = value)
#define FILTERED(k) filtered(mode == INVERSE ? STORED(k) : x[k], task, first + (k), mode)
    if (mode == FORWARD) DFT(8, STORED, STORE);
    if (mode > INVERSE) DFT(8, STORED, KEEP);
    if (mode != FORWARD) DFT(8, FILTERED, STORE);
}

#define FOUR(i) UNROLLED for (int i = 0; i < 4; i++)

/* Four by four, through memory: left to itself, a compiler moves twice as much out of its registers. */
INLINE void innermost16(cvec *data, idx first, const Task *task, const Mode mode) {
    cvec room[16], *middle = mode > INVERSE ? data + first : room, x[4];
    FOUR (j) if (mode != INVERSE) {
        FOUR (i) x[i] = data[first + 4 * i + j];
        small_dft(x, 4);
        FOUR (i) middle[4 * i + j] = x[i];
    }
    OPAQUE(middle);
    FOUR (i) {
        FOUR (j) x[j] = mode == INVERSE ? data[first + i + 4 * j] : turned(middle[4 * i + j], i * j, 16);
        if (mode != INVERSE) small_dft(x, 4);
        FOUR (j)
            if (mode == FORWARD) data[first + i + 4 * j] = x[j];
            else x[j] = filtered(x[j], task, first + i + 4 * j, mode);
        if (mode == FORWARD) continue;
        small_dft(x, 4);
        FOUR (j) middle[4 * i + j] = x[j];
    }
    OPAQUE(middle);
    FOUR (j) if (mode != FORWARD) {
        FOUR (i) x[i] = turned(middle[4 * i + j], i * j, 16);
        small_dft(x, 4);
        FOUR (i) data[first + 4 * i + j] = swapped(x[i]);
    }
}

INLINE void innermost(cvec *data, idx start, idx stop, const Task task, const Mode mode, const int radix) {
    idx credit = task.upcoming->credit;
    for (idx j = start; j < stop; j += radix) {
        request_some(task.upcoming, &credit);
        radix == 8 ? innermost8(data, j, &task, mode) : innermost16(data, j, &task, mode);
    }
    task.upcoming->credit = credit;
}

NOT_INLINED void last_pass(cvec *data, idx start, idx stop, const Task *task, int radix) {
#define MODE(m) \
    case m: return radix == 8 ? innermost(data, start, stop, *task, m, 8) : innermost(data, start, stop, *task, m, 16);
    switch (task->mode) { MODE(FORWARD) MODE(INVERSE) MODE(FILTER_LANES) MODE(FILTER_COMPLEX) }
}

/* Transforms `count` parts of `each` values from `data[start]` on, given the radices and twiddles from
 * this level on. Depth first, so that all but the outermost passes stay in the nearest cache. */
static void transform_parts(const Fft *fft, const Task *task, cvec *data, idx start, idx count, uint32_t each,
                            const float *twiddles, int level) {
    const int radix = fft->radices[level];
    if (level + 1 == fft->levels) return last_pass(data, start, start + count * each, task, radix);
    const uint32_t span = each / radix;
    for (idx part = start; count--; part += each) {
        Pass pass = {data + part, span, span, twiddles, task->upcoming};
        if (task->mode != INVERSE) passes[radix](&pass, 0, PLAIN);
        transform_parts(fft, task, data, part, radix, span, twiddles + 2 * each, level + 1);
        if (task->mode != FORWARD) passes[radix](&pass, 1, PLAIN);
    }
}

static idx first_span(const Fft *fft) { return (uint32_t)fft->length / fft->radices[0]; }

static void after_first_pass(const Fft *fft, const Task *task, cvec *data, idx start, idx count, idx span) {
    transform_parts(fft, task, data, start, count, span, fft->twiddles + 4 * fft->length, 1);
}

/* Transforms a panel in place. The inverse is not normalised. */
static void transform(const Fft *fft, Task task, cvec *panel, Kind kind) {
    const Pass pass = {panel, first_span(fft), first_span(fft), fft->twiddles + 2 * fft->length, task.upcoming};
    if (task.mode != INVERSE) passes[fft->radices[0]](&pass, 0, kind);
    after_first_pass(fft, &task, panel, 0, fft->radices[0], pass.span);
    if (task.mode != FORWARD) passes[fft->radices[0]](&pass, 1, kind);
}

/* A chunk of the first pass of a transform that is padded with zeros to twice the length, from butterfly
 * `first` on. The parts of the odd frequencies follow those of the even. */
INLINE void padded_pass(const Fft *fft, Pass pass, idx first, int inverse) {
    const int radix = fft->radices[0];
    cvec *parts = pass.parts + first;
    UNROLLED for (int is_odd = 0; is_odd < 2; is_odd++) {
        pass.parts = parts + is_odd * radix * pass.span;
        pass.twiddles = fft->twiddles + 2 * (radix * first + !is_odd * fft->length);
        passes[radix](&pass, inverse, is_odd ? ODD : EVEN);
    }
}

/* Of one transform. */
static idx count_butterflies(const Fft *fft, Mode mode) {
    idx count = 0;
    for (int level = 0; level < fft->levels; level++)
        count += (uint32_t)fft->length / fft->radices[level] * (mode > INVERSE && level + 1 < fft->levels ? 2 : 1);
    return count;
}

static Fft take_fft(Arrays *a, PyObject *radices, PyObject *twiddles) {
    Py_buffer *factors = take_indices(a, radices, ANY, 17);
    Fft fft = {1, factors->shape[0], factors->buf, NULL};
    require(a, fft.levels >= 2 && fft.levels < 12 && fft.radices[fft.levels - 1] % 8 == 0, "radices");
    idx count = 0;
    for (int level = fft.levels - 1; level >= 0 && !a->failed; level--) {
        require(a, level + 1 == fft.levels ? fft.radices[level] : passes[fft.radices[level]] != NULL, "radices");
        fft.length *= fft.radices[level];
        count += level + 1 < fft.levels ? fft.length : 0;
    }
    fft.twiddles = TAKE(a, twiddles, READ, "Zf", 1, fft.length + count)->buf;
    return fft;
}
