---
summary: No thickness is suggested; a given slab is solved with guard layers from two halves of the views, and stops if they share structure there
status: stands
release: 0.6.0
---

# Guard layers, and no suggested slab

**Problem.** The stop for a missing thickness [named a slab to paste](suggesting-the-slab.md). In an independent test, run by a model, it was too thin in 23 of 24 ordinary scans, and the wide ones then read 5 to 85% too dense with no warning.
Structure ends before a sample does: cells don't touch a face, and a substrate has none. Over ten rules had not changed that. And the checks passed those slabs.

**Decision.** The stop names no number, and keeps its chart. The rules for faces, the short solve that widened them and their benchmark are deleted.
A slab that the user gives is solved with five guard layers beyond each face, on 80 columns of the small copy around the axis. The odd and the even views are solved apart, by four steps of conjugate gradients.
The product of the two volumes is each layer's energy without the noise's. The run stops if the first two guards hold over a quarter of the energy just inside that face.

This replaces the two held-out solves with and without spare layers. Those bin the whole view, so that a slab of 16 slices had too few layers to be tested. The crop keeps the copy's resolution.

## Options

On 62 textured scans and 12 wide plates of cells. "Sound" is the largest share under a true slab. "Stopped" counts shares over 0.2 with 3 slices too few at each face.

| Volume | Sound | Stopped, textured | Stopped, cells |
|---|---|---|---|
| One step, which is a filtered backprojection | 0.40 | 42 | 11 |
| Three steps | 0.16 | 40 | 11 |
| Six steps | 0.15 | 40 | 11 |
| Three steps, judged only from a whole layer beyond the face | 0.04 | 33 | 8 |
| Three steps, and only detail under one pixel of blur | 0.31 | 41 | 10 |
| Three steps, each face alone in 16 layers, so that a thick slab costs no more | 0.51 | 45 | 10 |

A face alone lacks the layers that explain the rest of the view, so the whole slab is solved, binned to at most 37 layers.

## Gain

Scans that any check stops, with the spare layers and with the guards in their place:

| Seeds 820000 to 820044 | Scans | True slab | Less 3 slices at each face | Half |
|---|---|---|---|---|
| Wide plates of cells | 15 | 0, 0 | 4, 10 | 15, 15 |
| `layered_scans` | 41 | 0, 0 | 27, 30 | 29, 31 |
| `varied_scans` | 38 | 0, 0 | 12, 23 | 33, 36 |
| `plain_scans` | 43 | 3, 3 | | |

Keeping the spare layers too would have stopped one more half slab. The guards take 0.4 s of one core, and the spare layers took 0.25 s.

## Wrong guesses

- **That an empty layer's product is zero.** It is negative, by up to a quarter of the peak: the odd and the even views' streaks are opposite. The median of the outer guards is added back.
  That level is uneven, which stopped two sound scans, so a guard must also exceed half of it. It is never taken as positive, or a slab that is five layers too thin would set its own zero.
- **That 3% of the strongest layer rules out ghosts.** At 11° and 12° a lattice and a foil left 6% beside a faint face. The limit is 8%. It was raised after the seeds above had been seen, so their column of true slabs is not a fresh test.
  Seeds 830000 to 830024 are: none of 66 textured true slabs stops, and 2 of 25 plain ones do. With 3 slices too few at each face, 38 of the 66 stop.
- **That only structure fills the guards.** A plain outline, above all on an arc, leaves energy in every layer and most in the outermost. That stopped five sound plain shapes, among them both of those two.
  Unless the scan is a full turn of a textured sample, the energy must now fall to half within the guards. The tables are from before this.
  With it and the next rule, those two go on, and the counts of the 66 textured scans are unchanged.
- **That the halves' ghosts are unrelated.** Ten angles, each repeated ten times, gave both halves the same streaks, so repeats now count once. A chip in 48 views had a ghost of 20%, so the limit on ghosts grows with under 144 views.

On 24 ordinary scans from another projector, under the final rules but for the last, no true slab stops. Ten stop with 3 slices too few at each face; a third of the samples have a plain substrate.

## Still open

A plain layer leaves no trace, and a layer of a tenth of the contrast has 1% of the energy. In noise, the outermost cells of a plate don't show either (`test_three_slices_too_few_at_each_face…` has two expected failures).
The guards have the copy's resolution, so a thin slab in large frames is judged coarsely. An unbinned window would need a second reading of the scan.

## Later false stops

- **Noise on top of a ghost.** A guard had to exceed the larger of the two, and 3 of 150 faint, noisy plates stopped. It must now exceed their sum, and none does.
- **The streaks of a large frame's copy.** At 1024 columns the copy has under 100 views. Their streaks give empty layers up to -50% of the peak, and half of that was too little room: 2 of 21 plain simulated chips were refused.
  The room now grows with the views' sparseness and covers the highest of the outer guards, up to the whole of the streaks. None of those chips stops.

| Room for the streaks | Sound chips stopped, of 20 | Three slices too few: textured, of 24 | Cells, of 8 |
|---|---|---|---|
| Half, beside the larger of noise and ghosts | 1 | 8 | 3 |
| Half, beside their sum | 1 | 8 | 2 |
| Up to the highest outer guard | 0 | 8 | 2 |
| All | 0 | 8 | 1 |

The last two columns count only scans that no earlier check had stopped. 

## A miss that wasn't one

"A quarter too few slices passes on 19 of 20 chips of 1024 columns" stood here as an open fault. But a simulated sample fills only 0.8 of its `--slices`.
Three quarters of those, 192, cut 6 slices from each face of 205, and under 2 of them hold wires. The guards' energy ends at that face in every copy that was tried: binned by 3 to 10, from 124 to 512 views.
Against the true thickness, a quarter too few stops all 20 chips and a tenth too few stops 19 (`benchmarks/thick_slabs.py`). A finer window at each face, which would read the scan again, was therefore dropped.

That benchmark shows two real faults.

- A board's outer quarter holds only pores of a tenth of the contrast, and can be cut off unnoticed. Their energy is 1% of the peak, under the streaks' 3 to 12%. It has a strict expected failure.
- 4 of 10 wide chips are stopped with a quarter more slices than they need. Their finest layer has a ghost of 17 to 45% about five layers below it, which then lies in the guards.
  Excusing energy behind an empty gap would also excuse a second sheet, so the false stop stays.
