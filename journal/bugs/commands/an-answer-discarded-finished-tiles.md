---
summary: Answering one tile's question failed all finished tiles as made with other options
status: fixed
release: 0.7.0
---
# An answer discarded finished tiles

**Found by** an independent test, which a model ran.

**How it showed.** One tile of four asked about the beam. With `--beam steady`, the three finished ones needed `--overwrite`, although the error had promised to keep them.

**Cause.** An answer is part of every job's identity, whether or not it changes that scan.

**Fix.** If a volume's request differs only in answers, the batch screens the scan both ways, and skips it if all that the nodes would be told is equal. An axis or a roll that equals the one that was found counts as such an answer.

**Cost.** Two screenings of each finished scan, once.

**Tests.** `test_an_answer_discards_only_the_volumes_that_it_changes`.
