/* The exact search for the nearest keys. `index.py` describes the buckets that it reads. */
#include "native.h"

enum { HEAD = 16, BLOCK = 64, MAX_LIMIT = 64, MOST_EFFORTS = 8 };
static PyObject *key_name, *order_name;

/* One search: the best matches so far, in order, and the square that another must be within. */
typedef struct {
    const float *key;
    Py_ssize_t width, limit, found;
    /* Keys that it has compared whole. From `effort` on it looks only for equal ones, and even that
     * ends, since the keys of inputs with few values can all have one head. */
    Py_ssize_t compared, effort;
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
    double sum = 0;
    for (size_t start = 0; start < n && sum <= bound; start += BLOCK) {
#pragma omp simd reduction(+ : sum)
        for (size_t i = start; i < Py_MIN(start + BLOCK, n); i++) sum += square((double)a[i] - b[i]);
    }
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
            if (!(partial[i] <= bound)) continue;
            PyObject *slot = PyLong_FromSize_t(block * BLOCK + i);
            if (slot) consider(search, PyDict_GetItem(entries, slot));
            Py_XDECREF(slot);
            if (++search->compared < search->effort) continue;
            if (search->compared / MOST_EFFORTS >= search->effort) return;
            search->bound = Py_MIN(search->bound, 0), bound = 1e-36;
        }
    }
}

static PyObject *nearest(PyObject *self, PyObject *args) {
    PyObject *buckets, *entries, *heads;
    Py_buffer BORROWED(key);
    Search search;
    double radius;
    search.compared = 0, search.effort = PY_SSIZE_T_MAX;
    if (!PyArg_ParseTuple(args, "Oy*dn|n", &buckets, &key, &radius, &search.limit, &search.effort))
        return NULL;
    if (search.limit < 1 || search.limit > MAX_LIMIT)
        return PyErr_Format(PyExc_ValueError, "a search needs a limit of 1 to %d", MAX_LIMIT);
    if ((!key_name && !(key_name = PyUnicode_InternFromString("key_bytes"))) ||
        (!order_name && !(order_name = PyUnicode_InternFromString("order"))))
        return NULL;
    search.key = key.buf, search.width = key.len / 4;
    search.bound = copysign(radius * radius, radius), search.found = 0;
    for (Py_ssize_t i = 0; i < PyList_Size(buckets) && !PyErr_Occurred(); i++) {
        PyObject *bucket = PyList_GetItem(buckets, i);
        if (PyTuple_Size(bucket) != 2 || !PyDict_Check(PyTuple_GetItem(bucket, 0)))
            for (Py_ssize_t j = 0; j < PyTuple_Size(bucket); j++)
                consider(&search, PyTuple_GetItem(bucket, j));
        else if (PyArg_ParseTuple(bucket, "OY", &entries, &heads))
            scan(&search, entries, (float *)PyByteArray_AsString(heads),
                 PyByteArray_Size(heads) / (4 * HEAD * BLOCK));
    }
    PyObject *result = PyErr_Occurred() ? NULL : PyList_New(search.found);
    for (Py_ssize_t i = 0; i < search.found; i++)
        if (result) PyList_SetItem(result, i, search.best[i].entry);
        else Py_DECREF(search.best[i].entry);
    return result;
}

MODULE(_scan, METHOD(nearest))
