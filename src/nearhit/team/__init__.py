"""How the nodes that share a solve exchange planes and sums."""
