# A score was checked against a replaced file

Found by an independent test of data replacement (`bank-stale-profile`). After `confirm-data`, a correct file was refused,
and a file in cents was scored with a PR-AUC of 0.15 instead of 0.64.

**Cause.** The profile followed the end layers, which change at the next turn. The local model and the calibration follow
the file at once.

**Fix.** `local-model.bin` holds the profile of its rows, and a score with a calibration uses that one. This also holds for
a release whose end layers were trained on the earlier file: the calibration, the local model and the other banks' experts
all expect the new rows. A backbone that scores alone keeps the profile of its end layers, and the seed's end layers have that
of the accepted file. So does a local model that 0.3.0 stored.

**Tests.** `test_score_has_the_profile_of_its_local_model_and_calibration` and
`test_initial_end_layers_have_the_profile_of_the_accepted_rows`.

**Cost.** The background job of the local model reads the file once more.
