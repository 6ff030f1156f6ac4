"""Finding and checking the geometry on a small copy of the scan."""
