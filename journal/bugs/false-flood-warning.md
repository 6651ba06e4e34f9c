# The warning about floods fired on honest rings

**Found by** an integration test, which filtered the warning out. In an honest ring of five banks of 3,000 rows, it fired for 1 of 15 exports.

**Cause.** The limit of 0.1% assumed that the calibration had measured a rate of 0.03%, which 3,000 rows cannot. Such a bank also lacks most patterns, and its consensus is weak. So up to 15 of 2,000 rows scored high
through the backbone alone: 11 were other banks' fraud, and 4 were legitimate.

**Fix.** The limit is at least the share of 30 calibration rows, three times the lowest rate that they calibrate. From 30,000 rows on, it is unchanged. None of the 15 exports warns, and the test has no filter.

**Test.** `test_flood_must_exceed_the_rates_that_the_calibration_rows_measure`.

**Cost.** A bank of 3,000 rows is warned only of a flood above 1% of its traffic. A large wave of fraud that only the backbone knows still warns, since [only labels](../flood-labels.md) tell it from a flood.
