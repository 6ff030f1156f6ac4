"""A command's side of a job: submitting, watching and stopping it."""
