---
summary: On a full disk, `--restart` deleted the saves although the command was then refused
status: fixed
release: 0.3.0
---

# On a full disk, `--restart` deleted the saves although the command was then refused

The independent test of that fix, run by a model, gave a `--report` in a missing folder, or too little `--memory`. Room has to be made before the nodes start, and so before the driver's checks. The report, the thickness and the least memory of any team are now checked there too. What depends on the nodes that do start can still refuse the command afterwards. It costs nothing.

Test: `test_a_restart_makes_room_on_a_disk_that_the_jobs_saves_have_filled`.
