/* The arithmetic of finding a key's cell and its likely neighbours. `cells.py` defines the grid. */
#include "dot.h"

enum { AXES = 8, MOST = 64 };

/* As `_GRID` in cells.py. The axis after the last is the logarithm of the key's length. */
typedef struct {
    double size[AXES + 1], deviations[AXES + 1], offset[AXES + 1], negligible;
    uint64_t stride[AXES + 1], most;
} Grid;

/* Turns `names[0]` into the key's cell, and appends the neighbours that may hold a match. */
static size_t probe(const Grid *grid, const double *along, double norm, double spread,
                    double radius, uint64_t *names) {
    struct {
        double odds;
        uint64_t step;
    } lines[AXES + 1]; /* the nearest on each axis, likeliest first */
    double odds[MOST] = {1};
    size_t count = 1;
    for (int axis = 0, i; axis <= AXES; axis++) {
        double place = axis < AXES ? along[axis] / norm : log(norm);
        place = place / (spread * grid->size[axis]) + grid->offset[axis];
        double inside = place - floor(place),
               gap = fmin(inside, 1 - inside) * grid->deviations[axis];
        double chance = radius > 0 ? erfc(gap * spread * norm / radius / sqrt(2)) / 2 : 0;
        names[0] += (uint64_t)(int64_t)floor(place) * grid->stride[axis];
        for (i = axis; i && lines[i - 1].odds < chance / (1 - chance); i--) lines[i] = lines[i - 1];
        lines[i].odds = chance / (1 - chance);
        lines[i].step = inside < 0.5 ? -grid->stride[axis] : grid->stride[axis];
    }
    for (int line = 0; line <= AXES; line++)
        for (size_t i = 0, before = count; i < before && count < Py_MIN(grid->most, MOST); i++)
            if ((odds[count] = odds[i] * lines[line].odds) > grid->negligible)
                names[count++] = names[i] + lines[line].step;
    return count;
}

static PyObject *cells(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(grid), BORROWED(axes), BORROWED(key);
    unsigned long long scope;
    double spread, radius, along[AXES];
    if (!PyArg_ParseTuple(args, "y*y*dKy*d", &grid, &axes, &spread, &scope, &key, &radius))
        return NULL;
    if (grid.len != sizeof(Grid) || axes.len != AXES * key.len)
        return PyErr_Format(PyExc_ValueError, "not a grid for this key");
    for (int axis = 0; axis < AXES; axis++)
        along[axis] = dot(key.buf, (float *)axes.buf + axis * (key.len / 4), key.len / 4);
    double norm = sqrt(dot(key.buf, key.buf, key.len / 4));
    uint64_t names[MOST] = {scope};
    size_t count =
        norm > 0 && norm < INFINITY ? probe(grid.buf, along, norm, spread, radius, names) : 1;
    PyObject *result = PyList_New(count);
    for (size_t i = 0; result && i < count; i++) {
        PyObject *name = PyLong_FromUnsignedLongLong(names[i] & INT64_MAX);
        if (!name || PyList_SetItem(result, i, name)) Py_CLEAR(result);
    }
    return result;
}

MODULE(_grid, METHOD(cells))
