"""Starting nodes: on this machine, one by one, or from the ranks of `srun` and `mpirun`."""
