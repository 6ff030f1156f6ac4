# Results of a client that has closed are lost when nodes join (open)

**Found by** independent testing of the clients, by a model. Of 200 results, 145 were found after two nodes had joined two. Only hits are lost.

**Cause.** When the ring changes, a live client sends its keys to their new shards. Nobody does so for one that has closed.

**No fix has been tried.** The node that keeps such a client's arena would have to publish for it. So there is no cost.

**Test.** `test_a_closed_clients_results_outlast_the_joining_of_nodes` is expected to fail.
