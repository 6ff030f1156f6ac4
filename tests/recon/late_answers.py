"""Makes one node's answers late by holding them where they arrive. No hold depends on timing."""

import numpy as np

from nearhit.team.trip import ANSWER, Trip


class HeldTrip(Trip):
    """A wait gets only those answers of the `slow` node that it can't do without."""

    slow = 1

    def __init__(self, mesh, *arguments):
        super().__init__(mesh, *arguments)
        layers = self._layers.get(self.slow, []) if mesh.rank != self.slow else []
        self.held = dict.fromkeys(layers)  # each layer's message, once it has come

    def take(self, peer, kind, number, message):
        with self._changed:
            if kind == ANSWER and number in self.held:
                self.held[number] = message
                return
        super().take(peer, kind, number, message)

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
            self.take(self.slow, ANSWER, layer, message)
