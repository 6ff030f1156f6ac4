"""The `recon` command's side of a job: making, placing and watching it."""
