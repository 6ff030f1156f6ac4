"""What may be reused, and whether that pays. No I/O."""
