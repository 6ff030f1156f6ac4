/* Arithmetic on a few keys. A call that follows a large transform runs with cold processor caches,
 * where each of NumPy's functions takes longer than any of these. */
#include "native.h"

enum { LONGEST = 1024, MOST = 17 }; /* numbers in a key; a key and the deepest blend's entries */

static PyObject *refuse(void) {
    if (!PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, "the keys are unlike, or too many");
    return NULL;
}

static PyObject *list_of(const double *numbers, Py_ssize_t count) {
    PyObject *list = PyList_New(count);
    for (Py_ssize_t i = 0; list && i < count; i++) {
        PyObject *number = PyFloat_FromDouble(numbers[i]);
        if (!number || PyList_SetItem(list, i, number)) Py_CLEAR(list);
    }
    return list;
}

/* Appends a row to a list. After a failure it has let go of the list, and returns NULL. */
static PyObject *with_row(PyObject *rows, const double *numbers, Py_ssize_t count) {
    PyObject *row = rows ? list_of(numbers, count) : NULL;
    if (!row || PyList_Append(rows, row)) Py_CLEAR(rows);
    Py_XDECREF(row);
    return rows;
}

static int read_list(PyObject *list, double *numbers, Py_ssize_t count) {
    if (!list || PyList_Size(list) != count) return 0;
    for (Py_ssize_t i = 0; i < count; i++) numbers[i] = PyFloat_AsDouble(PyList_GetItem(list, i));
    return !PyErr_Occurred();
}

typedef struct {
    Py_buffer views[MOST];
    Py_ssize_t count, length;
} Keys;

static void release_keys(Keys *keys) {
    while (keys->count) PyBuffer_Release(&keys->views[--keys->count]);
}

static int borrow_keys(Keys *keys, PyObject *list) {
    Py_ssize_t count = PyList_Size(list);
    for (keys->count = 0; keys->count < Py_MIN(count, MOST);) {
        Py_buffer *view = &keys->views[keys->count];
        if (PyObject_GetBuffer(PyList_GetItem(list, keys->count), view, PyBUF_SIMPLE)) return 0;
        keys->count++, keys->length = view->len / sizeof(float);
        if (view->len != keys->views->len || view->itemsize > 4) return 0;
    }
    return 0 < count && count <= MOST;
}

#define DOT(name, type)                                                                \
    ALSO_FOR("fma") static double name(const type *a, const type *b, Py_ssize_t n) {   \
        double sum = 0;                                                                \
        _Pragma("omp simd reduction(+ : sum)") for (Py_ssize_t i = 0; i < n; i++)      \
            sum += (double)a[i] * b[i];                                                \
        return sum;                                                                    \
    }
DOT(dot_singles, float)
DOT(dot_doubles, double)

static PyObject *gram(PyObject *self, PyObject *args) {
    PyObject *list;
    if (!PyArg_ParseTuple(args, "O", &list)) return NULL;
    Keys keys __attribute__((cleanup(release_keys)));
    if (!borrow_keys(&keys, list)) return refuse();
    double products[MOST][MOST];
    PyObject *rows = PyList_New(0);
    for (Py_ssize_t i = 0; i < keys.count; i++) {
        for (Py_ssize_t j = i; j < keys.count; j++)
            products[i][j] = products[j][i] =
                dot_singles(keys.views[i].buf, keys.views[j].buf, keys.length);
        rows = with_row(rows, products[i], keys.count);
    }
    return rows;
}

static PyObject *squares_of_sums(PyObject *self, PyObject *args) {
    PyObject *list, *rows;
    if (!PyArg_ParseTuple(args, "OO", &list, &rows)) return NULL;
    Keys keys __attribute__((cleanup(release_keys)));
    if (!borrow_keys(&keys, list)) return refuse();
    double squares[MOST] = {0}, weights[MOST], sum[LONGEST];
    Py_ssize_t count = PyList_Size(rows);
    if (count < 0 || count > MOST) return refuse();
    for (Py_ssize_t row = 0; row < count; row++) {
        if (!read_list(PyList_GetItem(rows, row), weights, keys.count)) return refuse();
        for (Py_ssize_t start = 0; start < keys.length; start += LONGEST) {
            Py_ssize_t n = Py_MIN(keys.length - start, LONGEST);
            memset(sum, 0, n * sizeof *sum);
            for (Py_ssize_t i = 0; i < keys.count; i++) {
                const float *key = (float *)keys.views[i].buf + start;
                if (weights[i] == 0) continue; /* such a key may be unknown, and hold NaN */
                for (Py_ssize_t k = 0; k < n; k++) sum[k] += weights[i] * key[k];
            }
            squares[row] += dot_doubles(sum, sum, n);
        }
    }
    return list_of(squares, count);
}

