/* Moving many pieces of one buffer in one call, without the interpreter's lock.
 * `transfers.py` describes them. */
#include "../../cache/native/native.h"
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MOST_AT_ONCE = 128 };

typedef struct {
    int64_t offset, at, size, number;
} Piece;

/* Linux's `iocb` and `io_event`, whose header not every system has. */
typedef struct {
    uint64_t data, flags;
    uint16_t write, priority;
    uint32_t file;
    uint64_t address, size, offset, unused[2];
} Request;
typedef struct {
    int64_t data, request, result, unused;
} Event;

/* Their number, or -1 with an error set unless they lie in the buffer. */
static Py_ssize_t count_of(const Py_buffer *pieces, const Py_buffer *buffer) {
    const Py_ssize_t count = pieces->len / sizeof(Piece);
    int usable = pieces->len % sizeof(Piece) == 0;
    for (const Piece *p = pieces->buf, *end = p + count; p < end; p++) {
        usable &= p->at >= 0 && p->size >= 0 && p->size <= buffer->len - p->at;
    }
    if (!usable) PyErr_SetString(PyExc_ValueError, "the pieces do not match their buffers");
    return usable ? count : -1;
}

static PyObject *open_queue(PyObject *self, PyObject *args) {
    unsigned long queue = 0;
    return PyLong_FromUnsignedLong(syscall(SYS_io_setup, MOST_AT_ONCE, &queue) < 0 ? 0 : queue);
}

static PyObject *close_queue(PyObject *self, PyObject *args) {
    unsigned long queue;
    if (!PyArg_ParseTuple(args, "k", &queue)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    syscall(SYS_io_destroy, queue);
    Py_END_ALLOW_THREADS
    return Py_NewRef(Py_None);
}

/* Adds to the bytes `moved`, and returns an error's number or 0. Whatever was started has ended. */
static int run(unsigned long queue, Request *requests, long count, long long *moved) {
    Request *pointers[MOST_AT_ONCE];
    Event events[MOST_AT_ONCE];
    long started = 0, ended = 0;
    int error = 0;
    for (long i = 0; i < count; i++) pointers[i] = requests + i;
    while (started < count && !error) {
        const long taken = syscall(SYS_io_submit, queue, count - started, pointers + started);
        if (taken < 0) error = errno;
        else started += taken;
    }
    while (ended < started) {
        const long left = started - ended, got = syscall(SYS_io_getevents, queue, left, left, events + ended, NULL);
        if (got < 0 && errno != EINTR) return errno;
        ended += Py_MAX(got, 0);
    }
    for (long i = 0; i < ended; i++)
        if (events[i].result < 0) error = -events[i].result;
        else *moved += events[i].result;
    return error;
}

static PyObject *move(PyObject *self, PyObject *args) {
    Py_buffer BORROWED(buffer), BORROWED(pieces);
    unsigned long queue;
    long long moved = 0;
    int file, write, error = 0;
    if (!PyArg_ParseTuple(args, "kiw*y*p", &queue, &file, &buffer, &pieces, &write)) return NULL;
    const Py_ssize_t count = count_of(&pieces, &buffer);
    if (count < 0) return NULL;
    Py_BEGIN_ALLOW_THREADS
    for (const Piece *p = pieces.buf, *end = p + count; p < end && !error;) {
        Request requests[MOST_AT_ONCE];
        long made = 0;
        while (p < end && made < MOST_AT_ONCE) { /* pieces that follow one another are joined */
            Piece joined = *p++;
            while (p < end && p->offset == joined.offset + joined.size && p->at == joined.at + joined.size)
                joined.size += p++->size;
            requests[made++] = (Request){.write = write, .file = file, .address = (uintptr_t)buffer.buf + joined.at,
                                         .size = joined.size, .offset = joined.offset};
        }
        error = run(queue, requests, made, &moved);
    }
    Py_END_ALLOW_THREADS
    return (errno = error) ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLongLong(moved);
}

MODULE(_pieces, METHOD(open_queue), METHOD(close_queue), METHOD(move))
