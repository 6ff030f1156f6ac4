def fold(total: bytearray | memoryview, data: bytearray | memoryview, /) -> None:
    """XOR each stripe of `data` into `total`, which is as long as a stripe."""
