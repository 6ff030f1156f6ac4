---
summary: A true FISTA spoiled a faint channel of its unknown, by up to several times its structure.
status: fixed
release: 0.3.0
replaced: The detection, by [channels-are-declared](../../decisions/own-solver/channels-are-declared.md)
---

# A true FISTA spoiled a faint channel of its unknown, by up to several times its structure.

**Found by** a review by a model, and by independent testing by a model: a faint complex image held as `x[64, 64, 2]` ended 2 to 7% off with its mean removed. The whole array stayed within 1%.

**Cause.** The cap on errors follows the whole input's norm and contrast.

- Where channels are interleaved, the neighbours that measure contrast come from different channels, so the gap between their backgrounds passed for structure.
- A dim channel that is under two fifths of the values doesn't show in `dim_share`.
- The locations of a split operator share one cap, so a dim one was hardly ever computed again.

**Fix.** `keys/channels.py` measures each possible channel by itself: the indices of short axes, and the residues of periods 5 to 8. The faintest sets the cap. Each location of a split operator gets a share of its own, so the others keep their hits.

Of 600 random deblurrings with 2 to 8 channels, 28 had a channel over 2% off, the worst by 578%. Now none has. `"fixed-step"` needs no change: its worst of 300 is 0.25%.

**What failed.** Each channel's standard deviation left 10 of the 600 off, since an empty margin raises it. A measurement that served for eight calls from the start let two early hits through, which cost 2%.

**Cost.** An input with a faint or nearly empty channel gets few hits or none. `benchmarks.reuse.families` and `bright_parts` lose at most one point of hits. A measurement takes 0.25 ms, in every call at first and in one of eight from iteration 56.

**Open.** Of 600 fresh solves, three end 2.7 to 3.5% off in one channel. One is an image of 32 pixels with a margin. In two the channels lie end to end in a flat vector, where a faint one looks like an image's empty margin. Taking a flat vector's eighths for channels cost ordinary samples a fifth to a third of their hits, so we left it out.

A retest by a model found two more:

- [An axis of 17 or more counted as space](a-faint-channel-on-a-long-axis-drifted.md).
- A chunk of up to 16 slices loses all its hits (22 to 28% before) if one slice is noisy air, which looks like a dim channel. That is open. We tried leaving out channels whose variance is over 0.55 of their mean square, as air's is. Air got its hits back. But with another blur for each channel, 13 of 60 dim sparse channels then ended up to 17% off, and 7 of 60 signed ones up to 118%. We undid it, since a wrong channel is worse than lost hits.

**Tests.** `tests/cache/test_channels.py`, with expected failures for the open cases, except the small image.
