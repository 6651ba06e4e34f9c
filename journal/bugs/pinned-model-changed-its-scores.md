# A pinned model changed its scores under the same ID

**Found by** an independent test of the scoring clients. After the bank set `time_zone`, 1,628 of 2,000 scores changed, by up to 0.91.

**Cause.** The ID covered neither the schema nor the input options. The builder found the same ID with another manifest, and replaced the directory.
`predict --time-zone` and `Scorer.load(input_options=...)` had the same defect: other scores under the export's ID.

**Fix.** The ID covers a digest of the schema and of the options that affect a value. Options that only locate cells, such as the separator, or that concern ids and labels, are left out.
An intact stored model is replaced only if the same weights belong to another release.

Earlier exports must keep their IDs, and 0.5.0 rejects a manifest with an unknown key. So a new export is marked by the metadata key `ringvet_input_digest`, outside the manifest.
An export without it has its old ID with its own options, and a new one with any others.

**Tests.** `test_model_identity.py`, `test_export_keeps_its_scores_and_model_id`.

**Cost.** 0.5.0 gives a new export the same scores, but another ID.
