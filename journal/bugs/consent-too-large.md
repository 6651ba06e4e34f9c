# After about 1,370 added columns, no bank could consent

**Found by** an independent test of limits (`limit-consent-too-large`).

**Symptom.** `bank consent` failed for good: "the statement has 78,053 bytes; the limit is 65,536".

**Cause.** A consent had one term for every column that was ever added.

**Fix.** One digest stands for the added columns in force, in whole blocks of 128. The bank expands it only if the ring's columns give that digest. The rest, and those of a pending amendment, keep their own terms, so a withdrawn amendment's can still be removed.
Listing only the new columns was rejected: a bank with a lost disk reads only its newest consent.

**Test.** `test_consent_after_1600_added_columns_covers_exactly_its_columns`.

**Cost.** None below 128 added columns. Above, 0.5.0 would read such a consent as withholding those columns.
