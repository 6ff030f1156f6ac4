"""Tiles, offloading, replication and commit. It knows no laminography."""
