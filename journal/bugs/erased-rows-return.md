# Expired rows came back, without their chargebacks

**Found by** an independent test of the row store, on the unchanged commands. Without a time column, a cumulative export stored 3,000 expired rows again, and 80
fraud rows trained as legitimate.

**Cause.** Expiry left no record. Neither did a withdrawn deletion, so a backup could bring its rows back.

**Fix.** `rows/erased-keys.bin` keeps both kinds of key, with the time of the erasure. Imports ignore expired ids, and a restore merges the two files and erases
again. See [row-history.md](../row-history.md).

**Tests.** `test_cumulative_export_brings_back_no_expired_row_unless_it_is_forced`, `test_erased_rows_stay_erased_in_any_order_of_restores`.

**Cost.** 8 bytes on disk for each expired row, for good. The file is read at each import, and rewritten at each expiry. Rows that 0.5.0 expired have no key.
