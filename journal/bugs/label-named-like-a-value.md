# `schema infer --label fraud` refused a valid header

**Found by** an independent test of `schema infer` (D1). 0.3.0 accepted the file.

**How it showed.** Beside a column named `T1` or `0-30`, the header was taken for a row of data.

**Cause.** `fraud` is also a label value, and one name that looks like a number decided the question.

**Fix.** A word is the column's name if the values below it are spelled otherwise: as 0, 1, true or false, or as two other words.

**Tests.** `test_label_column_may_be_named_like_a_label_value` and
`test_first_customer_with_a_word_as_label_does_not_become_the_column_names`.
