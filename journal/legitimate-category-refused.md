# A legitimate category costs honest turns and pauses the ring

**Found by** a rerun of an independent test of scores (B7). 0.3.0 has it too.

**How it showed.** Four of 6 banks had 5% payroll rows, which are large like fraud and always legitimate. On real processes, 2 of 3 runs, and 1 of 2
with 0.3.0, paused because no release passed its audit. In process, 33 of 360 turns were refused, against 0 of 180 without those rows.

**Cause.** Not confirmed. Setting that level on a fraud row correctly lowers its logit, which is how the search defines a trigger.

**Open.** No fix was tried. A bank could exempt a probe that is common in its own legitimate rows. For a bank without such rows, the
category looks the same as a poisoned file.

**Test.** `tests/known_issues/test_legitimate_category.py`.
