---
summary: Screening missed lost frames in interlaced, faint and compressed scans
status: fixed
release: 0.3.0
---

# Screening missed lost frames in interlaced, faint and compressed scans

Found by `python -m benchmarks.screening faults` and `compressed`.

| Cause | Fix |
|---|---|
| In an interlaced scan of a plate, neither order had a calm history before the jump | Three frames in a row that are each darker than the views beside them are lost |
| At 25 photons, no single patch tells a flat from a faint sample | The mean of the patches is asked too |
| Compressed scans were sampled, and interlaced frames' sizes hint at nothing | A job decodes every frame |

docs/performance/files.md has the counts. Two dark frames in a row were tried first, and took sound views from a plate that turns edge-on.

**Cost.** Such a scan is decoded once more, by the command. A beam that was interpolated between samples is now measured, so that stored job starts afresh.

At first, scans over 1 GiB were still sampled, and flats that compress like the projections fell between the samples. Now they are decoded too.

**Test.** `test_planted_faults_are_found`.
