"""What is done to each frame before the solve, as stages that work on plain arrays."""
