---
summary: A fixed grid spreads keys over the shards
status: stands
release: 0.1.0
---

# An operator that is the same everywhere: a fixed grid instead of trained cells

## The problem

Such an operator has one scope, with up to a million keys. It has to be spread over the shards so
that a search asks few of them and still finds 95% of the keys within the accepted distance.

## Options

Only the last was built. The others were set aside by argument.

| Option | Objection |
|---|---|
| Ask every shard | connections and work grow with the cluster |
| IVF cells | someone must train the centroids, and all clients must agree on each retraining |
| Sign bits of the key | inputs with a large common part all fall in one cell, however small the tolerance |
| A grid on the key's first floats | a one-voxel change moves only 4 of 512 floats, so it is either missed by the axes or crosses many cells |
| **A grid on 8 dense projections of the key's direction, and on its log length** | chosen |

What makes it easy is that the radius is known and small. A difference of the accepted size moves
each projection by a known deviation. Grid lines are 16 deviations apart, and a search adds the
neighbouring cells whose odds of holding a match exceed 0.4%. A finer tolerance gives finer cells.

## Result

With 1,003,520 clustered keys on 8 shards and a tolerance of 0.1, the index found 99.8% of 9,810
true matches, with 4.0 requests a search, in 0.49 ms (p50). `tests/cache/test_index.py` holds the
worst case, differences of exactly the accepted size, as noise, one float and pure scale, to 95%.

The grid was first computed in NumPy, where it cost about 1 ms for 64 keys, a fifth of the deadline.
In C it costs 0.1 ms.

## Limits

The grid is sized for `tolerance × ‖x‖`. A caller who passes a `scale` far above the input's norm
asks for a radius that spans more than the 24 cells that are probed, and gets fewer hits. Keys that
lie within a few tolerances of each other share cells; that is a hot scope, and is mirrored.
