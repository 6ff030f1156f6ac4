"""FISTA with TV, its step size, and what a solve needs to know of its scan."""
