---
summary: The 2048³ job on 1,024 nodes of 128 machines, against 256, and with a machine lost
status: stands
release: 0.6.0
---
# A job on 1,024 nodes

Each question was written down before its machines were started.

## The first question: does a team of 1,024 work at all?

Four cores hold about 270 nodes, whose idle timers then fill them, so one machine says nothing of 1,024. Do so many start, solve, save and survive a lost machine, and which steps take longer than on 256?
A grid of 2048 is the narrowest that has two rows for each. A slab of that width fits 32 machines of 8 cores with 32 nodes each. The same machines with 8 nodes each show where a node of the cube spends its time.

## The second question: relays on 256

On 32 machines of 8 nodes, planes go directly, in about 2,500 messages a node and iteration. Through relays on their own machine they would take 400, and no more bytes on any link. Which is faster for the cube?
