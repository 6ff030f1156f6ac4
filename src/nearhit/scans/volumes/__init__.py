"""Writing, reading and comparing volumes."""
