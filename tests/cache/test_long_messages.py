"""An MPI exchange sends what is longer than one message in parts."""

import subprocess
import sys

RANK = """
import numpy as np
from mpi4py import MPI
from nearhit.cache import mpi
mpi._LONGEST = 1000
source = np.random.default_rng(0).random((2, 9, 70))
target = np.zeros_like(source)
group = mpi.MpiGroup(MPI.COMM_SELF)
group.exchange([0, 1], source, lambda _, whole, out: np.negative(whole, out), target)
assert (target == -source).all()
"""


def test_the_parts_of_a_long_message_arrive_in_order():
    subprocess.run([sys.executable, "-c", RANK], check=True, timeout=60)
