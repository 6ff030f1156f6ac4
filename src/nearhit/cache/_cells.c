/* Buckets: where in the index a key is put, and where a search for it looks.
 *
 * A scope of one location is one bucket. The single large scope of an operator that is the same
 * everywhere is cut into the cells of a grid over the direction and the length of the key. Grid
 * lines are many times farther apart than an accepted difference reaches, so a search probes few
 * cells. The grid is fixed: clients agree on it without training or messages.
 */
#include <Python.h>
#include <math.h>
#include <stdlib.h>

#include "native.h"

enum { AXES = 8, MOST_PROBES = 24 };
static const double CELL = 16;          /* in standard deviations of the largest accepted change */
static const double SHELL = 24;         /* thickness of a shell of lengths, in accepted distances */
static const double NEGLIGIBLE = 0.004; /* odds of holding a match below which a cell is skipped */
static const uint64_t MASK = UINT64_MAX >> 1;

static double signs[256][AXES];

typedef struct {
    double odds; /* that a match lies beyond the nearest grid line, against it lying before */
    uint64_t step;
} Crossing;

/* Project onto axes of random signs, which spread even a change in one float over all of them. */
CLONED static double project(const float *key, size_t width, double *along)
{
    double sums[8][AXES] = {{0}}, squares[8] = {0}, total = 0;
    for (size_t start = 0; start < width; start += 8) {
        uint64_t bits = mix(start + 1);
        for (size_t i = 0; i < 8 && start + i < width; i++, bits >>= 8) {
            double value = key[start + i];
            squares[i] += value * value;
#pragma omp simd
            for (int axis = 0; axis < AXES; axis++)
                sums[i][axis] += signs[bits & 255][axis] * value;
        }
    }
    memset(along, 0, AXES * sizeof *along);
    for (int i = 0; i < 8; i++) {
        total += squares[i];
        for (int axis = 0; axis < AXES; axis++)
            along[axis] += sums[i][axis];
    }
    return sqrt(total);
}

static int likelier_first(const void *a, const void *b)
{
    double first = ((const Crossing *)a)->odds, second = ((const Crossing *)b)->odds;
    return (first < second) - (first > second);
}

/* Turns `names[0]` from the scope's bucket into the key's cell, and appends likely neighbours. */
static size_t probe(const float *key, size_t width, double radius, double spread, uint64_t *names)
{
    double places[AXES + 1], odds[MOST_PROBES] = {1}, norm = project(key, width, places);
    Crossing crossings[AXES + 1];
    size_t count = 1;
    if (!(norm > 0 && norm < INFINITY))
        return count;
    for (int axis = 0; axis <= AXES; axis++) {
        double size = spread * (axis < AXES ? CELL : SHELL);
        double place = (axis < AXES ? places[axis] / norm : log(norm)) / size + 0.382 * (axis + 1);
        double inside = place - floor(place), reach = radius / norm / size / (axis < AXES ? 1 : 2);
        double chance = radius > 0 ? erfc(fmin(inside, 1 - inside) / reach / sqrt(2)) / 2 : 0;
        uint64_t factor = mix(axis + 1001) | 1;
        names[0] += (uint64_t)(int64_t)floor(place) * factor;
        crossings[axis] = (Crossing){chance / (1 - chance), inside < 0.5 ? -factor : factor};
    }
    qsort(crossings, AXES + 1, sizeof *crossings, likelier_first);
    for (Crossing *crossing = crossings; crossing <= crossings + AXES; crossing++)
        for (size_t i = 0, before = count; i < before && count < MOST_PROBES; i++)
            if ((odds[count] = odds[i] * crossing->odds) > NEGLIGIBLE)
                names[count++] = names[i] + crossing->step;
    return count;
}

static PyObject *probes_of(PyObject *scope, const float *key, size_t width, PyObject *radius,
                           double spread)
{
    uint64_t names[MOST_PROBES] = {0};
    char *digest;
    Py_ssize_t size, count = 1;
    if (!scope || !radius || PyBytes_AsStringAndSize(scope, &digest, &size))
        return NULL;
    for (int i = 0; i < 8 && i < size; i++)
        names[0] |= (uint64_t)(unsigned char)digest[i] << 8 * i;
    if (spread)
        count = probe(key, width, PyFloat_AsDouble(radius), spread, names);
    PyObject *result = PyErr_Occurred() ? NULL : PyList_New(count);
    for (Py_ssize_t i = 0; result && i < count; i++) {
        PyObject *name = PyLong_FromUnsignedLongLong(names[i] & MASK);
        if (!name || PyList_SetItem(result, i, name))
            Py_CLEAR(result);
    }
    return result;
}

static PyObject *probes(PyObject *module, PyObject *args)
{
    PyObject *scopes, *radii, *given;
    Py_buffer keys;
    if (!PyArg_ParseTuple(args, "O!y*O!O", &PyList_Type, &scopes, &keys, &PyList_Type, &radii,
                          &given))
        return NULL;
    double spread = given == Py_None ? 0 : fmin(fmax(PyFloat_AsDouble(given), 1e-5), 1);
    Py_ssize_t count = PyList_Size(scopes);
    size_t width = count ? keys.len / sizeof(float) / count : 0;
    PyObject *result = PyErr_Occurred() ? NULL : PyList_New(count);
    for (Py_ssize_t i = 0; result && i < count; i++) {
        PyObject *each = probes_of(PyList_GetItem(scopes, i), (float *)keys.buf + i * width, width,
                                   PyList_GetItem(radii, i), spread);
        if (!each || PyList_SetItem(result, i, each))
            Py_CLEAR(result);
    }
    PyBuffer_Release(&keys);
    return result;
}

static PyMethodDef methods[] = {{"probes", probes, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_cells", NULL, -1, methods};

PyMODINIT_FUNC PyInit__cells(void)
{
    for (int bits = 0; bits < 256; bits++)
        for (int axis = 0; axis < AXES; axis++)
            signs[bits][axis] = bits >> axis & 1 ? 1 : -1;
    return PyModule_Create(&definition);
}
