# A bank with a short history trained the backbone on fraud alone

**Found by** an independent test of daily operation. A bank with 75 days of unlabelled rows and their chargebacks trained on 168 fraud rows and no others. Its turns were accepted, and an alert rate of 1% gave 10%.
No message named `label_delay_days`. By reading, its first mature day of 148 rows would then have been its whole calibration, without a warning.

**Cause.** Control rows follow the fraud rate of the settled rows, so there were none. A bank declined only a turn without any rows.

**Fix.** A bank without legitimate rows declines its turns as `no_data`, and claims no new rows, so that a continuous ring starts no lap for it. A threshold counts as calibrated only if 10 calibration rows exceed it.
`doctor` (`rows_unsettled`), the export's warning and that of `predict` name `label_delay_days`.

Such a bank could not check experts either. Two of five blocked all experts, and on Sparkov one left a split vote undecided for good. It now checks them on its unlabelled rows, whose fraud is far below the limit of 20%.

I did not train such a bank on its unlabelled rows. After a week most of its fraud is unreported, so it would teach the shared backbone that known patterns are legitimate.

**Tests.** `test_bank_without_the_rows_for_a_check_casts_no_vote_and_is_not_awaited`, `test_banks_with_only_unsettled_rows_check_experts_and_start_no_lap`, `test_bank_claims_no_alert_rate_without_enough_settled_rows` and `test_doctor_names_the_label_delay_until_enough_rows_are_settled`.

**Cost.** Until its rows mature, the bank scores with the backbone and the initial end layers. In the same case its estimated threshold for 1% gives 0.13% false positives and 49% recall, against 0.88% and 72% at a mature bank.
