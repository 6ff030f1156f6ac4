/* The solver's state, as lines of n values at one (y, z). See `host/state.py`. */
enum { Y, Z, X }; /* the dual's components */

typedef struct {
    Py_buffer *ahead, *x, *dual;
    idx count, nz, n;
} Lines;

typedef struct {
    void *ahead, *x, *dual;
    const float *gradient; /* if TV takes the gradient step */
} Line;

INLINE Line line_at(const Lines *lines, idx y, idx z) {
    return (Line){at(lines->ahead, y, z), lines->x ? at(lines->x, y, z) : NULL,
                  lines->dual ? at(lines->dual, y, z) : NULL};
}

/* Reads rows of this format, or (ahead, x, dual). */
static Lines take_lines(Arrays *a, PyObject *object, int access, const char *format) {
    PyObject *ahead = object, *x = NULL, *dual = NULL;
    Lines l = {0};
    if (!a->failed && PyTuple_Check(object)) a->failed = !PyArg_ParseTuple(object, "OOO", &ahead, &x, &dual);
    l.ahead = TAKE(a, ahead, access, format, 1, ANY, ANY, ANY);
    l.count = l.ahead->shape[0], l.nz = l.ahead->shape[1], l.n = l.ahead->shape[2];
    if (x) l.x = TAKE(a, x, access, "f", 1, l.count, l.nz, l.n);
    if (dual) l.dual = TAKE(a, dual, access, "h", 2, l.count, l.nz, 3, l.n);
    return l;
}
