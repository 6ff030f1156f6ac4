---
summary: `jobs collect` takes over an earlier `--memory` only if the job fits in it
status: fixed
release: 0.5.0
---

# A refused `--memory` blocked `jobs collect`

- **Found by:** an independent test of the operator's tools, which a model ran.
- **How it showed:** A stopped job was run again with too little `--memory`, and refused. From then on `jobs collect` asked for more, though it has no such option.
- **Cause:** It gives its nodes the limit of the last ones that ran in the work folder.
- **Fix:** It does so only if the job fits. Otherwise they have the machine's memory, as after a launcher's ranks.
- **Test:** `test_a_work_folder_is_collected_within_its_memory_limit`.
