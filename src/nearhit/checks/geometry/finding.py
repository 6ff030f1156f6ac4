"""Why a job should stop before it solves, in words for its user."""

from collections.abc import Callable
from typing import Literal

import msgspec

from nearhit.questions import Answer, Question

Cause = Literal[
    "tilt",
    "axis",
    "no axis",
    "roll",
    "no roll",
    "few rows",
    "sideways",
    "slab",
    "beyond",
    "band",
    "radians",
    "degrees",
    "negative",
    "order",
    "half turn",
    "full turn",
    "step",
    "short turn",
]


class Finding(msgspec.Struct, frozen=True):
    """What fits the scan decisively better than the user's values, or what it can't show."""

    cause: Cause
    value: float = 0.0
    """The better tilt or roll in degrees, or axis in prepared columns.

    For a short turn, the degrees that it lacks.
    """
    misfits: tuple[float, float] | None = None
    """Under the user's geometry and under the better one."""
    sure_tilt: float | None = None
    """The tilt to name. `value` alone can be degrees off, so it is only where to look."""

    def question(self, column: Callable[[float], float] = float) -> Question | None:
        """The finding as a question, if a value of the geometry answers it.

        `column` turns a prepared column into the value of `--rotation-axis`.
        """
        match self.cause:
            case "tilt":
                told = Answer({"lamino_angle": "DEGREES"}, "as your instrument gives it")
                sure = self.sure_tilt
                answer = told if sure is None else Answer({"lamino_angle": sure})
                advice = _TILTS_SENSE + _TILT_TRIAL * (sure is None)
                seen = f"the scan fits another tilt better{self._figures}"
                return Question(seen, (answer,), advice)
            case "axis":
                axes = round(float(column(self.value)), 2), "auto"
                seen = f"the scan fits another rotation axis much better{self._figures}"
                return Question(seen, tuple(Answer({"rotation_axis": each}) for each in axes))
            case "no axis":
                middle = f"({column(self.value):g} is the middle)"
                answer = Answer({"rotation_axis": "COLUMN"}, middle)
                return Question(_NO_AXIS, (answer,), _HIDDEN_AXIS)
            case "roll":
                seen = f"the scan fits another lean of the axis much better{self._figures}"
                return Question(
                    seen, (Answer({"rotation_axis_roll": round(float(self.value), 2)}),)
                )
            case "no roll":
                own = Answer({"rotation_axis_roll": "DEGREES"}, "for your stage's own lean")
                upright = Answer({"rotation_axis_roll": 0}, "if it is upright")
                return Question(_NO_ROLL.format(self.value), (own, upright))
        return None

    def message(self, column: Callable[[float], float] = float) -> str:
        if question := self.question(column):
            return str(question)
        return _MESSAGES[self.cause].format(value=self.value, figures=self._figures)

    @property
    def _figures(self) -> str:
        return " (misfit {1:.2f} against {0:.2f})".format(*self.misfits) if self.misfits else ""


_TILTS_SENSE = (
    "It is measured from plain tomography, and its sign depends on which way the stage turns"
)
_TILT_TRIAL = (
    ". This scan doesn't settle its value; --reconstruction-type try_lamino measures it on a full "
    "turn of a textured sample"
)
_NO_AXIS = "the scan doesn't show where its rotation axis is"
_HIDDEN_AXIS = (
    "--reconstruction-type try shows slices for a range of axes. A wrong --lamino-angle, frames "
    "out of the order of their angles, or a stage that jitters (pass --align) can hide the axis too"
)
_NO_ROLL = (
    "the rotation axis is near the detector's edge, and opposite views share too little to show "
    "how far it leans (they suggest {:.1f} degrees)"
)
_MESSAGES: dict[Cause, str] = {
    "few rows": "a roll of {value:g} degrees turns some rays of every slice out of the frame, and "
    "no opposite view has them; choose more rows or slices, or pass --no-checks to solve anyway",
    "sideways": "the scan fits a horizontal rotation axis much better than a vertical one, as if "
    "the camera lay on its side; save the frames, flats and darks with their rows and columns "
    "swapped, or turned by 90 degrees",
    "slab": "the sample reaches outside the slices to be solved, which would give false features: "
    "they are too few, or the sample lies off centre (--slices N takes the middle N). "
    "Add slices on each side, up to the thickness that you know the sample to have, with any plain "
    "layer. A run without --slices draws where the structure lies, and --reconstruction-type fbp "
    "shows it. Off centre, pass the first slice as --lamino-start-row and one past the last as "
    "--lamino-end-row (counted from 0). Or pass --slices all. "
    "If the slices are right, check --lamino-angle",
    "beyond": "the sharpest structure in view meets the rotation axis above or below the frame, "
    "outside the slices to be solved, so the volume would show a sample where there is only air. "
    "--slices all doesn't reach it either. If you passed --start-row and --end-row, choose rows "
    "around the sample. Otherwise scan it nearer the frame's middle row, or give --slices a number "
    "large enough to reach it. If the slices are right, check --lamino-angle",
    "band": "the rows chosen with --start-row and --end-row don't show that the sample lies in "
    "the slices to be solved, at this tilt. Tilted rays cross many slices, and the middle row "
    "becomes Z = 0, so the volume may show a sample where there is only air. Choose more rows, "
    "around the sample, or leave both options out; --binning makes a run quicker",
    "radians": "the angles were read as degrees, but fit the scan much better as radians{figures}; "
    "pass --angle-units radians",
    "degrees": "the angles were read as radians, but fit the scan much better as degrees{figures}; "
    "pass --angle-units degrees",
    "negative": "the sample is negative in the projections, as in phase data, and a volume without "
    "negative values can't explain that. For phase data, pass --allow-negative. If the frames are "
    "counts, the flats are too dim: pass ones of the same beam and exposure with --flat-file-name. "
    "If they show phase fringes, pass --retrieve-phase-method paganin",
    "order": "the projections are not in the order of their angles: frames that look alike are "
    "given angles far apart; name the files, or list the angles, so that the two orders match",
    "half turn": "the angles span a full turn, but the scan fits a half turn much better{figures}; "
    "halve the listed angles, or --angle-step",
    "full turn": "the angles span a half turn, but the scan fits a full turn much better{figures}; "
    "double the listed angles, or --angle-step",
    "step": "the views that face each other are not listed half a turn apart: the stage seems to "
    "have turned about {value:.2f} times as far as the angles say; correct the listed angles, or "
    "--angle-step",
    "short turn": "the rotation axis is near the detector's edge, so only a full turn measures the "
    "sample's outer part, and {value:.0f} degrees of the turn have no usable projection; "
    "include or measure those angles",
}
