"""Finding and checking the range of slices that holds the sample."""
