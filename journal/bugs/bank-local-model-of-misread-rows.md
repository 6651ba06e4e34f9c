# A bank kept the local model of misread rows after `[input]` was corrected

**Found by** independent tests of the recovery from a lost disk (O12), which started the bank once without its `[input]` table.

**How it showed.** Without `fraud_values`, the labels were inverted. After the table was corrected and the bank restarted, the local model's
PR-AUC was 0.01 instead of 0.48, and no scoring command warned. That held for a restore before the correction, one after it, and none.
With a lost option that changed no value, the restore replaced a later model by the backup's: 0.48 instead of 0.56, until a restart.

**Cause.** The corrected reading is held as a replacement (145 fraud rows against 6,540), so the bank goes on with the copy that it accepted
with the wrong options. Scoring never compared those options with the configured ones, and the local model did not record them.

**Fix.** The local model records its options. Scoring warns, and names the steps, while they or those of the accepted copy differ from `[input]`.
If the copy has the configured options and the model does not, scoring trains the model again. The special case in `bank restore` is deleted.
After `bank confirm-data`, each case had the expected PR-AUC, and no second expert was trained.

**Failed attempts.** Three versions of `bank restore` put the backup's model over the stored one: for any lost option, for a list of options
that change values, which missed `fraud_values`, and for all but three options. Each could replace a correct model, none helped without a backup,
and the next start trained on the misread copy again.

**Rejected.** Accepting the same content with other options without a comparison. A bank that loses its table, or gets a wrong one, would then
invert its labels without a confirmation (D14).

**Tests.** `test_scores_use_correct_labels_or_warn_in_any_order_of_recovery` and the two tests after it in `tests/unit/test_bank_backup.py`;
`test_option_that_inverts_the_labels_is_held_and_scoring_warns` and the next in `tests/unit/test_bank_data_replacement.py`.

**Cost.** One optional field in `local-model.bin`. Between the restore and the restart, the bank scores with the misread model instead of the
backup's, with the warning once `[input]` is corrected.

**Not undone.** Turns and an expert that were trained on the misread rows. A second expert would spend their privacy budget twice.

**Regression.** An independent test of the fix found that `bank restore` kept the model of misread rows although `bank.toml` was correct (local
PR-AUC 0.01 against 0.48), that a later backup of the misread state won over a correct one, and that the new tests accepted both. A restore now
prefers the model whose options are those of `bank.toml`. `test_restore_alone_replaces_a_local_model_of_misread_rows` is the test.
`test_corrected_labels_reach_an_expert` is the expected failure for the expert.

**Leads of that test, not tried.** A simulation refused 5 releases after its inverted labels were corrected. An option value that is not UTF-8 gives
a traceback. A refused `enrol install` has already written the kit. Policies without experts print no warning. A restore misses a shortened `missing_values`.
