"""How the workers of an epoch exchange planes and sums."""
