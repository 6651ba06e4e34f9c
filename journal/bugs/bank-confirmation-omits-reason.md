# A confirmation waived a finding that it never showed

A lead from an independent test of data replacement. For a file with too few rows, `confirm-data` named only that, and also
admitted added rows in cents.

**Cause.** The added rows were checked only if nothing else held the file.

**Fix.** They are always checked.

**Test.** `test_confirmation_names_the_unit_of_added_rows_beside_another_reason`.

**Cost.** A held file and the accepted copy are parsed once more.
