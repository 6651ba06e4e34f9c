# `ringvet serve` scored with an altered model after an expert's flag

**Found by** an independent test of the scoring clients. All 120 requests from 5 to 30 s after the flag got 200, with an ID that no export has.

**Cause.** Workers left flagged experts out of any loaded model. That is meant for `bank serve`, which then builds a new one.

**Fix.** The plan of an export is fixed: the model scores whole, or the answer is 503.

**Test.** `test_fixed_export_is_never_reduced_and_no_earlier_result_outlasts_a_flag`.
