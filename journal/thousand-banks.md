# Releases, rollbacks and scorers in a ring of 1,000 banks

**The question, written before the run.** No release, rollback or scorer has run in a ring of 1,000 banks, whose first release is due at turn 500.
With 240 scorers following, do a release, a deep flag beside a leader's death, an amendment and an import at every bank keep the promises, and how long does each take?
One machine cannot answer it: 1,000 `bank run` processes need over 400 GiB.
