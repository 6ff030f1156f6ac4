---
summary: A FISTA names its channels with `channels=`, and none is detected
status: replaced
release: 0.4.0
replaced: By [be-told-the-detail](be-told-the-detail.md)
---
# Channels are declared

## The problem

A faint channel beside a bright one needs a lower cap on errors. Detection tried every short axis, four periods and the complex parts. It missed channels that
lie end to end, along long axes or at one location (up to 39% off). And it [took noise and air for channels](../../bugs/own-solver/noise-passes-for-a-faint-channel.md), which cost sound volumes all their hits.
A faint texture can have the statistics of noise, so the values can't settle it.

## Options

Through `wrap`, on 24 solves with a faint channel and 20 ordinary ones:

| Option | Off course | Hits in the ordinary solves |
|---|---|---|
| Detection | 13 | 31% |
| A guard on each element's own step | 8 | 24% |
| The gates of `"fixed-step"` | 0 | 8% |
| The user names the channels | 0 | 31% |

We took the last. Leaving the keyword out is not `None`: that would keep the wrong answers of old programs. Nor does it raise, which would stop them. Only identical inputs hit, with one warning.

## Details

- A number doesn't say whether a flat vector's channels lie end to end or are interleaved, so both layouts are measured. The wrong one can only cost hits.
- Complex parts have no axis, so `"complex"` names them.
- A sparse channel can have no pair of values that are both off zero, and passed for one with nothing to measure. Its spread now bounds its structure.
- Measuring a single quantity as one channel failed: an image of two levels with a little noise got 0.003 of the cap. `wrap` measures nothing under `None`.

**Test.** `tests/cache/test_channels.py`, whose six expected failures now pass.
