# `Ksh.1500` was read as 0.15

**Found by** an independent test of schema inference: the center of `amount` was 0.32 instead of 380.

**Cause.** Only a few symbols, such as `Rs.`, include their dot. After any other, it remained as a decimal point.

**Fix.** A column is refused if it has 3 or more digits that end in 0 after such a dot, and fewer digits in another row. No number format writes fractions like that.

**Rejected.** Making the dot part of every symbol would read `USD.50`, which is a valid fraction, as 50.
The first version of the check also refused `Rs.1500`.

**Open.** A few rows without such a pair, like `INR.1500` alone, are also valid fractions, and are read so
(`test_single_amount_after_a_dotted_currency_is_read_or_refused`).

**Test.** `test_dot_after_a_currency_is_not_read_as_a_decimal_point` in `tests/unit/test_data_values.py`.
