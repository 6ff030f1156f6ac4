/* Folding lines into keys from inside another module's loop, while it has them in the CPU's cache.
 *
 * That loop gets a capsule. It points at a function, which is to be called with the same pointer.
 */
#include "fold.h"

#define NAME "nearhit.line_reader"

typedef struct Folder {
    void (*read)(const struct Folder *, Py_ssize_t y, Py_ssize_t m, const float *, Py_ssize_t n);
    Sketch sketch;
    unsigned long long first_row;
    Py_buffer signs, keys;
} Folder;

static void fold_line(const Folder *f, Py_ssize_t y, Py_ssize_t m, const float *line, Py_ssize_t n) {
    Py_ssize_t size = f->sketch.folds * WIDTH, segments = (n + WIDTH - 1) / WIDTH;
    if ((m + 1) * size * (Py_ssize_t)sizeof(float) <= f->keys.len)
        fold_lines(&f->sketch, (const char *)line, 1, 0, n, sizeof(float),
                   (f->first_row + y) * segments, (float *)f->keys.buf + m * size, NULL);
}

static void release(PyObject *capsule) {
    Folder *f = PyCapsule_GetPointer(capsule, NAME);
    PyBuffer_Release(&f->signs), PyBuffer_Release(&f->keys), PyMem_Free(f);
}

static PyObject *folder(PyObject *self, PyObject *args) {
    Folder *f = PyMem_Calloc(1, sizeof(Folder));
    PyObject *capsule = f ? PyCapsule_New(f, NAME, release) : PyErr_NoMemory();
    unsigned long long seed;
    int folds;
    if (capsule &&
        PyArg_ParseTuple(args, "Ky*Kiw*", &f->first_row, &f->signs, &seed, &folds, &f->keys)) {
        f->read = fold_line, f->sketch = (Sketch){f->signs.buf, seed, folds};
        if (f->signs.len == SIGN_BYTES && folds > 0 && folds <= MAX_FOLDS) return capsule;
        PyErr_SetString(PyExc_ValueError, "folder was given a sketch that it can't use");
    }
    Py_XDECREF(capsule);
    return NULL;
}

static PyMethodDef methods[] = {{"folder", folder, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_lines", NULL, -1, methods};

PyMODINIT_FUNC PyInit__lines(void) { return PyModule_Create(&module); }
