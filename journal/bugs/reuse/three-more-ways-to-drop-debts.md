---
summary: Debts were dropped under weak TV and on a late lengthening, and a GPU reported no peaks; a damaged entry still drops them, which was measured to be harmless
status: fixed
release: 0.7.0
---
# Three more ways to drop debts, and a GPU's peaks

**Found** by an independent review, which a model ran, of what [the first cure](stopped-solves-dropped-their-debts.md) had left.

| Where | Fix | Cost |
|---|---|---|
| The regular fresh starts under a TV weight of 0.3 | Those weights are solved exactly, and the fresh starts are gone | The cache, at weights from 0.1 to 0.3 |
| A lengthening in the last two iterations made the solves anew | They go on until their last step, and that step clears their debts | 0.4% more bytes on a chip of 320²×64, with the levels' planes |
| A damaged entry | None. See below | |
| A GPU reported no peaks, so [its codes overflowed](dense-parts-overflowed-their-codes.md) | The host reads the peaks from the codes that pass through it. On three scans the widths then matched a CPU's in all but one iteration | Short solves on GPUs now travel whole, as on a CPU |

**After damage** the debts can't be repaid, since the damaged ledger holds them. Going back to the save would undo [an earlier fix](a-damaged-entry-rolled-recon-back.md), so we measured first.
Seventy scans dropped their debts twice each, at random iterations. The worst spot foresaw 1.3% in the median. One scan foresaw 10% and measured 6%, but had a range of 27 at 40°, and so is solved exactly. The next foresaw 7% and measured 2%, and all others under 3.5%.

**Tests.** `test_a_solve_that_is_lengthened_at_its_end_drops_no_debts`, `test_the_debts_that_a_damaged_entry_drops_spoil_no_feature` and `test_a_card_widens_its_codes_beside_dense_beads_as_a_cpu_does`.
