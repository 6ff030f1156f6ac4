---
summary: Pixels without light at the rim of a shadow stay dark, and are not repaired from lit neighbours
status: fixed
release: 0.4.0
---
# The rims of starved shadows were "repaired"

Three opaque balls among light ones, at 3,000 photons, came out far worse from `recon` than from `solve` on the logarithm of clipped counts.
Repair gave a pixel with no photon the median of its good neighbours, which at a shadow's rim are the lit ones. An attenuation of 8 became 1.3, and the weights trusted it.

| Distance from the volume without metal, away from the metal | No weights | `--ray-weights counts` |
|---|---|---|
| `recon` as it was | 2.59 | 1.30 |
| `solve` on clipped counts | 0.93 | 0.38 |
| Pixels at or below the dark, with three dim neighbours, are filled only from dim ones | | 1.37 |
| **Also dim pixels**, which looked alone once their empty neighbours were set aside | | 0.47 |

Three neighbours keep a line that dropped out repairable.

**Without the option.** That rule gave a pixel with no dim neighbour the frame's darkest value. As the default, it harmed scans with few photons, where empty pixels cluster by chance.
Now a lit neighbour counts as two photons, which the flats' noise gives, if that is over 0.005 of the beam. The error from the true volume, at 96 pixels; for solder, in the slices below it:

| Sample, photons | Lit neighbours count | They don't | **They count as two photons** |
|---|---|---|---|
| Solder, 3,000 | 0.557 | 0.418 | **0.418** |
| Solder, 300 | 0.459 | 0.369 | **0.367** |
| Solder, 25 | 0.528 | 0.532 | **0.519** |
| A dense board, 25 | 0.646 | 0.715 | **0.646** |
| Dense particles, 25 | 0.556 | 0.629 | **0.555** |
