# Banks vetted with their end layers in training mode

**Found by** an independent test of custom models (S19).

**How it showed.** With `Dropout(0.3)` in the head, the audit reported a PR-AUC of 0.62 instead of 0.83.

**Cause.** Only scoring called `eval()`. The built-in end layers have no mode.

**Fix.** `EndLayerStore.load` returns eval mode, and `BankSession` sets the training mode on the turn's copy.

**Tests.** `test_layers_train_and_then_vet_in_eval_mode` and `test_turn_runs_in_training_mode`.
