---
topic: Bugs
summary: Open. A FISTA that goes on beyond the length that it announced can end 13% off in a faint part
---
# A FISTA in legs amplifies its first hits (open)

- **Found by:** a review, run by a model, of the [limit to the last 50 iterations](bug-a-threshold-amplified-early-hits.md).
- **How it showed:** Twelve FISTAs with an L1 prior ran 300 iterations in six legs, each with a client of its own. A half that is 100 times fainter ended 5 to 13% off.
- **Cause:** A leg that announces only its own length gets hits, which the later legs amplify.

| Each leg's `iterations=` | Over 2% off | Hits |
|---|---|---|
| Its own number, or its own range | 12 | 5% |
| The same, with no reuse at all after the first leg | 12 | 5% |
| The range up to the solve's end | 0 | none |

**What failed.** The second row is the most that a resumed client could do, and changes nothing. The first leg's calls are those of a true solve of 50 iterations, so only an end to every FISTA's hits could refuse them.

The manual now says to announce the solve's end in every leg. A client that itself runs past its length warns.

**Test.** `test_so_does_one_whose_solve_announces_each_leg_by_itself`, an expected failure.
