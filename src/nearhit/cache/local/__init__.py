"""The entries that this node holds: their memory, keys and eviction."""
