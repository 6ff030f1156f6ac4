from contextlib import ExitStack

import pytest

from tests.recon.recovery.nodes import Nodes


@pytest.fixture
def nodes(tmp_path, gate):
    with ExitStack() as stack:
        yield Nodes(tmp_path, stack)
