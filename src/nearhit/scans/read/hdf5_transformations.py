"""Where a NeXus file keeps the transformations of a sample or a detector."""

import posixpath

import h5py

from nearhit.scans.read import hdf5

_LONGEST_CHAIN = 64


def in_groups(file: h5py.File, component: str) -> list[str]:
    """The paths in its groups of transformations, without where each move ends."""
    if not isinstance(home := hdf5.child(file, component), h5py.Group):
        return []
    return [
        f"{component}/{name}/{inner}"
        for name in home
        if isinstance(group := hdf5.child(home, name), h5py.Group)
        if name == "transformations"
        or hdf5.text(group.attrs.get("NX_class", "")) == "NXtransformations"
        for inner in group
        if not (inner.endswith("_end") and inner.removesuffix("_end") in group)
    ]


def on_chain(file: h5py.File, component: str) -> list[str]:
    """The paths on its `depends_on` chain. The last may lead nowhere."""
    link, folder, paths = hdf5.child(file, f"{component}/depends_on"), component, list[str]()
    onward = hdf5.text(link[()]) if isinstance(link, h5py.Dataset) and link.size == 1 else "."
    while onward not in (".", "") and len(paths) < _LONGEST_CHAIN:
        # Some writers leave out the first slash of a whole path.
        meant = [posixpath.normpath(posixpath.join(start, onward)) for start in (folder, "/")]
        path = next((each for each in meant if hdf5.child(file, each) is not None), meant[0])
        paths.append(path)
        if (step := hdf5.child(file, path)) is None:
            break
        folder, onward = posixpath.dirname(path), hdf5.text(step.attrs.get("depends_on", "."))
    return paths
