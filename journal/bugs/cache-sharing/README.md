# Bugs of the cache across nodes

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-closed-arena-kept-a-late-page](a-closed-arena-kept-a-late-page.md) | A closed client's arena could keep a huge page that was brought in just after it had been freed | 0.3.0 | fixed |
| [a-closed-clients-keys-can-be-lost](a-closed-clients-keys-can-be-lost.md) | A closed client's node keeps its small results whole, and offers its keys again when a shard regains memory | 0.5.0 | fixed |
| [a-locations-inputs-evicted-each-other](a-locations-inputs-evicted-each-other.md) | With three inputs at each location and room for 69% of the results, only 10% of the calls hit | 0.7.0 | fixed |
| [a-near-result-hid-an-identical-one](a-near-result-hid-an-identical-one.md) | Where only identical inputs hit, a client's own near entry kept it from finding another node's identical one | 0.5.0 | fixed |
| [a-paused-client-swelled-its-node](a-paused-client-swelled-its-node.md) | A cache process of 64 MB grew by 459 MB while a client that mirrored 48 locations was paused | 0.7.0 | fixed |
| [a-search-among-like-inputs-took-half-a-second](a-search-among-like-inputs-took-half-a-second.md) | A batch of lookups among 10,000 inputs with a common part took up to 460 ms | 0.7.0 | fixed |
| [a-silent-mirror-hid-results](a-silent-mirror-hid-results.md) | After a long network cut, a client's copy of a hot scope hid new results for good | 0.5.0 | fixed |
| [a-sleeping-lookup-woke-late](a-sleeping-lookup-woke-late.md) | A lookup slept while it waited for another node, and a virtual machine's idle core can take milliseconds to wake | 0.6.0 | fixed |
| [client-of-a-dead-node-kept-a-sixteenth](client-of-a-dead-node-kept-a-sixteenth.md) | A client that connected just after its node had died kept a sixteenth of its memory for good | 0.3.0 | fixed |
| [closed-clients-results-were-dropped](closed-clients-results-were-dropped.md) | A node dropped closed clients' results although it had the memory, and their heirs exceeded theirs | 0.5.0 | fixed |
| [connect-needs-the-registry](connect-needs-the-registry.md) | `connect` stalled for ten seconds and raised while the registry was down | 0.3.0 | fixed |
| [displaced-keys-stayed-in-the-heap](displaced-keys-stayed-in-the-heap.md) | A client of 256 MB took 495 once large results had displaced small ones | 0.7.0 | fixed |
| [dropped-listings-made-no-room](dropped-listings-made-no-room.md) | A node dropped closed clients' results to make room for listings that it dropped too | 0.5.0 | fixed |
| [flush-true-for-unreadable-results](flush-true-for-unreadable-results.md) | `flush()` was True for results that no other node could read | 0.3.0 | fixed |
| [flush-trusted-its-own-view-of-the-shards](flush-trusted-its-own-view-of-the-shards.md) | `flush()` said True after a cache process had restarted, or while only this client avoided one | 0.3.0 | fixed |
| [flush-was-true-beside-a-paused-shard](flush-was-true-beside-a-paused-shard.md) | `flush()` said True while a node that indexes the results was paused | 0.3.0 | fixed |
| [flushed-results-were-invisible](flushed-results-were-invisible.md) | Results that flush had confirmed could not be found by other clients, in eight ways | 0.5.0 | fixed |
| [idle-job-evicts-a-busy-one](idle-job-evicts-a-busy-one.md) | A job that stored nothing evicted another job's needed entries | 0.3.0 | fixed |
| [index-forgets-a-running-job](index-forgets-a-running-job.md) | The index dropped a running job's keys after ten quiet minutes | 0.3.0 | fixed |
| [joining-nodes-lose-closed-results](joining-nodes-lose-closed-results.md) | Results of a client that has closed are lost when nodes join | 0.3.0 | fixed |
| [kept-result-keeps-the-arena](kept-result-keeps-the-arena.md) | One kept `copy=False` result kept all of its closed client's memory | 0.3.0 | fixed |
| [killed-clients-results-are-lost](killed-clients-results-are-lost.md) | A killed client's cheap results were lost, however old they were | 0.3.0 | fixed |
| [lookup-and-put-never-stepped-aside](lookup-and-put-never-stepped-aside.md) | Results of 4 MB that never hit cost 2 to 3 times their time through `lookup` and `put` | 0.7.0 | fixed |
| [mirrors-use-up-descriptors](mirrors-use-up-descriptors.md) | Mirrors used up the descriptors of the solver and of the cache process | 0.3.0 | fixed |
| [paused-cache-lifts-the-memory-limit](paused-cache-lifts-the-memory-limit.md) | While a cache process was paused, each new client took all of `--cache-memory` | 0.3.0 | fixed |
| [queues-kept-evicted-entries](queues-kept-evicted-entries.md) | A client of 64 MB grew by up to 660 MB, since its queues kept evicted entries | 0.7.0 | fixed |
| [shard-tables-are-not-counted](shard-tables-are-not-counted.md) | A cache process grew by 260 MB under a limit of 64 with 12,000 scopes | 0.3.0 | fixed |
| [unsent-keys-were-sorted-for-ever](unsent-keys-were-sorted-for-ever.md) | While no shard answered, a client's thread took 40% of a core to retry its keys | 0.7.0 | fixed |
