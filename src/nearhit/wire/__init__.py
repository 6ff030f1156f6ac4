"""Frames, authentication and connections."""
