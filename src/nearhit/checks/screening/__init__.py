"""Finding and mending bad frames before a solve."""
