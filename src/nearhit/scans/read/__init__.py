"""Finding frames and angles in HDF5, TIFF and text files."""
