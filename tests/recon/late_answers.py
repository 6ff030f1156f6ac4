"""Makes one node's answers late by holding them where they arrive. No hold depends on timing."""

import numpy as np

from nearhit.team.routes import Arrivals
from nearhit.team.trip import Trip


class HeldTrip(Trip):
    """A wait gets only those answers of the `slow` node that it can't do without."""

    slow = 1

    def __init__(self, mesh, pool, lateness, owners, *arguments):
        super().__init__(mesh, pool, lateness, owners, *arguments)
        layers = np.flatnonzero(owners == self.slow).tolist() if mesh.rank != self.slow else []
        self.held = dict.fromkeys(layers)  # each layer's message, once it has come

    def _keep(self, arrivals):
        with self._changed:
            self.held |= {layer: piece for layer, piece in arrivals.answers if layer in self.held}
            free = [(layer, piece) for layer, piece in arrivals.answers if layer not in self.held]
        super()._keep(Arrivals(arrivals.rows, free))

    def wait(self, enough=np.all):
        here = np.ones_like(self.arrived)
        for layer in list(self.held):
            here[layer] = False
            if not enough(here):
                here[layer] = True
                self._let_through(layer)
        super().wait(enough)

    def deliver(self, layer):
        self._let_through(layer)
        super().wait(lambda here: here[layer])

    def _let_through(self, layer):
        with self._changed:
            message = self.held.pop(layer)
        if message is not None:
            self._keep(Arrivals(answers=[(layer, message)]))
