"""Flats and darks for scans with fixed patterns."""

REFERENCES = ("data_white", "data_dark")
