"""Finding and correcting bad frames before a solve."""
