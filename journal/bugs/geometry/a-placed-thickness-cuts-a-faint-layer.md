---
summary: Under --thickness, a strong layer at one face pulls the slab, and a faint layer loses slices at the other
status: open
release: 0.6.0
---
# A placed thickness cuts a faint layer

**Found** by a model's independent test. A plate had 8 slices of strong grains, and 16 with 12, 20 or 35% of their contrast. The slab lay 7, 3 and 2 slices off, with status 0.

**Cause.** The slab is centred on the depths whose energy is over 2% of the clearest one's. A layer with 12% of the contrast has 1.4% of the energy, and did not count. Where it does, the strong layer's blur still reaches further than the faint one's.

**Attempts,** on 52 simulated scans, 28 of them with such layers. The error is that of the slab's middle, in slices:

| A depth counts from | Mean | Worst | Worst of a chip, tissue or particles |
|---|---|---|---|
| **2% of the clearest depth** | 2.1 | 12.8 | 0.3 |
| 2% of the clearest within three steps | 1.6 | 6.4 | 0.5 |
| 10% of that | 1.4 | 6.4 | 2.7 |
| 20% of that | 2.2 | 7.9 | 7.9 |

The second row was tried on the finder's own plates. It gained two slices at 12% of the contrast, but lost one at 20, 35 and 60%, so the first stays. Wider neighbourhoods put tissue up to 7 slices off.

**What remains.** In a wide sample the strong layer's tails are as high as the faint layer itself. The guards can't stop it either, since their ghosts have 8% of the strongest layer's energy.
The note and the manual say so. Giving `--slices` and the rows avoids it.

**Test.** `test_a_faint_layer_beside_a_strong_one_stays_in_the_slab` is a strict xfail.
