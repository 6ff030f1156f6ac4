---
summary: Open. A bounded FISTA on plain blocks in air gets no hits, where it once got 40 to 53%
status: fixed
release: 0.5.0
---

# Plain blocks in air get no hits (open)

- **Found by:** a review, which a model ran. It costs hits, and never changes an answer.
- **Cause:** Flat blocks and the haze at their bound have a [faintest level](../own-solver/errors-were-capped-by-the-bright-parts.md) of 2e-4 of the input, as a light part would. The [limit on an error beside the result's change](../own-solver/a-halved-step-coasted-in-silence.md) refuses nearly every blend too.

| Attempt, on the test's sample | Hits |
|---|---|
| A cap a million times higher | none |
| Every level at least a tenth of the input | none |
| That, without the limit beside the change | 20% |
| Also from the first iteration on, and with two lesser guards off | 48% |

The third row is the least that brought hits back. With it, 12 of 181 drawn FISTAs of `benchmarks.reuse.light_parts` ended over 2% off in a light part, by up to 300%. As shipped, none does. So it was undone.

**Test.** `test_plain_blocks_in_air_hit_too`, an expected failure.
