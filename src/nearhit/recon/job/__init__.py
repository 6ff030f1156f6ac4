"""What the command and the workers both know of a job."""
