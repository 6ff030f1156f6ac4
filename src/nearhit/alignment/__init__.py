"""Finding how far the image of each view has moved."""
