---
summary: An untilted scan passed with a span that was a tenth off
status: fixed
release: 0.3.0
---

# An untilted scan passed with a span that was a tenth off

- **Found by:** a model's tests of [the fix for doubled spans](a-half-turn-listed-as-a-full-one.md). Partly mended.
- **How it showed:** 154 of 240 untilted scans whose stage turned 0.9 or 1.1 times as far as listed were not stopped.
- **Cause:** Only a factor of two was tried.
- **Fix:** `span.stretch` looks for the first view's mirror image within 45° of where it is listed. The run stops, and names the factor, if views that far apart
  match far better than the listed ones, from several starts, and only when mirrored. Now 81 of the 240 pass.
  Over 9,000 fresh sound scans gave no such stop. They had lattices, gears, mirror planes, opaque parts, drifts, rolls and uneven angles.
- **What failed:** Two sound gears among 1,400 scans were stopped at first, since an odd number of teeth gives mirror images at many angles. Now views must not repeat after the angle in dispute.
- **Still open:** A stage that turned under 180° has no facing views. Faint, plain and symmetric samples are missed too, as are lists with a gap of over 11° or more than a turn.
  The named factor can be 0.03 off, and more for a gear.
- **Cost:** Up to about 130 small correlations, for an untilted scan whose views don't agree very well.
- **Tests:** `tests/lamino/test_wrong_span.py`, with an expected failure.
