---
summary: An interrupted collect, or a cancel during a submission, left an empty folder of drafts
status: fixed
release: 0.5.0
---

# Empty folders of drafts stayed

- **Found by:** tests of the operator's tools, which a model ran.
- **How it showed:** An interrupted `jobs collect` left an empty `.partial` folder beside its `--out`. A cancel that came while a command made that folder left it too, or gave an error about the output in place of the cancel.
- **Cause:** The collect kept the folder in case the nodes were writing there. The command didn't look at the record after making it.
- **Fix:** The collect removes the folder with `rmdir`, which fails if a draft has begun. The command reads the record again, and removes a cancelled run's folder.
- **Tests:** `test_nor_does_one_that_is_interrupted`, `test_a_cancel_while_the_drafts_folder_is_made_is_named`.
