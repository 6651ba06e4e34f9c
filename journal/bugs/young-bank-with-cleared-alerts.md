# Five cleared alerts let a young bank train on almost only fraud

Found by an independent test of the calibration fixes (`calibration-young-bank-with-cleared-alerts`). Its turns on 168 fraud and 5 legitimate rows were accepted, while `doctor` said that it declines them.

**Cause.** A bank declined only without any legitimate row. A recent row with the label 0 trains, but is not settled, so no control rows were drawn beside it.

**Fix.** While rows await their labels and the legitimate ones are fewer than the fraud, the bank has no legitimate class, and declines.

**Test.** In `tests/unit/bank/test_row_ages.py`.
