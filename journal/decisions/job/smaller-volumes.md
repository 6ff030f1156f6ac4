---
summary: Sixteen-bit voxels get their scale from the finished volume's range, and a whole draft is compressed before it takes its name
status: stands
release: 0.6.0
---
# Smaller volumes

**The problem.** A slab's 8.6 GB of float32 take 10 to 26 s to pass the command's link and disk, and most viewers want 16 bits. [The manual](../../../docs/performance/files.md#smaller-volumes) has the sizes and times.

## The scale

| Option | Against it |
|---|---|
| A range that the user gives, or two percentiles | Both clip. Dense grains are what a percentile cuts off |
| A scale for each slice | No reader applies one |
| Zarr's `fixedscaleoffset` filter, which gives true values unasked | TensorStore reads no filters |
| **The finished volume's least and largest value, as netCDF's `scale_factor` and `add_offset`** | A dense grain coarsens every step. The run says so from a thousandth of the high density on |

The range costs one more pass over each node's rows, through the code that writes them, so it includes the levels. An exact job gets the same scale on any team.
Zero has a code of its own. With negative values that is not 0, so slices outside the solved slab, which a sparse file gave for free, are then written too.

Float16 needs no scale for ordinary densities, and gets none, so that any reader has true values. A pyramid is made from the stored values and rounded on each level, since its seams are made from what is on the disk.

The options are labels of the volume and no part of the job's identity. A command that resumes may change them, as it may the pixel size.

## Compression

Nodes write strips of every slice by offset, and a compressed chunk has no known offset. Chunks that follow the nodes' rows would change with the team.
So whoever names the volume first compresses the whole draft into a copy. It never takes the draft's own name, because a late request may still write there.

One core of AMD Zen 5, on every eighth slice of a 512²×128 chip. Each cell is the share of the bytes, and MB/s:

| Code | Float32 | Uint16 |
|---|---|---|
| Shuffle, Deflate at level 1 | 0.76, 37 | 0.68, 47 |
| Shuffle, Deflate at level 4 | 0.75, 30 | 0.66, 36 |
| Shuffle, Deflate with Huffman's code alone | 0.76, 82 | 0.70, 93 |
| **Shuffle, Deflate with runs alone (HDF5)** | **0.74, 77** | **0.66, 86** |
| **Zstandard at level 1, without a shuffle (Zarr)** | 0.82, 274 | 0.76, 289 |

Searching for matches loses to not searching: the low bytes are noise. Deflate is the only code that every HDF5 reader has. Blosc would shuffle for Zarr, but is not among the dependencies.

One machine does this work, however many have solved. With `--out-on-nodes` each node compresses its own part.
