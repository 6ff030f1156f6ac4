---
summary: A late answer could have been added to a total that had just started afresh
status: fixed
release: 0.3.0
---

# A late answer could have been added to a total that had just started afresh

**Found by** the model that let a solve become undamped part of the way through, on reading its
change. No release could reach it: an undamped solve had too low a cap for late answers.

**Fix.** A fresh start drops what is overdue, and only a damped solve's answers may be late.

**Test.** `test_an_undamped_solve_has_no_late_answers` in `tests/cache/test_planner.py`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
