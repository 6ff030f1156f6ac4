"""A worker's side of saving on two disks, and of loading."""
