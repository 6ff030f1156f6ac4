"""Where an offloaded job keeps its cache entries: on its disk, and on cache-only nodes."""
