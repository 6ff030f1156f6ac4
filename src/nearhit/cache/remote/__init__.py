"""Finding, fetching and publishing entries across nodes."""
