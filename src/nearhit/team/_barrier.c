/* A barrier among processes: a counter in shared memory that only rises, and a futex on it. */
#include <Python.h>
#include <errno.h>
#include <limits.h>
#include <linux/futex.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int reached(uint32_t count, uint32_t goal) { return (int32_t)(count - goal) >= 0; }

static PyObject *meet(PyObject *self, PyObject *args) {
    Py_buffer memory;
    unsigned int arrivals, goal;
    long nanoseconds;
    if (!PyArg_ParseTuple(args, "w*IIl", &memory, &arrivals, &goal, &nanoseconds)) return NULL;
    if (memory.len < 4 || (uintptr_t)memory.buf % 4) {
        PyBuffer_Release(&memory);
        return PyErr_Format(PyExc_ValueError, "the counter needs four aligned bytes");
    }
    uint32_t *counter = memory.buf, count;
    struct timespec patience = {nanoseconds / 1000000000, nanoseconds % 1000000000};
    Py_BEGIN_ALLOW_THREADS
    count = __atomic_add_fetch(counter, arrivals, __ATOMIC_SEQ_CST);
    if (arrivals && count == goal) syscall(SYS_futex, counter, FUTEX_WAKE, INT_MAX, NULL, NULL, 0);
    while (!reached(count, goal)) {
        long slept = syscall(SYS_futex, counter, FUTEX_WAIT, count, &patience, NULL, 0);
        int gave_up = slept && errno != EAGAIN;
        count = __atomic_load_n(counter, __ATOMIC_SEQ_CST);
        if (gave_up) break;
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&memory);
    return PyBool_FromLong(reached(count, goal));
}

static PyObject *draw(PyObject *self, PyObject *args) {
    Py_buffer memory;
    if (!PyArg_ParseTuple(args, "w*", &memory)) return NULL;
    int usable = memory.len >= 4 && (uintptr_t)memory.buf % 4 == 0;
    uint32_t count = usable ? __atomic_fetch_add((uint32_t *)memory.buf, 1, __ATOMIC_SEQ_CST) : 0;
    PyBuffer_Release(&memory);
    if (usable) return PyLong_FromUnsignedLong(count);
    return PyErr_Format(PyExc_ValueError, "the counter needs four aligned bytes");
}

static PyMethodDef methods[] = {
    {"meet", meet, METH_VARARGS, NULL}, {"draw", draw, METH_VARARGS, NULL}, {NULL}};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_barrier", NULL, 0, methods};

PyMODINIT_FUNC PyInit__barrier(void) { return PyModuleDef_Init(&module); }
