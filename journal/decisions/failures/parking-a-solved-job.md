---
summary: A solved job that lacks its command saves its last iteration and gives up its nodes, until a command or a collect fetches the volume
status: stands
release: 0.6.0
---
# Parking a solved job

**The problem.** Where only the command sees the output, a job whose command was lost kept its solved volume in memory, and its room in the queue. After an hour it failed.
If another job was waiting, it was [sent back](jobs-that-nobody-watches.md) after 120 s, lost all since its last save, and solved that again at its next turn, to the same end.

| Option | Against it |
|---|---|
| Write the volume as parts on two nodes' disks | A second kind of replicated file, with its own repair, scrubbing and draining |
| Save the last iteration, and stop the job in its record | A command that was only paused wakes to a stopped job. The queue would also forget who has the output's path |
| **Save the last iteration, and park the job's ticket** | The save is 18 bytes a voxel with the data term, where the volume has 4. Fetching needs nodes with the job's least memory, and a load |

A save already has two copies, which the agents guard and a drain moves, so parking adds about 40 lines. A command renews its ticket whenever it hears nothing for 2 s, and that alone wakes the job.

**Races.** A command may come just as the leader parks the job, so that the agents never see it switched off. The leader therefore waits only 5 s to be ended, and otherwise writes again.

**Limits.** A lone node has no save, and waits as before. So does a job whose last save fails. A filtered backprojection saves only to be parked, so the queue has reserved no disk for that.

**Tests.** `tests/recon/recovery/test_parking.py`: a later job runs meanwhile, a holder is killed, and the volume is fetched with no iteration done again.
