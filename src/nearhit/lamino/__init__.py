"""Laminography mathematics: arrays in, arrays out."""
