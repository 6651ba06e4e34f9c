# A copy of the authority could not renew a member that was admitted after it was made

**Found by** an independent test of the operator's tools (`operator-successor-locked-out`).

**How it showed.** A second operator removed the founder, and later lost `kit/` or let it expire. With the copy of
`authority/` from `init`, `member rotate` wrote no grant, so nobody could send a command. After expiry, a bank or an auditor
that the copy lacked could be renewed only once the ring ran.

**Cause.** Without the ring, a grant required the member's previous certificate in this copy's `issued/` or in the charter.

**Fix.** An operator that the copy does not know gets a grant in the same cases as one that it knows. An unknown bank or
auditor gets one if the ring does not answer and the caller's or a replica's certificate has expired. The ledger's rules are
unchanged: it refuses a replaced key, an earlier request, and a name that is not active.

Assuming that an unknown certificate expires with the founders' was the other option. From day 730 on, any short outage
would then have let the rotation of a stolen key exit with 0 while that key stayed valid. An independent test showed
that result all the same, with a copy that lacked a renewal. So the exit status is 0 only if the caller's own certificate has expired,
or is in this copy while a replica's has expired (`test_stale_copy_does_not_report_a_rotation_that_the_ring_lacks`).

**Open.** An operator whose own certificate has expired cannot ask the ring, so it cannot tell a general expiry, in which the command
must succeed, from a renewal that its copy lacks (`test_expired_operator_does_not_report_a_rotation_that_the_ring_lacks`).

**Tests.** `test_later_operator_replaces_its_lost_kit_with_a_copy_from_before_its_admission`, which also certifies a replaced
key with a second copy, and `test_copy_from_before_an_admission_renews_the_member_after_expiry`.

**Cost.** In these cases a request with a mistyped name gets a grant too, and is refused only when it connects. A bank's grant
holds the end-layer seed.
