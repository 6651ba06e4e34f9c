# A resumed simulation accepted two changed options

**Found by** independent tests of `simulate` (R8), as leads.

| How it showed | Cause | Fix |
|---|---|---|
| After `banks/BANK/bank.toml` was deleted, the bank resumed with default input options. | Only that file stores them, and its absence counted as a first start. | If the bank has a state directory, the error asks for the file. |
| A run with `[model]` settings ignored another `--model`. | Its model matches no preset, so there was no stored value to compare. | The preset is compared with the sizes that the settings did not replace. |

**Tests.** `test_deleted_bank_configuration_does_not_reset_the_input_options` and `test_run_with_model_settings_refuses_another_preset`
in `tests/integration/test_simulate_resume.py`.
