"""The cache's inner loops, in C."""
