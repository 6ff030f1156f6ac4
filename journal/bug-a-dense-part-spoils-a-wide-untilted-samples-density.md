---
topic: Bugs
summary: Around a dense pin or core, a light, wide, untilted sample gets a wrong density
---

# A dense part spoils the density of a light, wide, untilted sample

- **Found by:** a model's search for limits that follow [a dense pin's peak](bug-a-dense-pin-hid-a-light-samples-reach.md). Still open.
- **How it showed:** A light cylinder of 1.2 detector widths read 0.39 of its density around a pin that is 700 times as dense, and 0.96 without it.
  The run says that the density is an estimate.
- **Cause:** Not settled. Level rays leave a [wide sample's mean](bug-a-very-wide-untilted-sample-read-too-dense.md) open, and the error of its estimate seems to grow with the densest part.

**What failed.** We guessed that the dense part narrows the disc from which the coarse solve starts, and chose that disc in three other ways.
These are the scans that ended over 20% off, of 23 or 24 fresh ones of each kind, with 64 columns and a sample of 1.1 to 2.8 widths:

| The first disc | Pin on the axis | Pin off it | Dense core | Grains | Pin in a strip |
|---|---|---|---|---|---|
| As it is: least squares on the mean view | 15 | 15 | 19 | 6 | 8 |
| Its radius from that view, capped at 1.3 times its median | 17 | 15 | 17 | 6 | 4 |
| Its density too | 18 | 15 | 15 | 6 | 5 |
| Its radius by least absolute differences | 19 | 16 | 14 | 7 | 4 |

None is better, so none was kept. The worst were 61% off with a pin, and 122% with a core. Without a dense part, 72 scans were within 4%.
At 2° of tilt the worst was 47% off, and at 20° it was 16%.

- **Test:** `test_a_light_untilted_sample_keeps_its_density_beside_a_dense_pin`, which is expected to fail.
