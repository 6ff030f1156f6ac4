/* What the native modules of all packages share: CPU dispatch, and ports.
 *
 * A port lets one module's loop hand values to another's while they are in the nearest cache. The
 * cache makes ports that round, add up and verify (`cache/local/codes.py`). A transform reads its
 * input from one, or writes its output to one, in pieces of PIECE values.
 */
#pragma once
#include <Python.h>

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__) && __GNUC__ >= 12
#define FOR_EACH_CPU __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#elif defined(__x86_64__) && defined(__GLIBC__) && (!defined(__clang__) || __clang_major__ >= 14)
#define FOR_EACH_CPU __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define FOR_EACH_CPU
#endif

#define PORT_NAME "nearhit.port"
enum { PIECE = 128, MOST_SPANS = 4 };
enum { MOST_CHUNKS = 14 };     /* of 128 bytes, in the spans of a piece */
enum { MOMENTUM = 2 * PIECE }; /* from a piece's values to their momentum */

typedef struct {
    int64_t place;
    int32_t row, piece; /* so that it is passed in registers */
} Where;

/* Some bytes in one row of an array, and the distance to the same in the next. */
typedef struct {
    const char *first;
    Py_ssize_t bytes, row;
} Span;

typedef struct Port {
    /* Takes, gives or changes one piece. Returns 0, and leaves `values`, if it has none to give. */
    int (*pass)(const struct Port *, Where, float *values);
    /* Gives the memory that `pass` will touch for so many pieces in a row, and the number of spans.
     * There are none only if the port lacks the place. */
    int (*touches)(const struct Port *, Where, int pieces, Span spans[MOST_SPANS]);
    Py_ssize_t places, rows, pieces;
    int takes_momentum; /* whether `pass` also reads a piece at `values + MOMENTUM` */
} Port;

/* The port in a capsule, or NULL for any other object. */
static inline const Port *port_of(PyObject *object) {
    return PyCapsule_IsValid(object, PORT_NAME) ? PyCapsule_GetPointer(object, PORT_NAME) : NULL;
}
