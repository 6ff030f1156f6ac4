"""The public geometry, operator and solver, on NumPy arrays in the axes of the files."""
