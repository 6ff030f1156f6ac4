---
topic: An iteration of `recon`
summary: What 16 and 64 machines say of the finished engine, and the limits that stop its targets
---

# The finished engine on separate machines

## The question for 16 machines

On 32 cores the job is about 1.4 times as fast as 3bf9bc0, but [single pairs on machines](on-many-machines.md) showed almost no gain. Processes on one machine share a disk and have free links, so they can't say why.
With a disk and a link for each node, how does the slab compare with 3bf9bc0, in memory and with `--memory 2G`? What do rounding and hits each give? What does a node killed while offloaded cost,
and what does a doubled team gain? Sixteen machines of 4 cores are the fewest that give each node the cube's load on 64, and the fewest for which the last two are promised.

## The question for 64 machines

The slab's target and the README's row are stated for 64 machines, where the ends are nearly half of the job and the slowest machine is slower than that of 16. One pair had run there, and no exact solve.
What do three pairs in turn and `--no-cache` take, and is the end really slower than 3bf9bc0's? The order within the pairs is reversed this time. The cube follows only if time is left.
