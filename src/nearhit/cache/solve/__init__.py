"""Reuse within a solve: the gated lookup and put, which `wrap` and `lookup` both call."""
