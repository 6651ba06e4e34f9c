# A file of labels that inverted every label was not held

**Found by** an independent test of the row store, on the unchanged commands. 2,915 of 3,000 rows became fraud, without a warning.

**Cause.** Only files of rows were compared with the stored labels.

**Fix.** A file of labels is held if it reverses half of a whole stored class, or quadruples the fraud rows to over 10% of all. See
[row-history.md](../row-history.md).

**Tests.** `test_inverted_file_of_labels_is_held`, `test_lists_of_chargebacks_and_of_reversals_are_not_held`.

**Cost.** A file that changes many labels resolves the whole store.
