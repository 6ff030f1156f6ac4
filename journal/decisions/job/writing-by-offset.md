---
summary: Each node writes its rows into one file
status: stands
release: 0.1.0
replaced: Its way of writing large volumes, by [the-commands-link](the-commands-link.md)
---

# Writing one volume from many processes

Large volumes are now allocated first and written with `O_DIRECT`, in blocks of slices: see
[the command's link](the-commands-link.md). Each epoch has [a volume of its own](fencing-the-output.md).

## The problem

Every node holds a range of y rows, and the volume is stored `[z, y, x]`, so each node owns a strip
of every slice. HDF5 allows one writer without MPI. Chunked Zarr needs writers to own whole chunks,
but row ranges change with the number of nodes and after a recovery. Sending everything through one
process would make it the only node whose work grows with the cluster.

## The choice

One process lays out an empty, uncompressed volume and records where the voxels start. Nodes then
write with `pwrite`, with no lock and no format library. HDF5, TIFF and Zarr differ only in which
file and offset hold slice z. The price is no compression and no Zarr pyramid.

`experiments/job_ends/volume_writing.py`: 8 processes of 4 threads, seconds until durable, on an idle 32-core
virtual machine with ext4 (median, with the range of three runs where it is wide).

| Way | 512²×128 | 1024²×256 |
|---|---|---|
| **`pwrite`, sync in each call** | 0.12 | 0.77 |
| The same, blocks allocated first | 0.08–0.27 | 0.53 |
| `pwrite`, one sync at the end | 0.12 | 0.73 |
| `O_DIRECT` | 0.66 | 2.6 |
| `O_DIRECT`, allocated | 0.13 | 0.85 |
| `mmap` | 0.31 | 1.36 |

I expected the file's lock and the page cache to make `O_DIRECT` win. It only draws level, and needs
aligned rows. Syncing in each call costs almost nothing, and is the only way a node can know that
its rows are safe when another machine does the renaming. `mmap` is slower, and on a network file
system it sends back whole pages, neighbours' rows included.

Allocating first saves a quarter of a second a gigabyte. It is left out because, where the file
system lacks the call, glibc imitates it by writing to every block, which would write the volume
twice on just the network file systems that are slowest.

Threads that write one file spin on its lock. A node's 32 rows of 2048×2048 took 0.7 s and 2.2 s of CPU
as four threads' batches of 4 rows, and 0.4 to 0.5 s and 0.6 s of CPU as two threads' batches of 16. So
a node with no limit on memory writes HDF5 in batches of up to 256 MiB, on two threads.

For TIFF and Zarr each call syncs one file for each slice. Starting every file's write-back before
waiting for any took 400²×100 from 0.48 to 0.28–0.32 s on two cores of a shared machine.

## Reading

h5py lets one thread in at a time, so plain frames are read by offset too. A job's fingerprint hashes
compressed chunks as they are stored: 0.18 s for a 1.6 GB Bitshuffle scan that takes 2.4 s to decode
and prepare. A recompressed copy of a scan is therefore another job.

Threads are no cure for NumPy's short calls. Reading and preparing 155 MB took 0.32 s on 32 threads of
one process, while 194 MB took 0.12 s on two. Jobs escape this only because each node is a process.
