import signal
import subprocess
import sys
import time

from nearhit.clock import awake

READER = """
from nearhit.clock import awake
began = awake()
print(flush=True)
input()
print(awake() - began)
"""


def test_it_advances_and_never_outruns_the_ordinary_clock():
    wall, began = time.monotonic(), awake()
    while (passed := awake() - began) < 0.5:
        assert time.monotonic() - wall < 60
        time.sleep(0.01)
    assert passed <= time.monotonic() - wall


def test_a_pause_is_left_out():
    began, pipe = time.monotonic(), subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", READER], stdin=pipe, stdout=pipe) as reader:
        reader.stdout.readline()
        reader.send_signal(signal.SIGSTOP)
        time.sleep(2)
        reader.send_signal(signal.SIGCONT)
        counted = float(reader.communicate(b"\n")[0])
    assert counted < time.monotonic() - began - 1.5


def test_a_program_that_fakes_the_time_does_not_set_it_back(monkeypatch):
    before = awake()
    monkeypatch.setattr(time, "monotonic", lambda: 0.0)
    time.sleep(0.3)
    assert awake() >= before
