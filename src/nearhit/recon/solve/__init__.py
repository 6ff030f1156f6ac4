"""One node's part of the solve, from the data term to the written volume."""
