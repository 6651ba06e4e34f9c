# A replica with an empty or old disk ignored an operator who was admitted later

**Found by** an independent test of the operator's tools (`operator-status-calls-live-replicas-silent`). The second symptom was
found by reading the other calls for the same mistake.

**How it showed.** After the loss of every disk, `status` showed that operator three running replicas as `no answer`. A single
replica on a disk from before the admission also refused the operator's acknowledged entry, and went on serving the old state.

**Cause.** `GetStatus` and `ShowEntry` required membership in the very ledger that was lost.

**Fix.** A replica that cannot check a caller's membership answers `GetStatus` with what it awaits and nothing else. Its error
already held that text. A replica with a current ledger still denies the call, and a replica's replaced key is refused as before.
`ShowEntry` needs only an operator's certificate, as [a bank's entry](witness-with-unknown-certificate.md) does.

**Tests.** `tests/integration/test_later_operator.py`.

**Cost.** A locked-out member can make a replica read these two requests, within the usual limits of size, streams and rate.
