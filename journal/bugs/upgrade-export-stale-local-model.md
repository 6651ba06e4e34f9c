# An export right after the upgrade held the misread local model

**Found by** an independent test of upgrades. An export made before the upgraded bank had stored its new local model held the one
that 0.3.0 had trained on misread rows, without a warning.

**Cause.** [`READING_VERSION`](bank-upgrade-stale-local-model.md) made the bank train again, but a scoring command used any stored model.

**Fix.** The file records its reading version. A command that finds another one trains the model from the accepted copy and stores it.
Without a valid copy, as after a restore, it uses the stored model and warns: the configured file may be one that the bank would hold.
An export that 0.3.0 wrote cannot be trained again, nor does it show whether its file was misread, so `predict` warns about each.

**Tests.** `test_export_that_was_trained_by_an_earlier_reader_causes_a_warning` and
`test_local_model_of_an_earlier_reader_is_trained_again_or_causes_a_warning`.

**Cost.** One optional field in `local-model.bin`. Such a command takes a training longer, and fails if the state directory is read-only.
