import numpy as np

def of_pieces(buffer: memoryview, pieces: np.ndarray, sums: np.ndarray, /) -> None:
    """`pieces` is int64 `[piece, 3]`, each a `Transfer`. Fills `sums`, which is uint64."""
