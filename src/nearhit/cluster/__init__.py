"""Agents, the registry, membership and launching."""
