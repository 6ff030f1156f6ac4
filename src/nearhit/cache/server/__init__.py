"""The cache process: a shard of the index, and this node's payloads for others."""
