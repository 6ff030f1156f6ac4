"""A split operator uses only what mpi4py 3.1 has."""

import subprocess
import sys
from unittest.mock import Mock

import pytest

import nearhit


def test_closing_frees_the_communicators_copy():
    communicator = Mock(spec=["Allreduce", "Dup", "Free", "Get_rank", "Get_size"])
    communicator.Dup.return_value = communicator
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        cache.split_operator("normal", communicator)
    communicator.Free.assert_called_once_with()


def test_closing_after_mpi_has_ended_aborts_nothing():
    pytest.importorskip("mpi4py")
    program = """
import nearhit
from mpi4py import MPI
with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
    cache.split_operator("normal", MPI.COMM_WORLD)
    MPI.Finalize()
"""
    subprocess.run([sys.executable, "-c", program], check=True)
