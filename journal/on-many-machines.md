---
topic: An iteration of `recon`
summary: What 16, 64 and 1,000 separate machines showed of the new engine
---

# The new engine on many machines

## The first question: 16 machines

The new engine, its reuse rule and the encrypted wire have only run as processes on one machine. There, links are free, cores are equal, and the command
shares its files with the nodes. Is the slab faster than in 3bf9bc0 when none of that holds, in which phases do cores idle, and what does a killed node cost?
Sixteen machines of 4 cores are the fewest that give each node the load of the cube on 64, and the fewest for which the cost of a loss is promised.

## The second question: 1,000 machines against 256

A job on 192 processes survived a kill and gave the right volume, but four cores can't say how long anything takes. Is the cube on 1,000 one-core machines twice as fast as on
256, what does a killed one cost, and do a worker's connections and the registry's traffic stay flat? No smaller cluster answers that. It starts as 256, and grows only if those work.
While it grows, they answer another: does the cache keep its deadline, and gain, on a real network?

The 256 worked, but no cluster of over 500 machines was to be had, so the ratio for 1,000 stays unmeasured. The rest of the question needs only a team of over 256, which relays everything
as 1,000 would: is that route faster than 256 direct nodes, and what do a kill, the connections and the registry cost there? On 441 the busiest node has 5 rows and 3 planes, as on 499.

## The third question: 64 machines

With widths for each piece and thinner halos, four local nodes send as much as 3bf9bc0 does (2.02 GB against 1.97). The targets are set on 64 machines of 4 cores, where the ends are half of the slab's time and
the cube fits. How do the slab and the cube, in memory and with `--memory 2G`, compare with 3bf9bc0 there, and how far is the slab from its exact volume?

The first 64 were given back after one pair, since several lost up to half of their time to their hosts and hid each other from the rule for stragglers. With that mended, the question stands.
