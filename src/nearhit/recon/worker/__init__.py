"""The worker process: elections, epochs and saves."""
