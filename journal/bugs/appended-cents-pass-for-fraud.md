# Appended rows in cents passed for fraud

**Found by** reading the checks for the misses in [data-replacement.md](../data-replacement.md).

**Cause.** Added rows were compared with any mixture of the classes. Where fraud is about 100 times the usual
amount, legitimate rows in cents matched it.

**Fix.** The added legitimate rows are also compared with the previous legitimate rows alone. Under 20 added rows,
or 200 with few distinct values, still pass ([undetectable-inputs.md](../undetectable-inputs.md)). The rates on Xente
were not measured again.

**Test.** `test_added_legitimate_rows_in_cents_do_not_pass_for_fraud`.
