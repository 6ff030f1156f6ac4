---
summary: With the registry down, an `--out-on-nodes` job failed at its end if a node had no part
status: fixed
release: 0.5.0
---

# A node without rows failed the end of a job

- **Found by:** a model's reading of the code.
- **How it showed:** With etcd down, `--out-on-nodes --region 0:16,0:16` on two nodes ended in a `FileNotFoundError`, though the parts were whole.
- **Cause:** Each node noted that its parts were to be kept. One whose rows all lie outside the region, or in a wide sample's margin, has none.
- **Fix:** Such a node only joins the barriers.
- **Test:** `test_a_job_that_keeps_its_parts_on_the_nodes_finishes_while_etcd_is_down[has a node without rows]`.
