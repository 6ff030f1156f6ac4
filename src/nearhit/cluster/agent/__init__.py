"""A node's first process, which keeps the others running and watches its neighbours."""
