# A simulation kept a flagged export of an abandoned release

**Found by** an independent test of the operator's tools (B19).

**How it showed.** A suspended bank's export had a release that a recovery had abandoned. After a flag of one of its turns, `predict` still used it.

**Cause.** Exports were matched with flags by the release's id, which a recovery reuses.

**Fix.** Unless the ledger has the release's digest under the same id, and has not refused it, that id is ignored. The export is deleted if a flagged attempt is from an earlier epoch than
the last flag.

The first fix looked for the digest alone. A second independent test showed that a recovered ring can propose the same weights under another id,
and the export then stayed (2 of 2 runs). A third showed the same for a flag of that new release, which now deletes the export too.

**Cost.** The abandoned release's lineage is not read, so a turn that was flagged before that release, with any flag after the recovery, also deletes it.

**Test.** `test_flag_deletes_the_export_of_an_abandoned_release` in `tests/integration/test_simulate_resume.py`.
