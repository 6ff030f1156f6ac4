"""Which options of a parameter file give way to those of a command line or a call."""

from nearhit.recon.job.modes import Given, clashing
from nearhit.recon.job.options import PRIVATE_OPTIONS
from nearhit.scans.source import IN_PLACE_OF_ARRAYS, ScanSource
from nearhit.scans.volumes.spec import named_format

_ANGLES = ("angles_file", "angles_path", "angle_step")
_SLAB = ("slices", "lamino_start_row", "lamino_end_row")
_PHASE = ("retrieve_phase_method", "retrieve_phase_delta_beta", "energy", "propagation_distance")
_TO_AN_OPTION = {
    "shape": ScanSource.__struct_fields__,
    "path": ("shape",),
    "thickness": _SLAB,
    **dict.fromkeys(_SLAB, ("thickness",)),
    "cache": ("no_cache",),
    "no_cache": ("cache",),
    "cluster": PRIVATE_OPTIONS,
    **dict.fromkeys(PRIVATE_OPTIONS, ("cluster", "out_on_nodes")),
    "angles_file": _ANGLES,
    "angles_path": (*_ANGLES, "angles_column"),
    "angle_step": (*_ANGLES, "angles_column", "skip_angles"),
    **IN_PLACE_OF_ARRAYS,
}
_TO_A_VALUE = (
    ("retrieve_phase_method", "none", _PHASE),
    *(("normalised", kind, _PHASE) for kind in ("attenuation", "phase", "complex")),
    *(("normalised", kind, ("phase_sign",)) for kind in ("attenuation", "transmission")),
    ("beam", "steady", ("air",)),
    ("dark_path", "none", ("dark_file_name",)),
)


def displaced(typed: Given, file: Given) -> set[str]:
    """The `file`'s options that can't go with the `typed` ones, which may include arrays."""
    typed = {name: value for name, value in typed.items() if value is not None}
    names = {other for name in typed for other in _TO_AN_OPTION.get(name, ())}
    for name, value, others in _TO_A_VALUE:
        if typed.get(name) == value:
            names.update(others)
        if file.get(name) == value and any(typed.get(n) not in (None, "none") for n in others):
            names.add(name)
    if "angles" in typed or names & file.keys() & set(_ANGLES) - typed.keys():
        names |= {"angle_units", "skip_angles"}  # they describe the angles that have given way
    if "angle_step" in typed.keys() - file.keys():
        names.add("angle_units")  # a step is in degrees, whatever the scan's own angles are in
    if named_format(str(typed.get("out", ""))):
        names.add("save_format")
    if "tiff" in (typed.get("save_format"), named_format(str(typed.get("out", "")))):
        names.add("compress")
    kept = {name: value for name, value in file.items() if name not in names}
    return names.union(clashing(typed, kept))
