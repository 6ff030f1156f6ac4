"""Trial slices for the rotation axis, the tilt and the roll."""
