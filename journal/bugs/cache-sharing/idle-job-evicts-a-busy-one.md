---
summary: A job that stored nothing evicted another job's needed entries
status: fixed
release: 0.3.0
---

# A job that stored nothing evicted another job's needed entries

**Found by** the independent test of the cache, run by a model.

**Showed as** hits falling from 100% to 32%, with 63 of 256 MB in use.

**Cause.** The node shared its memory by what clients might hold, which by default is all of it.

**Fix.** A client reports what it needs: twice what it holds, what it has reserved, or, for a minute after it has run out of room,
all that it wants. Needs are met alike, and the rest is shared out, so quotas still add up to the limit. Use alone would starve a
client whose first result is larger than its quota. The old test of equal shares used idle clients; they now fill their memory.

**Cost.** Beside a busy job, a new one may have puts refused for about half a second, until its quota has grown.

**Test.** `tests/cache/test_homes.py`: `test_idle_jobs_leave_a_busy_one_its_entries_until_they_need_room`.
