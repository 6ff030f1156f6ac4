/* What the native modules of the cache share. */
#pragma once
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__) && (!defined(__clang__) || __clang_major__ >= 14)
#define ALSO_FOR(feature) __attribute__((target_clones(feature, "default")))
#else
#define ALSO_FOR(feature)
#endif
#define INLINE static inline __attribute__((always_inline))
#define NOT_INLINED static __attribute__((noinline))
#define UNROLLED _Pragma("GCC unroll 16")

/* Names a `Py_buffer` that is given back when its block ends. */
#define BORROWED(name) name __attribute__((cleanup(PyBuffer_Release))) = {0}

#define METHOD(name) {#name, name, METH_VARARGS, NULL}
#define MODULE(name, ...)                                                          \
    static PyMethodDef methods[] = {__VA_ARGS__, {NULL}};                          \
    static PyModuleDef module = {PyModuleDef_HEAD_INIT, #name, NULL, -1, methods}; \
    PyMODINIT_FUNC PyInit_##name(void) { return PyModule_Create(&module); }

enum { BRIEF = 64 << 10 }; /* bytes that take less time than it may to get the GIL back */
enum { VECTOR = 8 };
typedef float Vector __attribute__((vector_size(4 * VECTOR), aligned(4), may_alias));

INLINE uint64_t mix(uint64_t z) {
    z = (z ^ (z >> 30)) * 0xBF58476D1CE4E5B9u;
    z = (z ^ (z >> 27)) * 0x94D049BB133111EBu;
    return z ^ (z >> 31);
}
