---
summary: Air that darkens gradually, one side first, in a frame that shows little else may be a wide sample that swings in, so the run asks
status: fixed
release: 0.4.0
---

# A faint, wide sample passed for air under a changing beam

A faint rod of many detector widths covers neighbouring columns almost at once. They darken in step, which counted as proof of a beam, so 65 of 200 such rods were scaled away.

The frames can't refute a beam there, but they do show when a sample explains them as well: the change is gradual, it is over twice what else the frame shows,
and the two sides differ on the way but not where it is darkest. Such air is now unproven, so the run asks for `--beam`. A smooth decay is followed as before.

| The sign of a sample | Rods still scaled, of those 65 |
|---|---|
| The sides differ most while the frame changes fastest | 15 |
| The same, smoothed over the views | 10 |
| **The sides differ, and then even out** | **0** |

The first two miss an edge that comes to rest in the view. Of 200 fresh rods, 69 are asked about and none is scaled.
Of 300 scans of smaller rods under beams that really change, 8 more are asked about: 7 that were followed wrongly or lost frames, and 1 that was right.
