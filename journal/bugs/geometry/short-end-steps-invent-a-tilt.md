---
summary: A sound untilted half turn with short steps at its ends was told to use a tilt of about 4°
status: fixed
release: 0.3.0
---

# A sound untilted half turn with short steps at its ends was told to use a tilt of about 4°

Found by the independent test of clients, run by a model: repeated frames with encoder readings 0.002° apart,
or a fly scan's ramps. With `--no-checks` a roll was invented.

The two outermost gaps were taken for the scan's step. So the ends didn't count as facing each other, and a tilt
of 0 had no evidence against a chance fit. Now a view within a third of the usual step of an end is not its
neighbour, and the ends may fall short by four usual steps. It costs nothing.

Test: `test_short_steps_at_the_ends_of_a_half_turn_invent_no_tilt_or_roll`.
