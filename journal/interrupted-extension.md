# An interrupted extension forgets its lap count

Found by an independent test of `simulate`. A lower `--laps` was then accepted, and a replaced file was recorded as
trained.

**Cause.** The count is stored only on completion.

**Not fixed, and not tried.** The ledger has it.

**Test.** `test_interrupted_extension_keeps_its_lap_count`.
