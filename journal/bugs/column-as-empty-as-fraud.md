# An emptied column passed if it was mostly empty in fraud

**Found by** an independent test of scoring and of replacing a data file.

**Symptom.** A column that legitimate rows always have, and fraud rarely, could be emptied without any finding.
Zeros and midnights behaved in the same way.

**Cause.** Any share of fraud is expected, so the file was compared with the emptier class.

**Fix.** The profile also stores the legitimate rows' missing share. A replacement has labels, so its legitimate
rows are compared with the previous legitimate rows. Scoring has none, and asks the numeric columns: it refuses if
one rules out a file of mostly fraud, accepts if they show only fraud, and warns if none shows the class. One
column decides, not a majority, since a second defect can make another column resemble fraud.

**Cost.** The profile has two new fields. An export of 0.3.0 lacks them
([released-profile-emptied-column](released-profile-emptied-column.md)).

**Tests.** `test_column_that_is_empty_in_fraud_may_be_empty_in_fraud_only` and
`test_replacement_is_held_if_its_legitimate_rows_are_as_empty_as_fraud`.
