---
summary: After an upgrade, the nodes finished an earlier release's spoilt job by themselves
status: fixed
release: 0.3.0
---

# After an upgrade, the nodes finished an earlier release's spoilt job by themselves

- **Found by:** an independent retest, run by a model.
- **How it showed:** `cluster up` resumed a 0.2.0 job of a wide plate with false layers, and published it, 36% from a fresh solve.
  The command then said only "already exists".
- **Cause:** Only the command judges a stored job, and a standing cluster needs no command to go on.
- **Fix:** A worker stops any job whose specification an earlier release stored, and keeps its saves. `cluster up` names it.
  The command screens the scan, and either stores a new specification or starts afresh. Repeating the command's rules on the
  nodes would not do: a misread scan shows only in screening, and the nodes may not see the scan.
- **Cost:** After an upgrade, each unfinished job needs its command once.
- **Tests:** `tests/recon/upgrade/test_released_faults.py`, on real jobs of those releases.
