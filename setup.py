"""Builds each `_name.c` under `src/` as the extension module of the same name."""

from pathlib import Path

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            ".".join(source.relative_to("src").with_suffix("").parts),
            [str(source)],
            depends=[str(header) for header in source.parent.glob("*.h")],
            define_macros=[("Py_LIMITED_API", "0x030B0000")],
            extra_compile_args=[
                "-O3",
                "-g0",
                "-fno-math-errno",
                "-fno-trapping-math",
                "-fopenmp-simd",
            ],
            py_limited_api=True,
        )
        for source in sorted(Path("src").rglob("_*.c"))
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
