# Clusters and their machines

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-registry-for-a-thousand](a-registry-for-a-thousand.md) | A large roster passes from agent to agent, and workers far back in line seldom read the registry | 0.4.0 | stands |
| [a-thousand-nodes](a-thousand-nodes.md) | The 2048³ job is right on 1,024 nodes and survives a lost machine, once a window bounds each machine's bytes in flight | 0.6.0 | stands |
| [admitting-jobs](admitting-jobs.md) | Jobs queue for memory and disk | 0.1.0 | stands |
| [blocks-for-a-thousand](blocks-for-a-thousand.md) | Blocks in x would save a team of 1,000 about 25 ms of an iteration, so it keeps its rows and groups them by machine | 0.6.0 | stands |
| [encrypted-records](encrypted-records.md) | Between machines the whole stream travels as AES-GCM records, cached results too | 0.4.0 | stands |
| [forking-nodes-from-one-launcher](forking-nodes-from-one-launcher.md) | Import once, then fork every node | 0.1.0 | stands |
| [limits-and-names](limits-and-names.md) | Heed `ulimit`, and take names that are not UTF-8 | 0.2.0 | stands |
| [many-peers](many-peers.md) | Workers talk over our own mesh, on epoll | 0.2.0 | Replaced: Its reading of the roster, by [a-registry-for-a-thousand](a-registry-for-a-thousand.md); its exchange on large teams, by [two-level-exchange](two-level-exchange.md) |
| [membership-without-heartbeats](membership-without-heartbeats.md) | A row for each node, and neighbours that watch each other | 0.1.0 | stands |
| [nfs-visibility](nfs-visibility.md) | How to see another machine's new files on NFS | 0.1.0 | stands |
| [one-small-transport](one-small-transport.md) | Timeouts in the kernel, and a handshake of one round trip | 0.1.0 | stands |
| [other-pythons-and-compilers](other-pythons-and-compilers.md) | Build with older GCC, clang and conda-forge's Python | 0.1.0 | stands |
| [priorities](priorities.md) | High jobs suspend others at a save, small ones run as guests, and a long queue costs the registry next to nothing | 0.6.0 | stands |
| [two-level-exchange](two-level-exchange.md) | A large team exchanges its planes through relays in about √N groups, and a save has a tile for each row | 0.4.0 | stands |
| [which-tasks-work-together](which-tasks-work-together.md) | A roll call finds the tasks that run one command | 0.1.0 | stands |
