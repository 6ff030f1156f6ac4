/* The exact search for the nearest keys. `index.py` describes the buckets that it reads. */
#include "native.h"

#include <math.h>

enum { HEAD = 16, BLOCK = 64, MAX_LIMIT = 64 };
static PyObject *key_name, *order_name, *searched_name;

/* One search: the best matches so far, in order, and the square that another must be within. */
typedef struct {
    const float *key;
    Py_ssize_t width, limit, found;
    double bound;
    struct Match {
        PyObject *entry;
        double squared;
        long long order;
    } best[MAX_LIMIT + 1];
} Search;

#define square(x) ((x) * (x))

/* Stops early once it is past `bound`. In doubles, squares of floats never overflow or vanish. */
ALSO_FOR("avx2") static double squared(const float *a, const float *b, size_t n, double bound) {
    double lanes[16] = {0}, sum = 0;
    size_t i = 0;
    while (i + BLOCK <= n && sum <= bound) {
        for (size_t stop = i + BLOCK; i < stop; i += 16)
            for (int c = 0; c < 16; c++) lanes[c] += square((double)a[i + c] - b[i + c]);
        sum = 0;
        for (int c = 0; c < 4; c++)
            sum += (lanes[c] + lanes[4 + c]) + (lanes[8 + c] + lanes[12 + c]);
    }
    for (; i < n && sum <= bound; i++) sum += square((double)a[i] - b[i]);
    return sum;
}

static int better(struct Match a, struct Match b) {
    return a.squared < b.squared || (a.squared == b.squared && a.order > b.order);
}

static void consider(Search *search, PyObject *entry) {
    PyObject *key = entry && !PyErr_Occurred() ? PyObject_GetAttr(entry, key_name) : NULL, *order;
    struct Match match = {entry, NAN}, *place = search->best + search->found;
    if (key && PyBytes_Size(key) == 4 * search->width)
        match.squared =
            squared(search->key, (float *)PyBytes_AsString(key), search->width, search->bound);
    Py_XDECREF(key);
    if (!(match.squared <= search->bound) || !(order = PyObject_GetAttr(entry, order_name))) return;
    match.order = PyLong_AsLongLong(order);
    Py_DECREF(order);
    Py_INCREF(entry);
    for (; place > search->best && better(match, place[-1]); place--) *place = place[-1];
    *place = match;
    if (++search->found > search->limit) Py_DecRef(search->best[--search->found].entry);
    if (search->found == search->limit) search->bound = search->best[search->found - 1].squared;
}

/* Single precision is enough to rule keys out: where it vanishes or rounds, it lets them pass. */
ALSO_FOR("avx2") static void scan(Search *search, PyObject *entries, const float *heads,
                                  size_t blocks) {
    float key[HEAD] = {0};
    memcpy(key, search->key, 4 * Py_MIN(search->width, HEAD));
    for (size_t block = 0; block < blocks; block++, heads += HEAD * BLOCK) {
        float partial[BLOCK] = {0}, bound = search->bound * 1.001 + 1e-36;
        int near = 1;
        for (int d = 0; d < HEAD && near; d += 4) {
            near = 0;
            for (int i = 0; i < BLOCK; i++) {
                UNROLLED for (int k = d; k < d + 4; k++) partial[i] +=
                    square(heads[k * BLOCK + i] - key[k]);
                near |= partial[i] <= bound;
            }
        }
        for (int i = 0; i < BLOCK && near; i++) {
            PyObject *slot = partial[i] <= bound ? PyLong_FromSize_t(block * BLOCK + i) : NULL;
            if (slot) consider(search, PyDict_GetItem(entries, slot));
            Py_XDECREF(slot);
        }
    }
}

static PyObject *search_buckets(Search *search, PyObject *parts, PyObject *names) {
    for (Py_ssize_t i = 0; i < PyList_Size(names) && !PyErr_Occurred(); i++) {
        PyObject *name = PyList_GetItem(names, i), *entries, *heads;
        size_t part = PyLong_AsUnsignedLongLongMask(name) % PyList_Size(parts);
        PyObject *bucket = PyDict_GetItem(PyList_GetItem(parts, part), name);
        if (!bucket || !(bucket = PyObject_GetAttr(bucket, searched_name))) continue;
        if (!(entries = PyTuple_GetItem(bucket, 0)) || !PyDict_Check(entries))
            for (Py_ssize_t j = 0; j < PyTuple_Size(bucket); j++)
                consider(search, PyTuple_GetItem(bucket, j));
        else if (PyArg_ParseTuple(bucket, "OY", &entries, &heads))
            scan(search, entries, (float *)PyByteArray_AsString(heads),
                 PyByteArray_Size(heads) / (4 * HEAD * BLOCK));
        Py_DECREF(bucket);
    }
    PyObject *result = PyErr_Occurred() ? NULL : PyList_New(search->found);
    for (Py_ssize_t i = 0; i < search->found; i++)
        if (result) PyList_SetItem(result, i, search->best[i].entry);
        else Py_DECREF(search->best[i].entry);
    return result;
}

static PyObject *nearest(PyObject *self, PyObject *args) {
    PyObject *parts, *probes, *radii, *result = NULL;
    Py_buffer keys;
    Search search;
    if (!PyArg_ParseTuple(args, "O!O!y*O!n", &PyList_Type, &parts, &PyList_Type, &probes, &keys,
                          &PyList_Type, &radii, &search.limit))
        return NULL;
    Py_ssize_t count = PyList_Size(probes);
    search.width = count ? keys.len / 4 / count : 0;
    if (search.limit < 1 || search.limit > MAX_LIMIT || PyList_Size(radii) != count ||
        !PyList_Size(parts))
        PyErr_Format(PyExc_ValueError, "a search needs radii, and a limit of 1 to %d", MAX_LIMIT);
    else result = PyList_New(count);
    for (Py_ssize_t i = 0; result && i < count; i++) {
        double radius = PyFloat_AsDouble(PyList_GetItem(radii, i));
        search.key = (float *)keys.buf + i * search.width;
        search.bound = copysign(radius * radius, radius), search.found = 0;
        PyObject *found = search_buckets(&search, parts, PyList_GetItem(probes, i));
        if (!found || PyList_SetItem(result, i, found)) Py_CLEAR(result);
    }
    PyBuffer_Release(&keys);
    return result;
}

static PyObject *distance(PyObject *self, PyObject *args) {
    Py_buffer a, b;
    if (!PyArg_ParseTuple(args, "y*y*", &a, &b)) return NULL;
    double result = a.len == b.len ? sqrt(squared(a.buf, b.buf, a.len / 4, INFINITY)) : NAN;
    PyBuffer_Release(&a);
    PyBuffer_Release(&b);
    return PyFloat_FromDouble(result);
}

static PyMethodDef methods[] = {
    {"nearest", nearest, METH_VARARGS, NULL}, {"distance", distance, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_scan", NULL, 0, methods};

PyMODINIT_FUNC PyInit__scan(void) {
    key_name = PyUnicode_InternFromString("key_bytes"),
    order_name = PyUnicode_InternFromString("order");
    searched_name = PyUnicode_InternFromString("searched");
    return key_name && order_name && searched_name ? PyModuleDef_Init(&module) : NULL;
}
