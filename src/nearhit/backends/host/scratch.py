"""The bytes that a solve on the host takes beside its declared arrays.

Its threads and stacks allocate these as they go. `tests/recon/room/test_memory.py` holds the
figures against the peaks of real jobs.
"""

import math

from nearhit.backends.host.arrays import SolveArrays
from nearhit.cache.keys.key import FOLDS, WIDTH
from nearhit.cache.local.codes import code_bytes
from nearhit.engine.budget import BAND_BUFFERS, PLANE_SLOTS, Exchanges
from nearhit.engine.form import Form
from nearhit.lamino.operators.planes import Planes, piece_width
from nearhit.state.arrays import most_bytes
from nearhit.team.groups import MOST_UNGROUPED
from nearhit.team.socket_exchange import LEAST_LANES

_ROW_THREAD_BYTES = 6 << 20
"""A block of a save on its way to or from the disk, and the scratch of TV and the z transform."""
_HALO_BYTES = 64
"""For each voxel of a row: TV's fronts, the halos, and the copies that these differ from."""
_CONVOLVING_PLANES = 2.2
_GRIDDING_PLANES = 4.4
_CACHED_SLACK_BYTES = 8 << 20
"""A large cached solve was measured just over the other figures."""
_KEYS = 5
"""For each plane of a solve: its ledger's two, its input's and two differences of that in time.
Planning takes as many."""
_USUAL_BITS = {Form.LEDGERS: 10, Form.STEPS: 12, Form.CARRIED_STEPS: 10}
"""Of the forms that round their planes."""
_FIRST_BITS = 16


class SolveScratch:
    """On the node with the most rows. No `solves` is a filtered backprojection."""

    def __init__(
        self, declared: SolveArrays, operator: Planes, nodes: int, solves: int, form: Form
    ) -> None:
        g, cached = declared.geometry, form in _USUAL_BITS
        rows, plane, planes = math.ceil(g.n / nodes), 8 * g.n**2, g.convolved_planes
        spectrum = most_bytes([declared.spectra], 1) // g.planes
        lanes = LEAST_LANES * (1 + (nodes > MOST_UNGROUPED))  # a node relays as much as it owns
        first, usual = (
            code_bytes(piece_width(g.n), bits) if cached else 8 * g.n
            for bits in (_FIRST_BITS, _USUAL_BITS.get(form, 0))
        )
        self.frame = 4 * max(g.height, g.padded_height) * max(g.width, g.padded_width)
        self.layer = max(plane, spectrum, self.frame)
        """The largest thing that one thread of an exchange works on."""
        self.setup_lanes = (lanes + 1) * self.layer
        """A thread's share of the exchange in the set-up."""
        self.gridding = int(_GRIDDING_PLANES * plane) + spectrum
        """A thread's, to project or backproject a plane."""
        self.row_thread = _ROW_THREAD_BYTES
        work = int(_CONVOLVING_PLANES * plane) if operator.convolves else self.gridding + 2 * plane
        self.plane_thread = work + lanes * g.n * first
        """A thread's for a plane of an iteration, with its share of the exchange."""
        tables = most_bytes([declared.kernels(operator), *declared.kept(form).owed], planes)
        paged, whole = (BAND_BUFFERS + 1) * g.n * usual, (lanes + BAND_BUFFERS + 2) * self.layer
        self.paged_plane = PLANE_SLOTS * tables + paged
        """What it needs on top of that while planes are on disk."""
        self.exchanging = Exchanges(whole, lanes * g.n * first + paged, whole)
        """The part of a thread's memory that is for the exchange, while planes are on disk."""
        self.first_misses = bool(solves) * planes * rows * first
        """The planes of the first iterations, which all miss."""
        self.usual_misses = solves * planes * rows * usual
        self.keys = (
            (form is Form.LEDGERS) * (solves + 1) * (_KEYS * 2 * planes + g.nz) * 4 * FOLDS * WIDTH
        )
        """The cache's keys of every plane."""
        self.fixed = (nodes > 1) * _HALO_BYTES * g.nz * g.n
        self.fixed += cached * min(_CACHED_SLACK_BYTES, rows * g.nz * g.n // 2)
