# Inputs that cannot be told from others (open)

Known from the measurements in [scoring-checks.md](scoring-checks.md), [data-replacement.md](data-replacement.md)
and [privacy-budget.md](privacy-budget.md). In each case one input has two origins that need different answers.

| Case | The same input arises from |
|---|---|
| A replacement whose writer stopped on a row boundary, past 85% | A complete export of a shorter month. CSV has no end marker; a truncated Parquet file is invalid. |
| A few appended rows in cents | A few large payments |
| Cents in 8% of the rows, where fraud is that large | A file with 8% fraud |
| Ten times the values, or shifted hours, which only warn | Fraud: Sparkov's is 8 to 17 times the usual amount. For a bank without fraud rows, nightly fraud is a shift. |
| A swap of columns with one distribution, or of equally frequent codes | The correct file, as far as a profile of single columns shows. Joint statistics would find some, and were not tried. |
| -1000 as a placeholder among negative values | Xente's real amounts, of which 31% were -1000 at one bank |
| A valid file of as many other cities or products, which is refused | The bank's own rows after a change of codes |
| Unreported fraud among calibration rows | Experts that score legitimate rows high. Leaving out the highest rows would remove the penalty for that attack. |
| New rows that count as spent after a recomputation or a changed option | Old rows, edited ([unrecognised-spent-rows.md](bugs/unrecognised-spent-rows.md)). Reading the file under both sets of options would free some, and was not tried. |

Two more follow from other promises:

- An export works offline, so its bytes and its input are the same before and after its release is flagged.
  `predict` asks the ring if one is configured. Without one, no test can state a different expectation for equal inputs.
- A row that trained an expert as legitimate has spent its budget, and training on its chargeback would exceed
  epsilon. An empty label is an error, since dropping the row would be silent. Add rows once their labels are final.

**Tests.** `tests/known_issues/test_undetectable_inputs.py` has the expected failures.
