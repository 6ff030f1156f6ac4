---
summary: Under load, a test of fetching ahead could wait for one result until it failed.
status: fixed
release: 0.5.0
---
# A test waits for a fetch that is not repeated

**Found by** a run of `.ci/run`, which a model ran.

**How it showed.** The test below failed with "still not true after 20.0 s". With 56 to 72 copies on 32 cores, its wait stuck in 2 of 900 runs.

**Cause.** A result is fetched ahead at most once. In both runs its key had arrived, but its payload was never stored. Why it wasn't is unknown. The test allows a miss and tries another input, but its wait for the payload raised first.

**Fix.** The wait ends after 6 s and counts as a miss, so the test no longer needs every fetch ahead to succeed. It still needs three hits at the first asking. The product is unchanged.

**A wrong guess.** The background thread might have missed a wake-up. But its queue was empty in the stuck run that recorded it.

**A second search** logged every fetch ahead, in 800 runs on overloaded cores and in 1,800 fetches with six copies to a core. None was lost. The budget for fetching ahead was another wrong guess: 200 hits in a row didn't exhaust it. By the code, a fetch ahead is dropped if it takes over 0.5 s or its node counts as silent, and both are meant to be misses.

**Tests.** `test_a_solve_gets_new_results_in_time_over_a_network_too_slow_to_ask` in `tests/cache/test_news.py`.
