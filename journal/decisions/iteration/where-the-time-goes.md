---
summary: The full job's time on 64 machines, phase by phase, beside the least that they could need
status: stands
release: 0.6.0
---
# Where the time goes

**The question:** version 0.5.0 had never run the 2048³ job. On 64 machines, do they compute, send, write or wait, and how long is the tail?
One machine can't answer that, since its links cost nothing and its cores are all equally fast.
