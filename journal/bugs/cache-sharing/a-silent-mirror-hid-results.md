---
summary: After a long network cut, a client's copy of a hot scope hid new results for good
status: fixed
release: 0.5.0
---

# A silent mirror hid results

- **Found by:** an independent test, which a model ran.
- **How it showed:** A reader was cut off for 135 s. Afterwards a writer's `flush()` was True, but the reader missed 3 to 6 of 8 results for as long as it kept asking. A new client saw all.
- **Cause:** The shard had ended the mirror's feed, and its reset was lost. The client never sends on that link, so it took silence for no change, and never asked the shard.
- **Fix:** A shard sends each subscriber a change, or none, every second. After 2.5 s without one, or while a feed is missing or loading, what the copy lacks is asked of the shards. After 10 s the feed is made anew.
- **Cost:** A small message a second for each feed. Its kind is not new.
- **Test:** `test_a_mirror_whose_feed_has_fallen_silent_hides_no_result`.
