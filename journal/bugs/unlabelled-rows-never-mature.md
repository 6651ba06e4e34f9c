# Without ids and times, no unlabelled row matured

**Found by** an independent test of the row store, on the unchanged commands. After 400 days, 0 rows were legitimate by age instead of 3,113.

**Cause.** Each replacement dated all rows anew.

**Fix.** A row keeps the date of the previous batch, and an expired one stays out while the file has it. See [row-history.md](../row-history.md).

**Tests.** `test_rows_without_ids_and_times_age_from_their_first_import_and_stay_expired`.

**Cost.** The ages still restart after a lost disk, and when ids are declared.
