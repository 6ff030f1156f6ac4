---
summary: A collect that was killed left the job writing to the collect's output, and over a volume there
status: fixed
release: 0.6.0
---

# A killed collect left the job writing to its output

- **Found by:** one failure of a test of signals, and then a model's script that sent two signals, or SIGKILL.
- **How it showed:** The job later replaced the volume at the collect's `--out`, although the user had stopped the collect, and never wrote its own.
- **Cause:** The collect stored its outputs in the job's specification, and only its own process could put the old ones back.
- **What failed before:** Undoing that on errors, and then on SIGTERM and SIGHUP. A second signal cuts the undoing short, and SIGKILL allows none.
- **Fix:** Neither the registry nor the nodes learn a collect's paths. Before it writes, the leader asks whether a collect answers. If so, every block and the
  final rename go through that process, which maps the job's paths to its own. If it ends, fails or is silent for 10 s, the team writes again in the same epoch, to the job's own paths.
  Ending the epoch would have been simpler, but a lone node has no save, and its scan may be lost.
  A job that had stopped, and that only the collect started, writes nothing by itself: another job may have its path by now.
- **A loss found while attacking that:** If the first command died in the middle of the writing, the collect lacked its draft, and the epoch was ended. A lone node then lost the solved volume. That too is now written again in the same epoch.
- **A collect could still fail its job,** as a run of the tests under `nohup` showed. The collect ignored SIGHUP, and after a minute the held job began a new epoch without a save.
  Its leader asked the collect for the mean flat, got "needs its scan", and failed, though it could see the scan itself. That also explains the first failure.
  A collect now leaves such requests unanswered. The job reads its own scan or waits for its command, and only the collect ends.
- **A paused command passed off an older volume,** as an independent tester, a model, found in 0.5.0 too. A collect took its job meanwhile and removed its folder of drafts.
  The command took that for its own volume having been named, and ended with status 0. It now also wants its own path in the report.
- **Options not taken:** Outputs in the orders, with a lease, would let nodes write directly. But a node can rename just after the lease has ended.
- **Cost:** A collected volume passes through one process, even where the nodes see its folder. SIGKILL during the writing leaves a hidden `.partial` folder.
- **Tests:** `tests/recon/command/test_collecting.py`, with three signals, and with a collect that dies or fails as it writes or renames.
