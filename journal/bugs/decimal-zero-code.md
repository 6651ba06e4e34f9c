# The code 0 of a DECIMAL column, `0E-10`, was another category

**Found by** an independent test of scoring. With the code in 6% of the rows, 171 of 3,000 scores changed and all 75 alerts were lost.

**Cause.** The rule for exponents accepted no negative one. Inference also took any negative exponent for a fraction, and so made the column numeric.

**Fix.** Both read a zero with a negative exponent as the integer. Schema versions 1 and 2 still keep every exponent,
because their models and row fingerprints were computed from that text.

**Test.** `tests/unit/test_category_exponents.py`.
