---
summary: An offloaded cached solve keeps only its gradient and rounds its steps, since ledgers cost more bytes than their hits save
status: stands
release: 0.6.0
---

# No ledger on a disk

## The problem

[With a tenth of the state in memory](bytes-with-a-tenth.md), an iteration moved 64 bytes a voxel when exact, and 56 to 89 cached. Time follows those bytes.
