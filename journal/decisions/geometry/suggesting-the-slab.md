---
summary: The stop for a missing thickness names the outermost shoulders of the fine structure's energy by depth, widened by a short solve
status: replaced
release: 0.4.0
---
# Suggesting the slab

**Replaced** by [guard layers](guard-layers.md). Only the chart of the energy by depth is left.

A tilted job stops until it is given a thickness, and reading one took a backprojection and a viewer. The stop now names a range. The command finds it by itself, from the
examination's small copy with up to 512 views, so no job is stored and no volume is written.

The scans were `benchmarks.layered_scans` 0 to 47 at 192 pixels (38 tilted). Their faintest layers hold 0.1 to 0.3% of the strongest's energy.

| Tried | Result |
|---|---|
| `Focus`'s energy less what each view adds alone, over a threshold | The floor is -1 to -20% of the peak, since evenly spaced views cancel one another. By eye, the faint layer was lost in most scans, and ghosts of few views reached 25 to 100% of the peak |
| Plain energy over its 20% quantile, a weight that fades with the third power, and only rings whose ghosts fall outside the frame | Layers of 0.1% stand clear on a logarithmic plot. But so do the tails of strong layers, for 20 slices, so no threshold gives the faces |
| The outermost shoulder: tails curve upwards all along, and only structure bulges | 30 of 38 within a tenth, nearly all of those within 3% |
| Keeping the mean view, for a round rim | Mends 2 discs, and spoils 4 scans, 3 of them with ring artefacts |
| The rim from the product of the two half turns, as `Focus` has it | Changes none of the 38, but finds a plain disc around a thin layer at a usual dose. Kept |
| Testing the bulge at half the blur too | A layer one blur from a stronger one had been lost: 6 slices were named of 36, and now about 28 |

Seeds 1000 to 1119 gave 43 of 46 layered samples at 300 photons or more. Then a thin layer's own ripple, of 6e-4, passed for structure, so the faintest layer that counts
went from 6e-4 to 9e-4. Seeds 2000 to 2119 then gave 37 of 51, and five lattices were too thick: the window spreads a lattice's peak over the rings inside it, at false
depths. Leaving those rings out, as `Focus` does, mended three. The limits were fixed before seeds 3000 to 3119 were run; the manual has those figures. What is missed is under the noise of a whole slice's energy: one faint grain, or
tissue of 0.3% contrast. A map of local contrast might find single grains, but needs a whole backprojection. Misses are nearly always too thin, which is why the hint never chooses.

A sample that is under 32 rows thick in the copy is measured again in a crop of the frames with less binning. The crop may lack a layer, so it can move a face inwards by only two rows of the copy.
At first that limit held outwards too, and threw away layers that only the crop resolves: a board of 32 slices got 22, and now gets 28. Of 42 scans with a smaller copy, that mended one and spoiled none.

Four boards of 24 slices from another projector get 16 or 17. Their porous resin, 3 and 6 slices thick, lies under the tails of the metal beside it. A second profile of only the top 30%
of the rings gave one of them 22, and changed none of 68 other scans, so it was left out.

The chart is text in the error. A picture would be a file that the user did not ask for, on a machine that often has no viewer.

## A short solve widens the hint

The energy by depth is that of a backprojection, whose tails hide a faint layer beside a strong one. TV and non-negativity remove those: a touching layer of a tenth of the density
stood 30 dB over what lay beyond it. But TV also erases faint films that the old profile finds, and a whole copy took up to 94 CPU seconds. So only 128×128 pixels around
the axis are solved, in 4 to 7 CPU seconds and 100 to 300 MB, and the result can only move a face outwards.

