/* FFTs of LANES columns at once, in place, with real and imaginary parts in separate vectors.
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
    const int32_t *radices; /* outermost first; the last is 8 */
    const float *roots;     /* exp(-2 pi i k / length) */
} Fft;

/* Memory that the next step will need, in chunks of 128 bytes. Asking for a few with each butterfly
 * hides the wait for it behind this transform's arithmetic. */
typedef struct {
    const float **chunks;
    idx count, next, rate;
} Upcoming;

INLINE void expect(Upcoming *u, const float *from, idx floats) {
    for (idx i = 0; i < floats; i += 32) u->chunks[u->count++] = from + i;
}

/* Spreads the requests over transforms of so many passes times values. */
INLINE void pace(Upcoming *u, idx values) { u->next = 0, u->rate = 1 + 8 * u->count / values; }

INLINE void request_some(Upcoming *u) {
    for (idx i = 0; i < u->rate && u->next < u->count; i++) prefetch(u->chunks[u->next++], 32);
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

INLINE void dft8(cvec *x) {
    cvec e0 = x[0], e1 = x[2], e2 = x[4], e3 = x[6], o0 = x[1], o1 = x[3], o2 = x[5], o3 = x[7];
    dft4(&e0, &e1, &e2, &e3);
    dft4(&o0, &o1, &o2, &o3);
    o1 = scaled(sub_i(o1, o1), (float)M_SQRT1_2), o3 = scaled(add_i(o3, o3), (float)M_SQRT1_2);
    x[0] = add(e0, o0), x[1] = add(e1, o1), x[2] = sub_i(e2, o2), x[3] = sub(e3, o3);
    x[4] = sub(e0, o0), x[5] = sub(e1, o1), x[6] = add_i(e2, o2), x[7] = add(e3, o3);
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

/* An inverse DFT is the forward one between two swaps of real and imaginary parts. */
INLINE void dft(cvec *x, const int radix) {
    cvec first = x[0];
    if (radix == 8) dft8(x);
    else if (radix == 4) dft4(x, x + 1, x + 2, x + 3);
    else if (radix == 2) x[0] = add(first, x[1]), x[1] = sub(first, x[1]);
    else dft_odd(x, radix);
}

INLINE void butterflies(cvec *data, idx span, const float *roots, idx stride, Upcoming *upcoming,
                        const int radix, const int inverse) {
    for (idx j = 0; j < span; j++) {
        cvec x[8];
        if (radix > 4 || j % 2) request_some(upcoming);
        UNROLLED for (int k = 0; k < radix; k++) {
            x[k] = inverse ? swapped(data[j + k * span]) : data[j + k * span];
            if (inverse && k) x[k] = times(x[k], roots + 2 * j * k * stride);
        }
        dft(x, radix);
        UNROLLED for (int k = 0; k < radix; k++) {
            if (!inverse && k) x[k] = times(x[k], roots + 2 * j * k * stride);
            data[j + k * span] = inverse ? swapped(x[k]) : x[k];
        }
    }
}

static void pass(cvec *data, idx span, const float *roots, idx stride, Upcoming *upcoming,
                 int radix, int inverse) {
    Upcoming u = *upcoming;
#define RADIX(r)                                                       \
    case r:                                                            \
        if (inverse) butterflies(data, span, roots, stride, &u, r, 1); \
        else butterflies(data, span, roots, stride, &u, r, 0);         \
        break;
    switch (radix) { RADIX(2) RADIX(3) RADIX(4) RADIX(5) RADIX(7) RADIX(8) }
    upcoming->next = u.next;
}

/* What to do with a panel. The last two are a forward transform, a product and an inverse. */
typedef enum { FORWARD, INVERSE, FILTER_LANES, FILTER_COMPLEX } Mode;

typedef struct {
    Mode mode;
    Upcoming *upcoming;
    const float *gains; /* one complex number for each position, or one real vector for each... */
    const int32_t *columns; /* ...column, and the column of each position */
} Task;

INLINE void innermost(cvec *data, idx start, idx stop, const Task *task, const Mode mode) {
    Upcoming u = *task->upcoming;
    for (idx j = start; j < stop; j += 8) {
        cvec x[8];
        request_some(&u);
        UNROLLED for (int k = 0; k < 8; k++) x[k] = data[j + k];
        if (mode != INVERSE) dft8(x);
        UNROLLED for (int k = 0; k < 8; k++) {
            if (mode == FILTER_COMPLEX) x[k] = times(x[k], task->gains + 2 * (j + k));
            if (mode == FILTER_LANES) {
                vec gain = load(task->gains + (idx)task->columns[j + k] * LANES);
                x[k] = (cvec){x[k].re * gain, x[k].im * gain};
            }
            if (mode != FORWARD) x[k] = swapped(x[k]);
        }
        if (mode != FORWARD) dft8(x);
        UNROLLED for (int k = 0; k < 8; k++) data[j + k] = mode == FORWARD ? x[k] : swapped(x[k]);
    }
    task->upcoming->next = u.next;
}

/* Depth first, so that all but the outermost passes stay in the nearest cache. */
static void descend_levels(const Fft *fft, const Task *task, cvec *data, idx start, idx length,
                           idx stride, int level) {
    int radix = fft->radices[level];
    idx span = length / radix, stop = start + length;
    if (task->mode != INVERSE)
        pass(data + start, span, fft->roots, stride, task->upcoming, radix, 0);
    if (level + 2 < fft->levels)
        for (idx part = start; part < stop; part += span)
            descend_levels(fft, task, data, part, span, stride * radix, level + 1);
    else if (task->mode == FORWARD) innermost(data, start, stop, task, FORWARD);
    else if (task->mode == INVERSE) innermost(data, start, stop, task, INVERSE);
    else if (task->mode == FILTER_LANES) innermost(data, start, stop, task, FILTER_LANES);
    else innermost(data, start, stop, task, FILTER_COMPLEX);
    if (task->mode != FORWARD)
        pass(data + start, span, fft->roots, stride, task->upcoming, radix, 1);
}

/* Transforms `data[start : start + length]`. The inverse is not normalised. */
static void transform(const Fft *fft, Task task, cvec *data, idx start) {
    descend_levels(fft, &task, data, start, fft->length, 1, 0);
}

static Fft take_fft(Arrays *a, PyObject *radices, PyObject *roots) {
    Py_buffer *factors = TAKE(a, radices, READ, "i", 1, ANY);
    Fft fft = {1, factors->shape[0], factors->buf, NULL};
    require(a, fft.levels >= 2 && fft.levels < 20 && fft.radices[fft.levels - 1] == 8, "radices");
    for (int level = 0; level < fft.levels && !a->failed; level++) {
        int radix = fft.radices[level];
        require(a, radix >= 2 && radix <= 8 && radix != 6, "radices");
        fft.length *= radix;
    }
    fft.roots = TAKE(a, roots, READ, "Zf", 1, fft.length)->buf;
    return fft;
}
