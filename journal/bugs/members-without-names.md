# Two moved replicas never joined after a forced recovery

**Found by** an independent test of the operator's procedures (`operator-two-moved-replicas-never-join`), in 2 of 2 runs.

**Symptom.** Five replicas recovered without r4 and r5. Their replacements, at new addresses, both waited for ever with
"etcd's members do not match".

**Cause.** `identify_members` matched by URL, by name, and then only a single remaining member. A member that never ran
in the new etcd cluster has published no name.

**Fix.** Remaining members that all lack a name are paired with the remaining replicas in sorted order, so two replicas
that join at once choose alike. An unknown member with a name is still an error.

**Test.** `test_replica_admission.py::test_members_are_identified_without_a_published_name_or_after_a_move`. It had
asserted the refusal of this case, and now asserts that of an unknown name and of a wrong count.

**Cost.** None.
