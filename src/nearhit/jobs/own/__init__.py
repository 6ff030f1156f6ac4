"""Saves and offloading for a solver that its user launches, as a job that no worker runs."""
