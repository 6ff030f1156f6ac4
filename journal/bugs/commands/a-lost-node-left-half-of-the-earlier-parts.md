---
summary: Under --out-on-nodes --overwrite, a cancel after a lost node left neither volume whole
status: fixed
release: 0.7.0
---
# A lost node left half of the earlier parts

**Found by** an independent test, which a model ran.

**How it showed.** One node was lost after it had written its draft. The other replaced its earlier part, and a cancel then left one new part and one old.

**Cause.** Each node renames over its earlier part after one barrier, and nothing kept that part until the job was done.

**Fix.** The earlier part is moved to a hidden name beside it. The node's agent deletes it once the job is done, and puts it back after a cancel. Until either, the usual names can hold parts of both runs.

**Cost.** The earlier parts take their room for about a second longer.

**Tests.** `test_an_earlier_part_stays_until_the_run_that_took_its_name_is_done`.
