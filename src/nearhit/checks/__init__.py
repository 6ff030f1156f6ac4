"""Checks of a scan: screening of its frames, and examination of its geometry."""
