/* The module that `_lanes*.c` each build for one vector width. Each header uses those above. */
#include "fft.h"
#include "planes.h"
#include "half_ports.h"
#include "gridding.h"
#include "lines.h"
#include "realdft.h"
#include "linedft.h"
#include "ramp.h"
#include "tv.h"

static PyObject *py_lanes(PyObject *self, PyObject *args) { return PyLong_FromLong(LANES); }

/* The widest of the modules that this processor can run. */
static PyObject *py_most_lanes(PyObject *self, PyObject *args) {
#if defined(__x86_64__)
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
        __builtin_cpu_supports("avx512dq"))
        return PyLong_FromLong(16);
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) return PyLong_FromLong(8);
#endif
    return PyLong_FromLong(4);
}

#define VECTOR_MODULE(name)                                                                  \
    MODULE(name, METHOD(lanes), METHOD(most_lanes), METHOD(convolve), METHOD(add_to_kernel), \
           METHOD(to_lines), METHOD(from_lines), METHOD(dft_forward), METHOD(dft_adjoint),   \
           METHOD(tv_sizes), METHOD(tv_trial), METHOD(tv_dual), METHOD(tv_step),             \
           METHOD(line_dft), METHOD(filter_rows), METHOD(half_port), METHOD(tv_seam), \
           METHOD(weigh_lines))
