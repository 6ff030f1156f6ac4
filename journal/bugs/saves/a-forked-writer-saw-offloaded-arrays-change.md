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
| Move the parent to a new file at its next `bands` | No: a fork inside a band would still see changes, and it needs the disk twice |
| `MADV_DONTFORK` | No: the child may map something else into the hole |
| **Take away the child's access** | Its read fails, and never gives other values |

Arrays that are saved once don't change, so children still read them.

**Cost.** A child that read an offloaded array while its parent waited now needs a copy.

**Test.** `test_a_forked_child_never_sees_an_offloaded_array_change`.

**Also.** A child that left the block through `sys.exit` closed the connections that it shares with its parent, whose saves then failed. Only the process that opened the state now closes it. The test is `test_a_forked_child_that_leaves_the_block_ends_nothing`.
