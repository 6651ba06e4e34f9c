# Commands overwrote their inputs, keys and state

Found by an independent test of the operator's commands (`operator-simulate-overwrites-authority`, K1). `simulate
--output .` replaced a root key, and `report L --output L` a ledger.

**Cause.** No command looked at what its output path held.

**Fix.** `validate_output_path` refuses an input, also through a link, and an existing file with the name of a key or of
state. `claim_run_directory` refuses a directory with entries that a new run would write. `data generate` replaces only
its own files, and a schema is written atomically.

**Test.** `tests/unit/test_protected_outputs.py`.
