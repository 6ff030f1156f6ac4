---
summary: A lookup slept while it waited for another node, and a virtual machine's idle core can take milliseconds to wake
status: fixed
release: 0.6.0
---

# A sleeping lookup woke late

**Found by** the fault test "leader paused", on a virtual machine: 17 of 1,120 lookups took over 6 ms, not counting their waits for a core. The limit is 1%.

## A wrong guess

We guessed that lookups waited out their deadline for the paused node, again and again. They don't: a silent node gets one request from each client.
Slow lookups were spread over the whole run, also before the pause. Half of all lookups asked a shard, and slept if it had not answered after 0.4 ms.

## The cause

A core with nothing to run goes back to the host, which must schedule it again. The guest does not count that as a wait for a core.
Here are 5,479 waits of 2 ms of each kind, on four cores of a busy host. The figures say how many ended over 1 ms late:

| The wait | Less its waits for a core | By the wall clock |
|---|---|---|
| Sleeps | 75 | 89 |
| Sleeps for 50 µs at a time | 48 | 72 |
| Spins | 14 | 14 |
| Spins, and yields each time | 18 | 66 |

## The change

To repeat the failure, a preloaded library made one in ten of all sleeps, in every process, end 1 to 6 ms late. These are single runs of the scenario, with about 1,000 lookups:

| After 0.4 ms of spinning, a lookup | Over 6 ms | Hits from other clients, undisturbed |
|---|---|---|
| Sleeps, as before | 14 | 199 |
| Spins on | 1 | 139: it keeps the shard off the core |
| **Yields between polls** | 1, and in three more runs 6, 1 and 0 | 196 |
| Yields from the start | 0 | 233 |

With 35% of sleeps late, the chosen one had 3 and 2. Yielding from the start would give up what the [first 0.4 ms gain](../../decisions/cache-sharing/hot-shard.md) on a busy machine.
Beside four busy loops on four cores, 96.6 to 97.0% of lookups now answer within 5 ms by the wall clock, against 97.2 to 97.4%. Without those loops both reach 99.8% or more.

A process that is confined to one core still sleeps. Its node's cache process may need that core, and a yield does not reach another control group.

## What is left

One lookup in twenty still sleeps, when a thread of its client's takes the interpreter. Those are the ones that were still late.

The host can also take a running core, for up to 3.6 ms in the waits above. The fault tests blamed the cache for that, and one hit that was late in this way would have failed them.
Their recorders now count it as a wait for a core, but only in a call whose thread never blocked. A lookup that sleeps is excused nothing more than before.
