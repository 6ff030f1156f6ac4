---
summary: Power loss during saves, and delay and loss on links, on separate machines
status: stands
release: 0.6.0
---
# Real power loss and bad links

**The question:** do the saves hold when machines really lose what they had not synced, and does a job get through links that really delay and drop packets?
On one machine a killed process keeps its page cache, and a relay imitates a link without TCP's own reaction to it.

These runs are of 282395f5, on 16 AMD EPYC virtual machines of 4 cores, and one of 8 for etcd and the command. There was one run of each.
A power loss killed a machine's programs without closing their connections, and dropped every write that had not been synced. The programs were started again 3 s later.
`benchmarks/state/timeline.py` recorded each save that the job announced.

## Power loss

The job was a 768²×192 chip with `--no-cache` and 150 iterations, so that its volume could be compared bit for bit. Undisturbed, it took 102 s.

| What lost power | Saves | The last save announced before each loss | The job went on from | Volume |
|---|---|---|---|---|
| One random node, seven times in 131 s | After every iteration | 2, 9, 14, 20, 30, 38, 43 | The same | The same bits |
| All 17 machines at once, three times | After every fourth | 24, 64, 112 | 28, 68, 112 | The same bits |

The first job took 353 s with its 146 saves. It took each node back after its first loss or as soon as that paid, and left out the two that failed twice.
The second job's volume was also whole after a fourth loss, some seconds after its command had ended.

## Bad links

The job was a 1280²×320 chip with default settings.

| Links | Seconds | Ratio | What the job did | From the first volume |
|---|---|---|---|---|
| As they came | 72 | | | |
| One node lost 5% of the packets that it sent | 83 | 1.15 | Named that node within 17 s, and kept it | Under 0.00001% |
| One node had 100 Mbit/s | 89 | 1.23 | Left it behind before the set-up | 0.0008% |
| All had a round trip of 20 to 25 ms, and lost 0.5% each way | 93 | 1.29 | Left a slow machine behind at iteration 15 | 0.0008% |

These links carry packets of up to 60,000 bytes. The same share of small packets lost would cost more.

## What went wrong

- **The command did not say why it had resumed.** The reason that named the slow link stood only in `RUN.json`. The closing lines now give it.
- **Healthy links were named as losing packets** in most runs, without any other effect. The tunnels between these machines may really drop packets under load, which we did not measure apart.
