# A simulation kept a flagged export of an abandoned release

**Found by** an independent test of the operator's tools (B19).

**How it showed.** A suspended bank's export had a release that a recovery had abandoned. After a flag of one of its turns, `predict` still used it.

**Cause.** Exports were matched with flags by the release's id, which a recovery reuses.

**Fix.** If the ledger lacks the release's digest, its id is ignored. The export is deleted if a flagged attempt is from an earlier epoch than
the last flag.

**Cost.** The abandoned release's lineage is not read, so a turn that was flagged before that release, with any flag after the recovery, also deletes it.

**Test.** `test_flag_deletes_the_export_of_an_abandoned_release` in `tests/integration/test_simulate_resume.py`.
