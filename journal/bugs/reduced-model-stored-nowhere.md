# After an expert's flag, answers carried the ID of no stored model

**Found by** a check of the promises. A scorer leaves a flagged expert out in memory, which gives a new model ID. No export had it, and a suspended bank gets no new model.

**Fix.** The loader thread of the process that scores writes that model as `reduced/ID/` within its source export. The flag does not wait for it. A lock on the source elects one writer among the workers.

| Other option | Why not |
|---|---|
| Score with the stored local model until the next build | It catches far less fraud, and at a suspended bank it would last. |
| Let the builder write it | It does not know which models scored, so it would copy all that are stored, and still miss the one between two flags. |
| Write it with safetensors | That holds the GIL for the whole backbone, in a worker. Byte ranges are copied instead. |

**Tests.** `test_model_id_after_an_expert_flag_is_that_of_a_stored_export` in `test_following_server.py`. `test_bank_serve.py` now checks every answer against stored exports alone.

**Cost.** One more copy of the export for each set of flagged experts that has scored. If the process ends before the disk has taken it, the event `experts_excluded` names the source and the authors for `ScoringModel.exclude_experts`.
