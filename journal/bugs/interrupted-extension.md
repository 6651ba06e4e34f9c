# An interrupted extension forgot its lap count

Found by an independent test of `simulate`. A lower `--laps` was then accepted, and a replaced file was recorded as
trained.

**Cause.** The count was stored only on completion.

**Fix.** `extension.json` stores it before the command is sent. `ledger.jsonl` has it too, but is not written after
`kill -9`.

**Tests.** `test_interrupted_extension_keeps_its_lap_count` and the test after it, in
`tests/integration/test_simulate_resume.py`.
