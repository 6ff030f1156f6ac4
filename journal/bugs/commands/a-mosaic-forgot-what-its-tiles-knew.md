---
summary: Mosaics refused slabs at other stage heights, and were silent on relative or unequal densities.
release: 0.6.0
status: fixed
---

# A mosaic forgot what its tiles knew

Tiles from another simulator showed four faults. Each came from joining tiles by their fine structure alone.

| Fault | Cause | Cure |
|---|---|---|
| Under `--thickness`, four tiles at heights of 0, 4, -3 and 7 slices were each solved well, and then "no overlaps agree" | A slab's height on the detector was taken for its height in the sample. That holds for a bent sample, but not for a raised stage | Such a pair is matched at both heights, and the better one counts |
| A mosaic of a wide sample's phase didn't say that its densities are relative | Only five of the tiles' parameters were passed on | The labels are passed on, with a note |
| A tile that was 1.5 times as dense as its neighbours was blended without a word | The correlation ignores level and scale | The means of each overlap are compared. A step of 3% gets a note, and one of 10% an error |
| A table with the beamline's paths had "no line" for a copied scan | The whole of the table's path had to fit | Otherwise a file name that only one line has will do |

Two more were found later. Headings in a comment, as `numpy.savetxt` writes them, were passed over, so their order and units were lost. A leading comment now counts as headings if it names x and y and has as many cells as the table. And the errors of the tiles' batch named `--out-dir`, which a mosaic does not take. They now name the folder.

Since 0.7.0, relative tiles are [levelled on one another](../../decisions/instruments/what-an-overlap-measures.md).
