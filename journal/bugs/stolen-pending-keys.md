# Replacing a stolen kit certified the stolen keys

**Found by** an independent test of the operator's tools (`operator-stolen-pending-keys`).

**How it showed.** A kit was copied while a request was pending. The three steps for a stolen kit succeeded, and
the copy then installed the public grant and sent a command. The errors that ask for a new request also recurred for ever.

**Cause.** `enrol request` reused `pending-keys.pem` without a word.

**Fix.** Each request has new keys. The file keeps the earlier ones, since their grants may still arrive.
`enrol install` deletes the installed keys and all earlier ones, and says so if a later request is pending.

My first fix only named the file to delete in those errors. An option for new keys would also have left the
default unsafe.

**Test.** `test_copy_of_a_kit_with_pending_keys_cannot_install_the_grant_of_a_later_request` in
`tests/unit/test_enrolment_outputs.py`.

**Cost.** A repeated request has another fingerprint, and the operator must use the last one. An earlier request that
never reached the ledger is [refused too](earlier-pending-request.md).
