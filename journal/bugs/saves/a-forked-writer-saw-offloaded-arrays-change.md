---
summary: A forked writer's snapshot of an offloaded array mixed several iterations
status: fixed
release: 0.7.0
---

# A forked writer's snapshot of an offloaded array mixed several iterations

**Found by** an independent test of the clients, which a model ran. A `multiprocessing.Process` saved a state array while the solve went on. Under `memory=`, 62% of the file came from four iterations later.

**Cause.** A child gets a snapshot of private memory, but the offloaded part is a shared mapping of a file.

| Option | Verdict |
|---|---|
| Copy the file at each fork | No: hundreds of gigabytes for each worker of a pool that may never look |
| `MADV_DONTFORK` | No: the child may map something else into the hole |
| Take away the child's access | Built first, and undone. An independent retest, which a model ran, showed that a `Pool` which reads the array then hangs without a word, as its workers die of `SIGSEGV`. That program works in 0.6.0 |
| **Move the parent to a copy before its next band, if a child still has the file** | The child maps the file privately and holds a lock through that mapping. A fork inside a band also hands it copies of the pages in use |

An array that is saved once needs no copy after its first save.

A second retest found four faults in this mend. A page that two bands share was verified against its stale checksum during the copy, which looked like damage; the first test's rows were too large to share one. A second thread was refused, where it now waits. A child's own `bands` waited for the parent's threads. And arrays that are saved once were left out, though they change while they are filled.

**Cost.** One copy of the array on the disk for a child that outlives the next band, and none otherwise. A child that is forked inside a loop rules out an inner loop over the same array while it lives.

**Test.** `test_a_forked_child_and_its_parent_keep_their_own_values`.

**Also.** A child that left the block through `sys.exit` closed the connections that it shares with its parent, whose saves then failed. Only the process that opened the state now closes it. The test is `test_a_forked_child_that_leaves_the_block_ends_nothing`.
