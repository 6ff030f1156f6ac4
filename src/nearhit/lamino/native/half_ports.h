/* Ports for a plane in half floats, whose pieces lie at the start of its rows of floats. */
#include "halves.h"

typedef struct {
    Port port;
    Arrays arrays;
    Py_buffer *rows;
    float factor; /* on what is written */
} HalfPort;

INLINE half *piece_at(const Port *port, Where here) {
    return (half *)at(((const HalfPort *)port)->rows, here.row, 0) + here.piece * PIECE;
}

static int read_halves(const Port *port, Where here, float *values) {
    const half *piece = piece_at(port, here);
    UNROLLED for (idx i = 0; i < PIECE; i += LANES) store(values + i, load_halves(piece, i, PIECE));
    return 1;
}

INLINE int put_halves(const Port *port, Where here, const float *values, const int streaming) {
    half *piece = piece_at(port, here);
    const float factor = ((const HalfPort *)port)->factor;
    UNROLLED for (idx i = 0; i < PIECE; i += LANES)
        if (streaming) stream_halves(piece + i, factor * load(values + i));
        else store_halves(piece, i, PIECE, factor * load(values + i));
    return 1;
}

static int write_halves(const Port *port, Where here, float *values) { return put_halves(port, here, values, 0); }
static int stream_piece(const Port *port, Where here, float *values) { return put_halves(port, here, values, 1); }

/* What is streamed past the caches need not be read first. */
static int touches_halves(const Port *port, Where here, int pieces, Span spans[MOST_SPANS]) {
    const idx bytes = (port->pass != stream_piece) * pieces * PIECE * sizeof(half);
    spans[0] = (Span){(char *)piece_at(port, here), bytes, ((const HalfPort *)port)->rows->strides[0]};
    return 1;
}

static void release_half_port(PyObject *capsule) {
    HalfPort *h = PyCapsule_GetPointer(capsule, PORT_NAME);
    Py_XDECREF(finish(&h->arrays));
    PyMem_Free(h);
}

/* Reads a plane [y, 2, x], or writes it if there is a factor. */
static PyObject *py_half_port(PyObject *self, PyObject *args) {
    PyObject *plane;
    float factor = 0;
    if (!PyArg_ParseTuple(args, "O|f", &plane, &factor)) return NULL;
    HalfPort *h = PyMem_Calloc(1, sizeof(HalfPort));
    PyObject *capsule = h ? PyCapsule_New(h, PORT_NAME, release_half_port) : PyErr_NoMemory();
    if (!capsule) return NULL;
    const Py_buffer *rows = h->rows = TAKE(&h->arrays, plane, WRITE, "f", 2, ANY, 2, ANY);
    const idx n = rows->shape[2], pieces = (2 * n + PIECE - 1) / PIECE;
    require(&h->arrays, 4 * n >= PIECE, "plane");
    if (h->arrays.failed) return Py_DECREF(capsule), NULL;
    const int streams = n >= LARGE && is_aligned(rows, 1);
    h->port = (Port){PyTuple_Size(args) < 2 ? read_halves : streams ? stream_piece : write_halves, touches_halves, 1, rows->shape[0], pieces};
    h->factor = factor;
    return capsule;
}
