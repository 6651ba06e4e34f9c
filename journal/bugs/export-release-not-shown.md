# predict did not name an export's release

From a review of the project's records (K13).

**Cause.** Only `bank predict` named the parts, and only `bank export` said that a flag cannot recall an export.

**Fix.** The last line of `predict` names the parts, and says that later flags and releases are not checked. An export
stores no time, and a file's time changes with each copy, so no age is shown. A flagged export still scores
([undetectable-inputs](../undetectable-inputs.md)).

**Test.** `test_export_scores_and_evaluation_carry_one_model_id` in `tests/unit/test_model_parts.py`.
