# An expert's flag that could not be stored was forgotten at a restart

**Found by** a check of the promises. The state directory took no new file when an expert was flagged, and the server restarted while the ring was down. That expert scored again.

**Cause.** A follower that cannot store a flag deletes the time of the ring's last answer. A worker took a missing time for an old one, which stops only the backbone.

**Fix.** Without that time, no shared part scores until the ring answers.

**Tests.** `test_expert_flag_that_could_not_be_stored_survives_a_restart` and `test_restart_without_the_ring_keeps_the_unflagged_parts_after_a_stored_flag` in `test_following_server.py`.

**Cost.** A server that starts without the ring has only its local model, instead of the fallback, if its state directory is read-only or its clock is behind the stored time.

**Still open.** An independent test stopped a server whose disk was read-only at a flag, made the disk writable, and started the server without the ring. The flagged release and expert scored again.
That disk holds exactly what it holds after a crash without a flag, when the model must keep scoring, so only a second location for flags could tell the two apart. `test_unstored_flags.py` shows it.

**Not changed.** `ringvet serve` and `predict` must work with an export during an outage, without any earlier answer, so they then know only the flags that were stored.
