---
summary: An error in one waiting job's plan stopped the queue for everyone
status: fixed
release: 0.7.0
---

# An error in one waiting job's plan stopped the queue for everyone

**Found by** an independent record of a cluster, which a model ran. After a drain, a queued backprojection had to offload, and its plan divided by zero. Every pass over the queue then raised, in every user's command.

**Fix.** Any error in planning a job counts as something that this job lacks, and its command shows it. Smaller jobs pass it as guests.

**Test.** `test_an_error_in_one_jobs_plan_stops_no_other`.
