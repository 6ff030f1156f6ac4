"""The process that serves one job on one node: its elections, its epochs and its saves."""
