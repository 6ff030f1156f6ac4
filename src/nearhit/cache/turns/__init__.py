"""Reuse by turns: which locations of a FISTA solve rest, and how their errors are repaid."""
