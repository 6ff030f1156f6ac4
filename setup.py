"""Builds each `_name.c` under `src/` as the extension module of the same name."""

import platform
from pathlib import Path

from setuptools import Extension, setup

# These modules are imported only on processors that have the instructions.
X86_FLAGS = {
    "_lanes8": ["-mavx2", "-mfma", "-mf16c"],
    "_lanes16": ["-mavx512f", "-mavx512bw", "-mavx512dq", "-mavx512vl", "-mfma"],
    "_codes8": ["-mavx2", "-mfma", "-mbmi2"],
}
X86_FLAGS["_codes16"] = [*X86_FLAGS["_lanes16"], "-mavx512vbmi2", "-mbmi2"]

setup(
    ext_modules=[
        Extension(
            ".".join(source.relative_to("src").with_suffix("").parts),
            [str(source)],
            depends=[str(header) for header in Path("src").rglob("*.h")],
            define_macros=[("Py_LIMITED_API", "0x030B0000")],
            extra_compile_args=[
                "-O3",
                "-g0",
                "-fno-math-errno",
                "-fno-trapping-math",
                "-fopenmp-simd",
                "-ffp-contract=fast",
                *(X86_FLAGS.get(source.stem, []) if platform.machine() == "x86_64" else []),
            ],
            py_limited_api=True,
        )
        for source in sorted(Path("src").rglob("_*.c"))
    ],
    options={"build_ext": {"parallel": 4}, "bdist_wheel": {"py_limited_api": "cp311"}},
)
