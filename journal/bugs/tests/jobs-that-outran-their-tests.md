---
summary: A small job could finish its work before a test's kill or command reached it
status: fixed
release: 0.6.0
---

# Jobs that outran their tests

**Found by** CI, where `test_committed_rows_are_not_sent_again` failed once, and then by a search by a model.

**How it showed.** The test kills a node at the eighth of 16 commits, and wants some rows to be sent again. None were.

**Cause.** It killed only the agent. The kernel ends the worker once the agent has gone, and the other nodes go on
until they notice. Each node had queued its commits on a thread of their own, so all 16 were served. The product was right.

**Fix.** The tests were at fault. None has a weaker assertion.

| The race | Now |
|---|---|
| The rest of a job fits into the moment after a kill | The workers are killed with their agent, and that epoch's later commits are lost |
| A job of 1,500 or 10,000 small iterations must outlast a preview, or several commands | `Gate.ajar` lets it make five iterations a second until the test has acted. Unlike a shut gate, it still lets the job answer and give way |
| SIGSTOP has stopped a process. Its other threads run on until one thread gets a core and takes the signal, and etcd once answered meanwhile | The test waits for the stop, or a thread signals itself |
| No sample of a node's memory falls just after the job, when the next worker starts beside the dying one. The sum was once 46 MB too high. The logs' times fit that cause, but the sample was not kept | Only samples from before the job's end are added to its worker's peak |
| Two tests count hits under the real 5 ms deadline | They lift it, like their neighbours. One now wants all 500 hits, not half |
| One case took 114 s under load, against a timeout of 300 | Its 12 seeds are three cases |

## What the search tried

| Method | Tests | Found |
|---|---|---|
| Each test's processes paused at random for 5 to 200 ms, on crowded cores, with AVX2 instead of AVX-512 | 9,200 | No failure by chance. One test needed many cores |
| The same, three times a second, on quick tests with threads or sockets | 1,850, twice | [A deadlock in the product](../commands/ctrl-c-could-freeze-the-calling-program.md) |
| The default deadline set to 1 ns, so that a test fails if it depends on it | The cache's | The two above. The others that failed use a made-up clock, or try until they hit |
| Both sides of every `<` in an assertion recorded, over repeated runs | All of these | The thinnest margin that varies is a worker's memory in the examination: 1.4%, with a spread of about 0.3% |
| Saves made due at random iterations | 1,000 in files with cached jobs | A cached job clears its debts before a save, so its last bits depend on when the clock asks for one. One test compared two such volumes bit for bit, and now gives `save_every`. The floors on hits keep a third of slack |

Reading found the races of the first two rows, and repeating did not: a rate of one in a hundred hides in five runs.
