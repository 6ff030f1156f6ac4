# A job that an earlier release began starts again if its registry is lost

**Found by** an independent retest, run by a model. The volume is right, and the old saves stay. **It is not fixed.**

**Cause.** Such a job keeps its old id, and the command asks the disks only for today's.

**Considered, not built.** The command can work out the old id too. But that id leaves out the checks, `--out-on-nodes` and a large scan's chosen frames, which only the lost specification held.
Taking those saves could give another request's volume. Receipts would have to carry the whole specification.

**Test,** expected to fail: `test_an_upgraded_job_resumes_without_its_registry`.
