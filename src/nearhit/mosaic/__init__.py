"""Joining the volumes of overlapping scans of one flat sample."""
