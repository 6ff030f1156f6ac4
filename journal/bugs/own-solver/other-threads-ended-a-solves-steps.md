---
summary: Solves in threads on one client raised `IndexError`, and a second solve's operator began at the first one's end
status: fixed
release: 0.7.0
---

# Other threads ended a solve's steps

**Found by** an independent test, which a model ran. Three or four of eight solves crashed.

**Cause.** `next_iteration` advanced every operator of the client, and released locations whose calls were under way. A new operator was told of all earlier marks.

**Fix.** A thread's mark goes to the operators that it uses, if it uses any. A location in a call is never forgotten. A new operator counts only its thread's marks, modulo the announced length.

**Cost.** None.

**Test.** `tests/cache/test_separate_solves.py`.
