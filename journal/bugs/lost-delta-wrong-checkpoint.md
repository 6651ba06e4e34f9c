# For a lost delta, `status` named the tip

**Found by** an independent test of the operator's procedures (`operator-lost-delta-wrong-checkpoint`), in 2 of 2 runs.

**Symptom.** The delta of checkpoint 33 was lost. `status` named 50, then 46, 42, 37 and 33, and flagging each as documented
removed four intact turns for good.

**Cause.** The leader discarded the error of the failed rebuild and printed the tip's id.

**Fix.** The error carries the digest, and the leader names the ancestor with that delta. A rebuild reads the oldest delta
first, so one flag suffices. Naming the oldest delta that the leader's own disk lacks would be wrong on a new replica, whose
peers have it. The wait alone does not say that a delta is lost, since a silent replica may have it, so the docs now advise
a flag only after the warning that every replica lacks it (`healthy-before-copy.md`).

**Test.** `test_object_repair_procedures.py::test_flag_of_the_named_checkpoint_removes_only_the_lost_turn`. On 0.3.0 it was
given 63 in place of 51.

**Cost.** None.
