---
summary: A kill while `--no-checks` took over a refused solve left a hidden draft for good
status: fixed
release: 0.3.0
replaced: The take-over, by [doubtful-volumes](../../decisions/job/doubtful-volumes.md)
---

# A kill while `--no-checks` took over a refused solve left a hidden draft for good

- **Found by:** an independent retest, run by a model.
- **How it showed:** The next command wrote the volume, but the refused job's `.partial` folder stayed beside it. After a slightly earlier kill, so did its saves and the work folder.
- **Cause:** Only the command that moved the save cancelled the refused job.
- **Fix:** Every `--no-checks` command cancels the stopped run that its own was taken from. The two share a random ending.
- **Cost:** A resumed take-over cancels that run once more.
- **Test:** `test_a_kill_during_the_take_over_leaves_nothing_behind`.
