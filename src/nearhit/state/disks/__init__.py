"""The service that keeps packs on a node's disk, and the calls to it."""
