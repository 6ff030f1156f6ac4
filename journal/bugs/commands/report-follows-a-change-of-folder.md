---
summary: A relative `report` followed the calling program's change of folder
status: fixed
release: 0.3.0
---

# A relative `report` followed the calling program's change of folder

- **Found by:** the independent test of the clients, run by a model.
- **How it showed:** `reconstruct(report="run.json")` wrote it to the folder that was current at the end.
- **Cause:** Relative paths were resolved where they were used.
- **Fix:** `reconstruct` makes the output, report, work folder and cluster absolute when it is called.
- **Cost:** None.
- **Tests:** `test_paths_count_from_the_folder_of_the_call`.
