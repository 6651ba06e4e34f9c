# Ordinary custom layers passed the check and crashed the banks

**Found by** an independent test of custom models (S19).

**How it showed.** With a tail that starts with an in-place `ReLU`, or a head that uses one layer twice, every turn was refused as
`disconnected`.

**Cause.** The tail received a view of a leaf tensor, and safetensors refuses tied tensors. The check ran without gradients and saved nothing.

**Fix.** Both are copied, which costs one copy of the outputs a call. A backbone that modifies its input is refused by the check.
An independent test showed that the export saved tied tensors itself; it now uses `to_bytes` too.

**Tests.** `test_layers_train_and_then_vet_in_eval_mode` and `test_unusable_layers_are_refused_before_a_run`.
