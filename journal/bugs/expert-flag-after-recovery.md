# After a forced recovery, a flagged expert kept scoring

Found by an independent test of following scorers (`serve-recovery-keeps-flagged-expert`). The recovery abandoned the served release, and the bank could not store a new model.
A later `checkpoint flag --bank` left all 4 experts in its fallback.

**Cause.** A model counted as built after a flag if its release's id was above the flag's index. A recovery reuses indexes, so a later flag can have a lower one.

**Fix.** The id dates a model only while the ledger holds that release with that digest.

**Test.** `test_flag_stops_an_expert_beside_a_release_that_a_recovery_abandoned` in `tests/unit/protocol/test_protocol_model_status.py`.
