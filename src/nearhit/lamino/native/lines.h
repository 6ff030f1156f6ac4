/* The solver's state, as lines of n values at one (y, z). `host/state.py` describes both forms. */
enum { Y, Z, X };        /* the dual's components */
enum { NARROW_RUN = 64 }; /* narrow lines are padded to a multiple of this */

typedef struct {
    Py_buffer *ahead, *x, *dual; /* narrow: `ahead` holds the momentum */
    Py_buffer *units;            /* narrow: of x and of the momentum */
    idx count, nz, n;
    int narrow;
} Lines;

typedef struct {
    void *ahead, *x, *dual;
    float *units;
    int is_squared; /* only `FOR_ITS_FORM` sets it */
} Line;

INLINE idx narrow_length(idx n) { return (n + NARROW_RUN - 1) / NARROW_RUN * NARROW_RUN; }

INLINE Line line_at(const Lines *lines, idx y, idx z) {
    return (Line){at(lines->ahead, y, z), lines->x ? at(lines->x, y, z) : NULL,
                  lines->dual ? at(lines->dual, y, z) : NULL,
                  lines->narrow ? at(lines->units, y, z) : NULL};
}

/* The bytes from a line to the next in z. */
typedef struct {
    idx ahead, x, units;
} LineStep;

INLINE LineStep line_step(const Lines *l) {
    return (LineStep){l->ahead->strides[1], l->narrow ? l->x->strides[1] : 0, l->narrow ? l->units->strides[1] : 0};
}

/* Only what `ahead` is made of. */
INLINE Line next_line(Line line, LineStep step) {
    return (Line){(char *)line.ahead + step.ahead, (char *)line.x + step.x, NULL,
                  (float *)((char *)line.units + step.units)};
}

/* Under a negative unit, counts are unsigned and stand for their squares: see `line_counts.py`.
 * This compiles a body for each form. Asking at every vector made TV a third slower. */
#define FOR_ITS_FORM(line, ...)       \
    if ((line).units[0] < 0) {        \
        (line).is_squared = 1;        \
        __VA_ARGS__;                  \
    } else {                          \
        (line).is_squared = 0;        \
        __VA_ARGS__;                  \
    }

INLINE vec from_counts(shorts counts, float unit, int is_squared) {
    if (!is_squared) return widened(counts) * unit;
    vec root = widened_unsigned(counts);
    return root * root * -unit;
}

INLINE shorts to_counts(vec values, float inverse_unit, int is_squared) {
    if (!is_squared) return rounded(values * inverse_unit);
    return as_shorts(nearest(square_root(values * -inverse_unit)) + INT16_MIN) ^ INT16_MIN;
}

INLINE vec narrow_x(Line line, idx i) {
    return from_counts(*(shorts *)((int16_t *)line.x + i), line.units[0], line.is_squared);
}

INLINE vec narrow_ahead(Line line, idx i) {
    return narrow_x(line, i) + widened_bytes(*(bytes *)((int8_t *)line.ahead + i)) * line.units[1];
}

/* Reads float rows, a wide (ahead, x, dual) or a narrow (momentum, x, dual, units, n). */
static Lines take_lines(Arrays *a, PyObject *object, int access) {
    PyObject *ahead = object, *x = NULL, *dual = NULL, *units = NULL;
    Lines l = {0};
    if (!a->failed && PyTuple_Check(object))
        a->failed = !PyArg_ParseTuple(object, "OOO|On", &ahead, &x, &dual, &units, &l.n);
    l.narrow = units != NULL;
    idx length = l.narrow ? narrow_length(l.n) : ANY;
    l.ahead = TAKE(a, ahead, access, l.narrow ? "b" : "f", 1, ANY, ANY, length);
    l.count = l.ahead->shape[0], l.nz = l.ahead->shape[1], length = l.ahead->shape[2];
    if (x) l.x = TAKE(a, x, access, l.narrow ? "h" : "f", 1, l.count, l.nz, length);
    if (l.narrow) {
        l.dual = TAKE(a, dual, access, "i", 1, l.count, l.nz, length);
        l.units = TAKE(a, units, access, "f", 1, l.count, l.nz, 2);
    } else {
        l.n = length;
        if (dual) l.dual = TAKE(a, dual, access, "h", 2, l.count, l.nz, 3, length);
    }
    return l;
}
