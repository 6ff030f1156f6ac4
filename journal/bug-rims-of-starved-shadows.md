---
topic: Bugs
summary: Under --ray-weights, pixels without light at the rim of a shadow stay dark, and are not repaired from lit neighbours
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

Three neighbours keep a line that dropped out repairable. The rule holds only under `--ray-weights`, by which the user says that there is metal.
Making it the default would change every dense scan with few photons, and that has not been measured. So there it is an open bug.
