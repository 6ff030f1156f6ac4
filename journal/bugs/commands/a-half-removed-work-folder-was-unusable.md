---
summary: A kill while a private cluster was being removed made its work folder unusable
status: fixed
release: 0.3.0
---

# A kill while a private cluster was being removed made its work folder unusable

**Found by** the second independent test of the operator's tools, run by a model.

**Cause.** The registry's three folders were made again only if the last of them was missing.

**Fix.** Any that is missing is made. **Cost.** None.

**Test.** `test_a_folder_whose_removal_was_cut_short_can_be_used` in `tests/cluster/test_damaged_folders.py`.
