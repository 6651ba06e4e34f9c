# A server that restarted on a read-only disk forgot a flag

**Found by** an independent test of the scoring clients. The state directory became read-only, the release was flagged, and the server restarted while the ring was down.
All 96 answers of the next 20 s used the flagged release.

**Cause.** A follower that cannot store a flag deletes the time of its last answer, so that a restart uses no backbone. A read-only disk refuses that too.

**Fix.** The stored time counts only if the model store is writable, and the stored flags were read.

**Test.** `test_read_only_store_confirms_nothing_after_a_restart`.

**Cost.** A server that starts on a read-only state directory has no backbone until the ring answers.

**Not fixed.** If the disk is writable again at the restart, nothing on it shows that a flag was lost. The server then acts as one that was down during the flag:
the ring's first answer or the age limit ends the release.
