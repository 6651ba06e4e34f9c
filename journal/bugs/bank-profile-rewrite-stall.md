# Each new data file rewrote every profile on the event loop

Found by an independent test with slow `fsync` (`bank-profile-rewrite-stall`). 164 writes took 3.8 s, and the turn was refused
as `disconnected`.

**Cause.** The start of a turn wrote a profile for every version, including those that had one.

**Fix.** Only versions without a profile get one. Those are written while the file is loaded, so the turn waits for
`current.json` and any version since, and it waits on a thread. Moving all the writes to a thread alone would still have
delayed the first step by the whole backlog.

**Test.** `test_new_file_writes_each_profile_once_and_never_on_the_event_loop`.