/* The system is positive definite, so elimination needs no pivots. */
static PyObject *least_squares(PyObject *self, PyObject *args) {
    PyObject *table, *flags;
    double products[MOST][MOST], system[MOST][MOST], used[MOST], weights[MOST] = {0}, ridge;
    if (!PyArg_ParseTuple(args, "OOd", &table, &flags, &ridge)) return NULL;
    Py_ssize_t n = PyList_Size(table);
    if (n < 1 || n > MOST || !read_list(flags, used + 1, n - 1)) return refuse();
    used[0] = 1; /* column 0 is the right-hand side */
    for (Py_ssize_t i = 1; i < n; i++) {
        if (!read_list(PyList_GetItem(table, i), products[i], n)) return refuse();
        for (Py_ssize_t j = 0; j < n; j++) system[i][j] = used[i] && used[j] ? products[i][j] : 0;
        system[i][i] += ridge;
    }
    for (Py_ssize_t i = 1; i < n; i++)
        for (Py_ssize_t below = i + 1; below < n; below++) {
            double factor = system[below][i] / system[i][i];
            for (Py_ssize_t j = 0; j < n; j++) system[below][j] -= factor * system[i][j];
        }
    for (Py_ssize_t i = n - 1; i > 0; i--) {
        for (Py_ssize_t j = i + 1; j < n; j++) system[i][0] -= system[i][j] * weights[j];
        weights[i] = system[i][0] / system[i][i];
    }
    double explained = 0;
    for (Py_ssize_t i = 1; i < n; i++) {
        double fitted = dot_doubles(products[i] + 1, weights + 1, n - 1);
        explained += weights[i] * (2 * products[i][0] - fitted);
    }
    return Py_BuildValue("Nd", list_of(weights + 1, n - 1), explained);
}

/* A state is a step, a heading and a momentum, `apart` numbers from one another. */
ALSO_FOR("fma") static void follow_one(const float *key, const float *last, const float *before,
                                       float *after, Py_ssize_t n, Py_ssize_t apart, float calls,
                                       float memory, double *squares) {
    float turn[LONGEST], gap[LONGEST], *heading = after + apart, *momentum = heading + apart;
    for (Py_ssize_t k = 0; k < n; k++) after[k] = (key[k] - last[k]) / calls;
    double step = dot_singles(after, after, n);
    float length = sqrt(step) + 1e-30;
#pragma omp simd
    for (Py_ssize_t k = 0; k < n; k++) {
        float direction = after[k] / length;
        heading[k] = direction + memory * (before[apart + k] - direction);
        momentum[k] = (before[2 * apart + k] + after[k]) / 2;
        turn[k] = after[k] - before[k], gap[k] = after[k] - momentum[k];
    }
    squares[0] = step, squares[1] = step * dot_singles(heading, heading, n);
    squares[2] = dot_singles(turn, turn, n), squares[3] = dot_singles(momentum, momentum, n);
    squares[4] = dot_singles(gap, gap, n);
}

static PyObject *follow(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(keys), BORROWED(last), BORROWED(before), BORROWED(after);
    Py_ssize_t n;
    float calls, memory;
    if (!PyArg_ParseTuple(args, "y*y*y*w*nff", &keys, &last, &before, &after, &n, &calls, &memory))
        return NULL;
    Py_ssize_t size = keys.len / sizeof(float);
    if (n < 1 || n > LONGEST || size % n || keys.itemsize != 4 || last.len != keys.len ||
        before.len != 3 * keys.len || after.len != before.len)
        return refuse();
    PyObject *rows = PyList_New(0);
    for (Py_ssize_t at = 0; at < size; at += n) {
        double squares[5];
        follow_one((float *)keys.buf + at, (float *)last.buf + at, (float *)before.buf + at,
                   (float *)after.buf + at, n, size, calls, memory, squares);
        rows = with_row(rows, squares, 5);
    }
    return rows;
}

static PyObject *moments(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(values);
    if (!PyArg_ParseTuple(args, "y*", &values)) return NULL;
    if (values.itemsize != 4) return refuse();
    const float *numbers = values.buf;
    double squares = 0, fourths = 0;
#pragma omp simd reduction(+ : squares, fourths)
    for (Py_ssize_t i = 0; i < values.len / 4; i++) {
        double square = (double)numbers[i] * numbers[i];
        squares += square, fourths += square * square;
    }
    return Py_BuildValue("dd", squares, fourths);
}

MODULE(_vectors, METHOD(gram), METHOD(squares_of_sums), METHOD(least_squares), METHOD(follow),
       METHOD(moments))
