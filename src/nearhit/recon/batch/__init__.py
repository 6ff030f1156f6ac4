"""Many scans with the same options. Each is the job that `recon` would make of it."""
