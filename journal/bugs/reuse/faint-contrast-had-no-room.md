---
summary: Faint features' contrast came close to its limit, and passed it in small scans
status: fixed
release: 0.3.0
replaced: Its fix, by [one-rule](../../decisions/reuse/one-rule.md)
---

# Faint features' contrast came close to its limit, and passed it in small scans

**Found by** the project's own measurements (`ringing-at-the-cap.md`), and listed as a bug by the
independent review of the promises, made by a model.

**How it showed.** Plain least squares reached 8.9% at 256 pixels. Of 780 fresh scans of 32 to 64
pixels, ten passed 7%, and the worst changed by 19%.

**Cause.** On a grid under 128 voxels the patches that tell noise from structure are two or three
voxels wide, so a noisy plate measures like an ordinary sample. A settled solve's steps are far under
the cap, so lowering that a little changes nothing. With no hits at all, the narrow state alone still
gave 15%. Beside many markers, the rounding of the first three steps, before they show, gave 11%.

**Fix.** Weak TV, weak weighting and few views get 0.6 of the cap, which had been refused for its
hits. On a grid under 128, a wide sample's cap falls with the square of the width; and a noisy scan,
or a wide one with such settings, gets no hits and a wide state. The first three misses have at least
8 bits. Of 586 fresh small scans, one passed 6%.

**Cost.** `--weighting 0` loses up to 11 points of hits, and the floor in its test went from 50% to
45% (it gets 47%). The first misses send about twice as much.

That one scan, at 12%, needed more: see `bug-markers-showed-too-late.md`.

**Test.** `test_small_scans_keep_room_in_the_contrast` in `tests/cache/test_on_course.py`.

**Layered stacks.** A later review suspected that they come near the limit. Of 178 stacks of 2 to 7 plain layers with faint balls (96 and 128 pixels, 0° to 45°,
10³ to 10⁶ photons), the worst changed a contrast by 4.8%, and the next by 2.8%. Nothing was changed.
