"""The compare-and-swap store that a cluster agrees through: a folder or etcd."""
