# Bugs of screening and correcting frames

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-decay-behind-a-board](a-decay-behind-a-board.md) | A slow change of beam is weighed against the broad part of the misfit, and the beam goes before stripes | 0.4.0 | Replaced: The decay on half turns and the lean on arcs, by [a-false-cosine-in-the-fitted-beam](a-false-cosine-in-the-fitted-beam.md) |
| [a-drifting-monitor-hid-behind-a-lean](a-drifting-monitor-hid-behind-a-lean.md) | A monitor's own drift was believed over a full turn | 0.3.0 | fixed |
| [a-dummy-dark-was-believed](a-dummy-dark-was-believed.md) | Darks of one value passed for measured ones and left the volume too light; every such dark is now asked about | 0.7.0 | fixed |
| [a-false-cosine-in-the-fitted-beam](a-false-cosine-in-the-fitted-beam.md) | The views' lightest parts settle the cosine that their overlap leaves open, and a straight drift is taken out as a line | 0.4.0 | Replaced: How a lean is told from a beam, by [asking where both fit](a-lean-read-as-a-changing-beam.md) |
| [a-false-monitor-is-believed](a-false-monitor-is-believed.md) | A beam monitor's false flicker was put into the projections, and so was a false step in noisy air | 0.3.0 | fixed |
| [a-flicker-was-missed-beside-passing-air](a-flicker-was-missed-beside-passing-air.md) | A flicker behind a wide sample was left in if a tenth of the views showed air | 0.3.0 | Replaced: By [fitting-the-beam](../../decisions/reading/fitting-the-beam.md) |
| [a-known-step-was-taken-for-a-rig](a-known-step-was-taken-for-a-rig.md) | Views after a step that the file or the user declares are no longer left out as blocked | 0.6.0 | fixed |
| [a-lean-read-as-a-changing-beam](a-lean-read-as-a-changing-beam.md) | Where a lean and a beam give the same offsets but densities over 2% apart, the run asks; a small drift counts if each quarter of the frame shows it | 0.4.0 | fixed |
| [a-leaning-plate-taken-for-the-beam](a-leaning-plate-taken-for-the-beam.md) | A wide plate that was not level was "corrected" as a changing beam | 0.3.0 | Replaced: By [fitting-the-beam](../../decisions/reading/fitting-the-beam.md) |
| [a-light-plate-taken-for-air](a-light-plate-taken-for-air.md) | A light plate was taken for air and erased, if the beam was ever stronger than in the flats | 0.3.0 | fixed |
| [a-mark-in-the-flats-overflowed](a-mark-in-the-flats-overflowed.md) | A bad pixel's mark in flats of a wider type than the projections gave a traceback | 0.3.0 | fixed |
| [a-masks-orientation-was-ignored](a-masks-orientation-was-ignored.md) | A TIFF mask that was stored bottom-up masked the mirrored pixels. It is now refused. | 0.7.0 | fixed |
| [a-mat-of-thin-fibres-is-refused](a-mat-of-thin-fibres-is-refused.md) | A sound mat of thin fibres is refused after its solve, as if it had phase fringes | 0.3.0 | Replaced: The refusal, by [doubtful-volumes](../../decisions/job/doubtful-volumes.md) |
| [a-pause-for-flats](a-pause-for-flats.md) | A gap in the camera's numbers that holds flats or darks drops no projection, and one frame of zeros is no dark | 0.4.0 | fixed |
| [a-pin-at-the-scans-end-cost-views](a-pin-at-the-scans-end-cost-views.md) | Screening left out sound views in which a dense pin was at the frame's side, and filled a level foil as a gap | 0.5.0 | open |
| [a-pin-that-crosses-the-view-was-left-out](a-pin-that-crosses-the-view-was-left-out.md) | Views in which a dense pin crossed the detector were left out as blocked | 0.3.0 | fixed |
| [a-range-of-projections-gets-the-wrong-beam](a-range-of-projections-gets-the-wrong-beam.md) | With `--start-proj`, screening allowed for the wrong beam, and a wide plate came out 41% too dense | 0.3.0 | Replaced: Where no air is in view, by [fitting-the-beam](../../decisions/reading/fitting-the-beam.md) |
| [a-rim-without-noise-passed-for-air](a-rim-without-noise-passed-for-air.md) | Padding with 1+0j levelled no view, and inverted the volume. Whatever has no noise is now masked. | 0.7.0 | fixed |
| [a-sagging-beam-taken-for-a-lean](a-sagging-beam-taken-for-a-lean.md) | A beam that sagged, or fell in an S, was taken for a leaning plate | 0.3.0 | Replaced: By [fitting-the-beam](../../decisions/reading/fitting-the-beam.md) |
| [a-sample-that-swings-by-taken-for-the-beam](a-sample-that-swings-by-taken-for-the-beam.md) | A large sample far from the axis was "corrected" as a changing beam | 0.3.0 | Replaced: Where no air is in view, by [fitting-the-beam](../../decisions/reading/fitting-the-beam.md) |
| [a-settling-beam-passed-for-a-lean](a-settling-beam-passed-for-a-lean.md) | An arc whose brightness runs from one extreme to another asks for the beam, and a full turn fits a lean beside a straight drift | 0.5.0 | fixed |
| [a-shifted-bands-outer-rows-were-made-up](a-shifted-bands-outer-rows-were-made-up.md) | A band keeps the rows beside it until its stripes, gaps and shifts have been dealt with | 0.5.0 | fixed |
| [a-slight-decay-spoilt-a-faint-sample](a-slight-decay-spoilt-a-faint-sample.md) | A change of the beam is weighed against what the sample absorbs | 0.5.0 | fixed |
| [a-small-marker-taken-for-a-seam](a-small-marker-taken-for-a-seam.md) | A sound scan with one or two small dense markers was stopped for the order of its frames | 0.4.0 | fixed |
| [a-small-obstruction-was-solved-as-sample](a-small-obstruction-was-solved-as-sample.md) | Something that covered a few percent of the frame for some views was solved as sample | 0.3.0 | open |
| [an-edge-or-a-fringe-taken-for-the-beam](an-edge-or-a-fringe-taken-for-the-beam.md) | Screening took a strip's edge for a falling beam, and missed a beam that sagged and recovered | 0.3.0 | fixed |
| [an-interlaced-sample-taken-for-the-beam](an-interlaced-sample-taken-for-the-beam.md) | In interlaced or coarse scans, a sample that crossed the air was taken for the beam | 0.3.0 | fixed |
| [an-opaque-edge-taken-for-a-seam](an-opaque-edge-taken-for-a-seam.md) | A sound scan with an opaque stub or pin was stopped for the order of its frames | 0.3.0 | fixed |
| [an-opaque-rods-edge-taken-for-a-blocked-beam](an-opaque-rods-edge-taken-for-a-blocked-beam.md) | On a few dozen columns, views in which an opaque rod covered one more column were left out as blocked | 0.3.0 | fixed |
| [an-unfitted-beam-stayed-in-silence](an-unfitted-beam-stayed-in-silence.md) | The run asks about a beam that changed behind a wide sample with little tilt, and about a light bar that passes for one | 0.5.0 | fixed |
| [binning-filled-empty-pixels](binning-filled-empty-pixels.md) | Pixels that counted nothing were given light before they were averaged | 0.5.0 | fixed |
| [blank-darks](blank-darks.md) | Blank darks displaced the real ones | 0.3.0 | fixed |
| [bright-ratio-unhooked-the-monitor](bright-ratio-unhooked-the-monitor.md) | --bright-ratio or separate flats mis-scaled a scan with a beam monitor | 0.5.0 | fixed |
| [darks-of-an-odd-name-were-passed-over](darks-of-an-odd-name-were-passed-over.md) | A scan of counts without darks asks for them, in place of a search for files that look like darks | 0.6.0 | fixed |
| [darks-of-another-exposure](darks-of-another-exposure.md) | Darks of another exposure were subtracted in silence | 0.3.0 | Replaced: Its short exposures, by [what-the-files-recorded-was-ignored](../files/what-the-files-recorded-was-ignored.md) |
| [darks-read-as-flats](darks-read-as-flats.md) | TIFF darks among or beside the flats were neither used nor named | 0.5.0 | fixed |
| [dead-blocks-taken-for-sample](dead-blocks-taken-for-sample.md) | Dead or masked pixels that no flat showed were solved as sample, and gaps that hid the sample passed | 0.3.0 | fixed |
| [dead-rows-beside-a-band-were-solved](dead-rows-beside-a-band-were-solved.md) | Dead rows beside a band were solved as sample wherever a view's shift brought them in; all rows in reach are now searched | 0.7.0 | fixed |
| [declared-fringes-passed-in-silence](declared-fringes-passed-in-silence.md) | Phase fringes spoilt a volume in silence, though the file declared the distance that makes them | 0.5.0 | open |
| [empty-frames-of-a-compact-sample](empty-frames-of-a-compact-sample.md) | Empty projections were kept if the sample covered under a fifth of the frame | 0.3.0 | fixed |
| [faults-that-look-like-a-sample](faults-that-look-like-a-sample.md) | Faults of the beam, the exposure or the references give a wrong volume that no screening can find | 0.3.0 | open |
| [flat-views-of-phase-stayed-in](flat-views-of-phase-stayed-in.md) | Views that ptychography left flat passed for air. They now stop the run. | 0.6.0 | fixed |
| [flats-amid-the-scan](flats-amid-the-scan.md) | Flats taken amid a scan, or averaged over it, mis-scaled every view | 0.5.0 | fixed |
| [fringed-scans-passed-in-silence](fringed-scans-passed-in-silence.md) | Most fringed scans got a poor volume without a word; light above the open beam, chosen in neighbouring views, now shows them without knowing the noise | 0.4.0 | open |
| [gaps-were-filled-before-the-beam-was-fitted](gaps-were-filled-before-the-beam-was-fitted.md) | The small solve that fills a detector's gaps fits a wide sample's beam first | 0.5.0 | fixed |
| [info-saw-less-than-recon](info-saw-less-than-recon.md) | `info` and `plan` screened a sample of a large scan, and missed what `recon` then mended | 0.3.0 | fixed |
| [jumps-of-a-turn-stayed-in-unwrapped-phase](jumps-of-a-turn-stayed-in-unwrapped-phase.md) | Only four views were searched for jumps of 2π. Now all are, and one stop names the spoilt ones. | 0.7.0 | fixed |
| [light-between-narrow-slits-taken-for-gaps](light-between-narrow-slits-taken-for-gaps.md) | Counts between narrow slits were taken for the marks of detector gaps | 0.3.0 | fixed |
| [light-matter-beside-a-bead-passed-for-air](light-matter-beside-a-bead-passed-for-air.md) | Whatever lay under 2% of the peak was air, so a plate beside a dense bead read zero. | 0.7.0 | fixed |
| [lost-frames-that-screening-missed](lost-frames-that-screening-missed.md) | Screening missed lost frames in interlaced, faint and compressed scans | 0.3.0 | fixed |
| [monitor-counted-the-exposure-twice](monitor-counted-the-exposure-twice.md) | A decaying beam made the exposure count twice, or not at all | 0.5.0 | fixed |
| [most-flats-showed-the-sample](most-flats-showed-the-sample.md) | Flats at two levels were averaged if the dim ones were the more | 0.3.0 | fixed |
| [noisy-air-gives-the-beam-a-wrong-level](noisy-air-gives-the-beam-a-wrong-level.md) | A changing beam that is followed in very noisy air can be about 0.3% off in its level, which matters beside a faint sample | 0.6.0 | open |
| [one-damaged-dark-displaced-the-others](one-damaged-dark-displaced-the-others.md) | One torn or half-level dark made screening leave out all the sound ones | 0.3.0 | fixed |
| [paganins-filter-drew-on-cropped-rows](paganins-filter-drew-on-cropped-rows.md) | A band's phase filter ends its rows where they leave the least halo | 0.5.0 | open |
| [paganins-filter-saw-only-the-chosen-rows](paganins-filter-saw-only-the-chosen-rows.md) | A band is read with the rows that its phase filter reaches | 0.5.0 | fixed |
| [pores-in-a-medium-read-as-grains](pores-in-a-medium-read-as-grains.md) | An even medium beside a phase object was taken for air. Under the usual sign it no longer is. | 0.7.0 | open |
| [raw-phase-was-taken-for-attenuation](raw-phase-was-taken-for-attenuation.md) | Phase that was wrapped, or had each view's offset and ramp, was solved as attenuation | 0.6.0 | open |
| [rims-of-starved-shadows](rims-of-starved-shadows.md) | Pixels without light at the rim of a shadow stay dark, and are not repaired from lit neighbours | 0.4.0 | fixed |
| [rows-that-go-dark-are-solved-as-sample](rows-that-go-dark-are-solved-as-sample.md) | Rows, columns or blocks that were dark, bright or frozen in only some frames were solved as part of the sample | 0.3.0 | open |
| [saturated-air-taken-for-gaps](saturated-air-taken-for-gaps.md) | Saturated air was taken for a detector gap, and one overexposed frame or pixel misled screening | 0.3.0 | fixed |
| [scans-without-flats-were-doubted-for-fringes](scans-without-flats-were-doubted-for-fringes.md) | The views' spectrum decides on declared fringes, however few flats there are | 0.5.0 | fixed |
| [slightly-bright-air-stayed](slightly-bright-air-stayed.md) | Air that was 1 to 3% brighter than the flats lowered the density | 0.5.0 | fixed |
| [spare-slices-gave-a-steady-beam-false-gains](spare-slices-gave-a-steady-beam-false-gains.md) | The beam's fit lets layers change freely, since tying them together feigned gains whenever the slab was thicker than the plate | 0.5.0 | fixed |
| [spots-of-several-pixels](spots-of-several-pixels.md) | Bright spots of several pixels stayed in the projections; a few views now settle a rule that each frame applies by itself | 0.6.0 | fixed |
| [stripe-removal-enlarges-the-beam-fits-error](stripe-removal-enlarges-the-beam-fits-error.md) | A sorting stripe filter turns a fitted beam's tiny errors into another volume, which is no further from the truth | 0.5.0 | fixed |
| [the-matching-flats-were-left-out](the-matching-flats-were-left-out.md) | The flats that matched the scan were left out, and brighter ones kept | 0.3.0 | fixed |
| [two-plates-taken-for-a-decay](two-plates-taken-for-a-decay.md) | Two plates on a short arc were "corrected" as a decay, and a curved decay behind a plate was followed wrongly | 0.3.0 | Replaced: By [fitting-the-beam](../../decisions/reading/fitting-the-beam.md) |
| [vo-all-fails-on-sound-scans](vo-all-fails-on-sound-scans.md) | `--remove-stripe-method vo-all` failed on a smooth rod, and made NaN of phase data | 0.3.0 | fixed |
| [zingers-in-the-mean-flat](zingers-in-the-mean-flat.md) | A zinger in one flat or dark went into the mean, and made a ring | 0.3.0 | fixed |
