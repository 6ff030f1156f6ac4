---
summary: A FISTA that goes on beyond its announced length now gets the closing error. Open if it goes on with a new client
status: fixed
release: 0.5.0
---
# A FISTA in legs amplifies its first hits (partly open)

- **Found by:** a review, run by a model, of the [limit to the last 50 iterations](a-threshold-amplified-early-hits.md).
- **How it showed:** Twelve FISTAs with an L1 prior ran 300 iterations in six legs, each with a client of its own. A half that is 100 times fainter ended 5 to 13% off.
- **Cause:** A leg that announces only its own length gets hits, which the later legs amplify.

| Each leg's `iterations=` | Over 2% off | Hits |
|---|---|---|
| Its own number, or its own range | 12 | 5% |
| The same, with no reuse at all after the first leg | 12 | 5% |
| The range up to the solve's end | 0 | none |

**What failed.** The second row is the most that a resumed client could do, and changes nothing. The first leg's calls are those of a true solve of 50 iterations, so only an end to every FISTA's hits could refuse them.

The manual now says to announce the solve's end in every leg.

## On one client

That only got a warning. These are 24 such solves, announced as 50 or 80 iterations:

| Iterations beyond the length | 50 | 75 | 100 | 250 |
|---|---|---|---|---|
| Over 2% off | 0 | 3 | 14 | 24 |
| The same for an exact solve with one last bit changed in one result | 0 | 0 | 0 | 24 |

So closing now raises if results were inexact, the path went smoothly through the announced end, and over 50 iterations followed. All of 48 fresh solves that went on got that error, with and without stepping aside. None of 96 second solves on one client did.
A retest by a model got it falsely where the client went on with another operator, so only iterations in which the operator is called count. Counting up to its last call failed a second retest, which took a last residual after the other stage.
A second solve that starts from the first one's answer can get the error for a restart, as before.
If the cache had stepped aside at the end, it has not seen the path there, and raises nothing.

The last row also shows why no cap can save a solve in legs: the least change that a hit can make is amplified to 7%.

**Tests.** `test_one_that_goes_on_far_beyond_its_length_ends_on_course_or_in_an_error`, and the expected failure `test_a_faint_half_stays_on_course_if_each_leg_is_announced_by_itself`.
