"""Loads `designs` into workers only, since other processes must stay small."""

import sys

if "worker" in " ".join(sys.orig_argv):
    import designs  # noqa: F401
