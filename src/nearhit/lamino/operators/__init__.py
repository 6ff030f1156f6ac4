"""The projector in Fourier space: along z, within planes, and on the detector."""
