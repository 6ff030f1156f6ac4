---
summary: Messages take NumPy's scalars
status: fixed
release: 0.5.0
---
# A NumPy integer crashed nodes without shared files

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** On nodes with `--memory` that don't see the scan, a wide, off-centre or gapped scan ended in a `TypeError`.

**Cause.** The margin's fit indexes frames with a NumPy integer. Without kept frames, that reached a message, which msgspec refused.

**Fix.** The one encoder of messages converts NumPy's scalars, so no caller has to.

**Tests.** `test_nodes_with_a_memory_limit_and_no_shared_files_solve_a_wide_scan`.
