/* First touches of private memory, by ordinary page faults.
 *
 * MADV_POPULATE_WRITE holds the lock on the process's whole map, so that every other thread's mmap
 * waits for the host to supply a page. From Linux 6.4 on, a fault locks only its own mapping.
 */
#include "lamino/native/native.h"

enum { PAGE = 4096 };

/* No value changes, whoever writes there meanwhile. */
static PyObject *py_touch(PyObject *self, PyObject *args) {
    Py_buffer memory;
    if (!PyArg_ParseTuple(args, "w*", &memory)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    volatile uint8_t *bytes = memory.buf;
    for (idx at = 0; at < memory.len; at += PAGE - (uintptr_t)(bytes + at) % PAGE) {
        uint8_t zero = 0; /* a compiler may turn the addition of a zero into a load */
        __atomic_compare_exchange_n(bytes + at, &zero, 0, 0, __ATOMIC_RELAXED, __ATOMIC_RELAXED);
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&memory);
    return Py_NewRef(Py_None);
}

MODULE(_touch, METHOD(touch))
