"""Where `op.wrap` pays on a GPU: one FISTA solve, with an operator of growing cost. Needs CuPy.

python -m benchmarks.reuse.gpu_wrap
"""

import sys
import time

import cupy

import nearhit

N, CHUNKS, ITERATIONS = 512, 16, 160


def solve(transform, data_term, end_iteration=lambda: None):
    cupy.cuda.Device().synchronize()
    started = time.perf_counter()
    x = ahead = cupy.zeros_like(data_term)
    for i in range(ITERATIONS):
        product = cupy.stack([transform(ahead[p], location=p) for p in range(CHUNKS)])
        new = cupy.maximum(ahead - product + data_term, 0)
        x, ahead = new, new + i / (i + 3) * (new - x)
        end_iteration()
    cupy.cuda.Device().synchronize()
    return x, time.perf_counter() - started


def main() -> None:
    frequencies = cupy.fft.fftfreq(2 * N).astype(cupy.float32) * N
    response = 1 / (1 + cupy.hypot(frequencies[:, None], frequencies[: N + 1]))
    blocks = cupy.random.default_rng(0).random((CHUNKS, 16, 16), cupy.float32)
    truth = blocks.repeat(N // 16, 1).repeat(N // 16, 2)
    worst = 0.0
    for passes in (1, 4, 16, 64):

        def blur(x, location, passes=passes):
            for _ in range(passes):
                y = cupy.fft.irfft2(cupy.fft.rfft2(x, (2 * N, 2 * N)) * response)
            return y[:N, :N]

        data_term = cupy.stack([blur(image, 0) for image in truth])
        solve(lambda x, location: x / 2, data_term)  # compiles CuPy's kernels
        exact, exact_seconds = solve(blur, data_term)
        with nearhit.connect(
            None, job="gpu", geometry={}, tolerance=0.1, iterations=ITERATIONS
        ) as cache:
            wrapped = cache.operator("blur", linear=True).wrap(blur)
            x, seconds = solve(wrapped, data_term, cache.next_iteration)
            stats = cache.stats()
        calls = CHUNKS * ITERATIONS
        drift = float(cupy.linalg.norm(x - exact) / cupy.linalg.norm(exact))
        worst = max(worst, drift)
        print(
            f"{1e3 * exact_seconds / calls:6.2f} ms a call: {exact_seconds:6.2f} s exact, "
            f"{seconds:6.2f} s cached, hits {stats['hits_local'] / calls:.0%}, "
            f"bypassed {stats['bypassed'] / calls:.0%}, drift {drift:.2%}"
        )
    sys.exit(worst > 0.01)


if __name__ == "__main__":
    main()
