"""Has the leader drop a node once `run` has written the order, in place of finding it slow."""

import json
import os
from pathlib import Path

from nearhit.recon.worker.saving import Saving

_decide, _regroup = Saving.decide, Saving.regroup


def decide(self, *arguments):
    if (order := Path(os.environ["DROP_ORDER"])).exists():
        _regroup(self, *json.loads(order.read_text()))
        order.unlink()
    return _decide(self, *arguments)


Saving.decide, Saving.regroup = decide, lambda *_: None
