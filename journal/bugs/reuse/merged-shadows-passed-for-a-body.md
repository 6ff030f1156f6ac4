---
summary: A bundle of wires cast one solid shadow, which hid the light plate around it from the survey, and blocks diluted tiny grains
status: fixed
release: 0.7.0
---
# Merged shadows passed for a body

**Found** by an independent test, which a model ran. Forty wires in a plate lighter than a pixel's noise had a range of 829, and measured 4. The job was cached, and features changed by up to 74%, mostly [through the levels](the-levels-read-rounded-planes.md).
The same test foresaw 11 to 15% beside tiny grains on 384 to 512 columns.

**Cause.** A solid shadow over 5% of the detector counted as the whole sample, so nothing around it was measured. And the densest shade was that of blocks, 128 across the detector.

**Fix.** Four measures changed:

| Measure | Now |
|---|---|
| A solid shadow over under a quarter of the detector | The rays around it are summed, as they are around grains. The bundle then has a range of 2,300 |
| A solid shadow in air whose blocks differ by over a fifth of its shade | It is many parts, between which any body may hide. Bundles of 400 and 1,000 wires had 0.42 and 0.27, and chips, tissue, boards and particles 0.02 to 0.12 |
| Air that reads below zero | It no longer rules a body out |
| The densest shade, for the range | That of 2×2 pixels. A chip of 2,048 columns went from 8.1 to 9.3 |

**A second find** came from our own search of 50 samples in pure air. Under a high dose no body could hide, so 24 pins got the whole allowance, and their worst spot foresaw 15%. Any sample with gaps now gets 0.15 of it, which left 3.2%.
We had guessed that the floor under the measured density was to blame. A tenth of that floor still left 10%.

**Cost.** Grains in air and small samples get no hits and no half floats, and about three more bits a value. Sparse markers are solved exactly.

**Tests.** Five in `tests/lamino/test_shades.py`, from `test_the_merged_shadows_of_wires_may_hide_any_body` on, and `test_any_gaps_lower_it_however_clean_their_air`.
