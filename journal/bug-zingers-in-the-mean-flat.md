# A zinger in one flat or dark went into the mean, and made a ring

A lead from an independent test, run by a model, whose backprojections were 12 to 18% off.

**Cause.** The means were plain, and a pixel that is a little too dark in every view is not repaired.

**Fix.** With three frames or more, a pixel's largest value is left out if it exceeds the next by eight times the usual gap, by 5% and by 20 counts, and under 2% of the pixels are so.
Other scans keep their means bit for bit.

**Cost.** A large job's id holds the plain means, so that stored jobs are still found. Its flats and darks are therefore read twice.

**Test.** `test_a_zinger_in_one_flat_or_dark_stays_out_of_the_mean`.
