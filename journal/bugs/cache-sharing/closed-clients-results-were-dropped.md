---
summary: A node dropped closed clients' results although it had the memory, and their heirs exceeded theirs
status: fixed
release: 0.5.0
---
# Closed clients' results were dropped

**Found by** two independent tests, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| Of 160 short clients, the first 32 lost their results in an 8 GiB cache | A node kept 128 arenas at most | Memory and the system's limits decide. An arena that a closing client leaves empty goes at once |
| A client that closed with a full cache left 0 of 371 results | Trimming its arena needed a lock that the client held until it was answered, so the whole arena went | A leaving client says which results it still uses in place, and the node trims around them. 362 of 370 stayed |
| Of 28,000 small results, under 12,000 hit elsewhere after a clean close | Closing gave the unpublished ones a quarter of a second | It goes on for as long as the backlog shrinks |
| After a trim, a third of the remaining results missed at times | Fetching a trimmed result made the reader avoid the whole arena for a second | The node says whether the arena or only that result is missing |
| An idle client with `memory="4M"` grew by 178 MiB | It copied all the keys that its job's closed clients had left on its node | It takes a quarter of its memory's worth, and counts that. The index finds the rest |

**Cost.** A report takes its node time in proportion to the arenas that it keeps. Closing takes as long as publishing needs, or a second more beside a silent shard.

**Tests.** `tests/cache/test_flushed_results.py`.
