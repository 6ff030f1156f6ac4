"""What does the work of the engine on one kind of processor."""
