"""Simulated scans of seeded phantoms, projected in real space."""

from nearhit.lamino.simulation.scan import Simulation

__all__ = ["Simulation"]
