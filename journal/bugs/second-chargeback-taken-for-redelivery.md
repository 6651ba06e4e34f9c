# A second chargeback was taken for a redelivery

**Found by** an independent test of input files, on the unchanged commands. Files with the labels 1, 0 and 1 for one id, and different dates, left the row
legitimate.

**Cause.** A file's content was its ids and labels alone.

**Fix.** `table_digest` also covers the unread columns, in their canonical text. A batch of 0.5.0 has none, so its read columns still decide. See
[row-history.md](../row-history.md).

**Tests.** `test_replaced_label_returns_only_by_the_rules[second_chargeback]`,
`test_equal_columns_in_another_format_and_order_are_a_redelivery_and_are_reported`.

**Cost.** A file with unread columns is read a second time.
