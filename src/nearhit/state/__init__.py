"""Saved and offloaded solver state: tiles on two disks, commits and recovery."""
