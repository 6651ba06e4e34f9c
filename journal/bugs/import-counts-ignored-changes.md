# An import reported ignored labels as corrected, or said nothing

**Found by** an independent test of the row store, on the unchanged commands, and the list of known limits. "10 corrected" was printed for 10 provisional zeros
that did not apply. An export with such zeros was held for a reversal that it did not make. A running bank logged neither a redelivery nor a file in which no
label matched.

**Cause.** The counts, the holds and the reader each had their own copy of the rules.

**Fix.** `Changes` compares the resolved rows before and after the import. Counts and holds come from that. Each ignored part is a notice in the output, the log
and `doctor`, as is a file without the label column that earlier files had. See [row-history.md](../row-history.md).

**Tests.** `test_import_rules.py`, `test_log_has_what_an_import_ignored`.

**Cost.** The rows of the file's ids are resolved twice. The printed number of labels no longer includes those that were current already.
