"""One node's part of the solve, from frames to the written volume."""