| Rule | Result |
|---|---|
| The outermost fall of a slice's fine energy by 2 to 5 times | 15 to 52 of 80 hints too thick, against 2: TV smears a sample's outline along z |
| The profile's own rule for shoulders | 8 more good ones of 80, and 6 more too thick |
| A peak in the change between slices, 8 times all beyond it; weight 2 | 7 more good ones and none spoilt, but none of 24 fresh boards: TV had erased the pores |
| Weight 1, smoothed slopes to the fourth power, and 4 times (taken) | 10 more good ones of 56, and none spoilt |

Of 24 fresh boards, those within the view went from 0 to 10 good hints of 12, and wide ones from 0 to 1. A wide board's pores stand only 4 to 6 dB over what lies beyond, as noise's
peaks do elsewhere. Of 50 fresh layered scans, two with single grains were mended and two others spoilt. One of those had a false face where the frames end, so a sixth of the
slices at each end no longer counts. On the next 38, from seed 5000, no verdict changed. Their misses are faint layers and grains that neither method lifts over the noise.

An independent review, run by a model, counted the wide boards' thin hints as a bug. Their pores do stand about 10 dB over the next slices. What outdid them lay
far out, towards the volume's ends. A face is now compared with only 12 slices. Of 12 fresh wide boards, 7 get a good hint, where none did, and the counts for 4 narrow boards
and 25 layered scans are unchanged. The boards that we looked at and that still fail mostly have a tilt under 18°. Faint layers and single grains are missed as before.

| What failed, on 17 wide boards and 36 layered scans | Good boards | Layered scans made too thick |
|---|---|---|
| Before, and with 12 slices | 3 and 10 | 0 |
| Comparing from 3 to 5 slices out, in place of 2 | 3 | 0 or 1 |
| That, at 2.5 or 3 times in place of 4 | 5 | 0 |
| Only 6 slices | 11 | 1 |

Two thin layers' side lobes had added up to 9e-4, and passed for a layer 13 rows away. A shoulder must now exceed 1.5e-3 of the energy there. That changed no verdict of 74.

## What a fit within the hint leaves

Faint layers lie under the strong ones' tails. So a prototype fitted a volume in the hinted slices, by 12 steps of conjugate gradients, and looked at the residual. It had 59 fresh scans of 160 columns, 12 of them wide boards. Good means within 12% here.

| Hint | Good | Too thin | Too thick |
|---|---|---|---|
| As it is | 37 | 19 | 3 |
| Widened by the residual's profile | 30 | 12 | 17 |
| Widened by peaks of 6.5 standard deviations in its backprojection | 40 | 15 | 4 |

The profile mended 5 of 6 thin boards, but put a false layer about 6 rows beyond each face that was already right. It was rejected.
The peaks found the single grains in 4 of 5 scans, and spoilt a lattice. That is worth a trial on other seeds, and is not built yet. Neither found faint tissue, or layers at 25 photons.

## Each view's residual

The misfit's probe has 13 views, since each of its pixels needs every plane. Projecting every plane into every view would cost as much as the data term, and comparing on the
report's page would need the scan, with all its corrections, and the part of a wide sample that is not written. So 8 planes stand for ranges of row frequencies, at up to 32 columns
of every view. Their data is one value in the registry, of at most 512 KB, and the volume's side takes 8 planes' projections. On white noise the median is within 10% of the truth.

## Hints that are too thick

An independent review, run by a model, counted these as a bug. **Open.** Of 119 tilted layered scans of 128 columns, 5 got one. In two, a false layer lay 11 to 13 rows beyond a face.
So the short solve was allowed to move a face inwards too, to two rows beyond the last slice that changes by a share of the most.

| That share, on the 109 that have a short solve | Within 12% | Too thin | Too thick |
|---|---|---|---|
| As it is, or 1e-4 | 56 | 50 | 3 |
| 1e-3 | 54 | 53 | 2 |
| 3e-3 | 43 | 65 | 1 |
| 3e-2 | 16 | 93 | 0 |

Faint true layers go before the false ones do, and a thin slab does more harm, so it was not taken. `test_no_false_layer_widens_the_hint` is an expected failure.
