---
summary: Any Matplotlib picture, ImageJ slice or bare float32 volume passed as nearhit's own, and was replaced
status: fixed
release: 0.3.0
---

# Any Matplotlib picture, ImageJ slice or bare float32 volume passed as nearhit's own, and was replaced

**Found by** the independent review of the code (pictures and slices) and the independent test of deletions (`simulate --truth`), run by models.

**Cause.** These kinds were known by the library that wrote them, or by the lack of any mark.

**Fix.** Pictures and true volumes carry a mark. A trial slice must be labelled with its own name, as every release did. A contact sheet is also
ours if our `trials.json` lies beside it, so earlier trial folders can be used again.

**Cost.** A preview, `demo.png` or true volume of an earlier release must be deleted by its owner before the name is used again.

**Test.** `test_only_an_earlier_output_of_the_same_kind_is_replaced` in `tests/test_outputs.py`, with the three look-alikes.
