---
summary: A sound mat of thin fibres is refused after its solve, as if it had phase fringes
status: fixed
release: 0.3.0
replaced: The refusal, by [doubtful-volumes](../../decisions/job/doubtful-volumes.md)
---

# A sound mat of thin fibres is refused after its solve

- **Found by:** an independent test, run by a model. **[Mended later](../../decisions/instruments/fringes-or-noise.md).**
- **How it shows:** 2 of 15 wide tilted mats of fibres under two pixels thick are told that they need negative values, though they have no fringes. 0.2.0 wrote them.
  Their errors are 0.31 and 0.41, against 0.32 and 0.43 with `--allow-negative`. Their means are 8% and 5% high, so the check is partly right.
- **Cause:** [The floor's check](../solver/the-floor-empties-a-layer-beside-fringes.md) takes overlapping fibres for a plain layer, and the air between them for an emptied one.
- **Attempts:** None. The refused volumes' excess, 7% to 11%, is in the range that the check must stop for fringes. `--allow-negative` or `--no-checks` gives a volume.
- **Test:** In `tests/recon/volumes/test_wide_densities.py`.
