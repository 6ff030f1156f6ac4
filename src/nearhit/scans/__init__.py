"""Reading scans, preparing their frames and writing volumes."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from nearhit.scans.scan import Scan
    from nearhit.scans.source import ScanSource


def open_scan(source: ScanSource) -> Scan:
    """Open a Data Exchange file, an NXtomo file or TIFF frames. Use it as a context manager."""
    from nearhit.scans.opening import open_files

    return open_files(source)
