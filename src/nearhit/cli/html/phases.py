"""What each phase of `RUN.json` is, in plain words."""

PHASES = {
    "examine": "Checking the scan, and finding the axis and the slab",
    "read": "Reading and correcting the projections",
    "stripes": "Removing stripes",
    "margin": "Estimating what the detector did not see",
    "backproject": "Backprojecting the data, once",
    "kernels": "Preparing each plane's transform",
    "load": "Loading the last save",
    "cache": "Deciding what to reuse",
    "forward": "Turning the volume into the planes that missed",
    "planes": "Transforming those planes, and exchanging them between nodes",
    "descend": "Turning the planes back, and stepping towards the data",
    "tv": "Smoothing by total variation",
    "halo": "Waiting for the neighbouring nodes' edge rows",
    "agree": "Waiting for the slowest node after each iteration",
    "widen": "Giving the state more bits, for a faint sample",
    "step size": "Measuring a safe step",
    "stage": "Copying the state for a save, which goes on in the background",
    "misfit": "Measuring how well the volume explains the scan",
    "write": "Writing the volume",
    "last save": "Waiting for the last save to finish",
}
