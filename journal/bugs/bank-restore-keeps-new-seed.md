# A restore kept a newly derived private seed

A lead from an independent test of bank backups. A bank that lost its disk after a key rotation, and started before
the restore, derived a new seed and kept it. Every row then got a second draw of noise.

**Cause.** A restore wrote the seed only if none was stored.

**Fix.** Always taking the backup's seed has the reverse fault: an old backup would give a year of later rows a second
draw. So the seed with more turns stays: the backup's, unless the disk has more versions that the backup lacks than the
backup has in all. A running bank uses it from its next start, which the command says. Rows that were sent with the
other seed cannot be recalled.

Only a seed that was derived from the present key is replaced. The first version replaced any, and failed the existing test
that an intact seed stays.

**Test.** `test_restore_keeps_the_private_seed_with_more_turns`.
