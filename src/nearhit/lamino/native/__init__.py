"""The operators' inner loops, in C, with a build for each width of vector."""
