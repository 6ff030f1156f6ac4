"""The job that a command submits if no stored one is the same."""

import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

from msgspec.structs import replace

from nearhit.checks.instrument import corrected
from nearhit.checks.screening.sweep import read_here
from nearhit.cluster.membership.member import Member
from nearhit.errors import NearhitError
from nearhit.questions import together
from nearhit.recon.command import (
    exact_choice,
    rows_beside,
)
from nearhit.recon.command.early_reading import EarlyReading
from nearhit.recon.command.make_job import make_job
from nearhit.recon.job.identity import identity_of
from nearhit.recon.job.options import Options
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import Identity, Initial, JobSpec
from nearhit.recon.queue.capacity import (
    check_thickness,
)
from nearhit.scans.corrections import Corrections
from nearhit.scans.log_bias import without_log_bias
from nearhit.scans.scan import Scan


class Laps:
    """The command's own phases, which follow one another."""

    def __init__(self, began: float) -> None:
        self.seconds: dict[str, float] = {}
        self._since = began

    def end(self, phase: str, at: float | None = None) -> None:
        now = at or time.monotonic()
        self.seconds[phase] = self.seconds.get(phase, 0.0) + now - self._since
        self._since = now

    def skip(self) -> float:
        """Leave the seconds since the last phase uncounted, and return them."""
        before, self._since = self._since, time.monotonic()
        return self._since - before


class NewJob:
    """The job that follows from the scan's screening. A stored job needs none."""

    def __init__(
        self,
        scan: Scan,
        stamp: ScanStamp,
        options: Options,
        laps: Laps,
        initial: Initial | None = None,
    ) -> None:
        self._scan, self._stamp, self._options, self._laps = scan, stamp, options, laps
        self._screened, self._initial = scan, initial
        self._refusal: NearhitError | None = None
        self._identity: Identity | None = None
        self._spec: JobSpec | None = None
        self.early_reading: EarlyReading | None = None

    def begin(self) -> None:
        """Make it before it is known to be needed. So a refusal waits too."""
        try:
            self._spec = self.make()
        except NearhitError as refusal:
            self._refusal = refusal

    @contextmanager
    def refusal_first(self) -> Iterator[None]:
        """A refusal of the scan or of the options comes before any other error in the block."""
        try:
            yield
        except NearhitError as error:
            if self._refusal and error is not self._refusal:
                raise self._refusal from None
            raise

    @property
    def identity(self) -> Identity:
        self._identity = self._identity or identity_of(self._scan, self._options, self._initial)
        return self._identity

    def spec_for(self, nodes: list[Member]) -> JobSpec:
        if self._refusal:
            raise self._refusal
        self._spec = self._spec or self.make()
        return exact_choice.exact_unless_reuse_pays(self._spec, self._options, nodes)

    def scan_with(self, corrections: Corrections) -> Scan:
        """The screened one if it will do, since that has its mean flat and dark already."""
        is_alike = (self._screened.source.corrections or Corrections()) == corrections
        return self._screened if is_alike else self._scan.with_corrections(corrections)

    def make(self) -> JobSpec:
        """Screens and surveys the scan."""
        reading = self.early_reading.screening() if self.early_reading else nullcontext(read_here)
        with self._stamp.unchanged(), together() as questions, reading as readers:
            scan = corrected(
                self._scan,
                checks=not self._options.no_checks,
                aligns=self._options.align,
                tilt=self._options.lamino_angle,
                readers=readers,
            )
            self._screened = scan = without_log_bias(scan)
            self._laps.end("screen")
            _, spec = make_job(scan.source, scan, self._options, self.identity)
            spec = rows_beside.labelled(spec, scan)
            self._laps.end("survey")
            if questions:  # only a stop needs these imports
                from nearhit.recon.command.geometry_questions import ask_about_geometry

                ask_about_geometry(scan, spec)
        if self._options.slices:
            check_thickness(spec.problem.geometry)
        return replace(spec, flips=scan.layout.flips)
