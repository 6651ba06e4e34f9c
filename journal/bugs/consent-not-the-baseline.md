# A bank's consent was not its baseline

Found by independent tests of the ring and of archives.

| Script | What happened |
|---|---|
| `ring-withdrawn-consent-reused` | Consent to local turns with a column and no row noise was applied to a later amendment that had only the column and the noise. |
| `ring-restore-resumes-split-turns` | After a lost disk, a bank took the split turns that it had refused. |
| `ring-consent-lost-after-lower-value` | After a lost disk, a bank that had accepted 40 steps declined 24. |
| `archive-consent-entry-stops-banks` | Every adoption and every export read the consent's entry, so an archive outage stopped them. |

**Cause.** The bank compared the ring's settings with a file, and used its consent only as a list of values that it may switch to.
The result depended on which amendments the process had seen. Without the file it started from the charter, and nothing checked that the consent's amendment was enacted.

**Fix.** `bank/consent.py` derives the settings in one function. The newest consent is the baseline. Its amendment's own terms count only if the chain of enacted amendments has it.
Each later amendment can only lower a term. The file is a cache with a position, so only newer entries are read. `bank backup` copies it, for a lost key or a forced recovery.
A bank declines split turns, until it consents, if the ring has had local ones since its file or its consent. At first that applied only without a file,
and an independent test showed the leak with an older backup after a key rotation (`ledger-old-backup-resumes-split-turns`). With a lost key, its other values are the backup's or the charter's, both of which it had accepted.

The first version gave such a bank each shared key's value before its last change, so that it would decline. An independent test of the core (`core-joined-bank-inherits-split-consent`)
showed that a bank which joined a ring with a local charter thus held "split", and took split turns once the ring returned to them.
Such a bank would still take local turns without a new consent if the ring returned to them while it is suspended. They show the leader less, and other banks the same.

The same test found two more faults in the fix. Banks read an archived amendment of the rules, which they had never needed to adopt (`ledger-archived-amendment-stops-banks`): they now record it when they see it,
and read nothing unless a later amendment needs consent. And the file let 0.5.0 apply a used consent again after a return to it (`ledger-downgrade-reuses-consent`).
A backup from before a forced recovery had a higher index than a later consent, and replaced it (`ledger-backup-hides-consent-after-recovery`), so consents are now ordered by their time.

Keeping the consents in the ring state would have needed a new ledger version before any bank was safe, and about 2 kB a bank in each snapshot.

**Cost.** A bank without the file and without a backup reads the amendments since its consent, and so waits if they are archived and no target answers. `bank consent` ends that wait.

**Test.** `tests/unit/bank/test_consent.py`, which also compares random histories with a bank that never stops.
