# A paused command blocked every other scoring command

**Found by** an independent test of the [shared download](concurrent-release-downloads.md). While one `bank export` was stopped during
its download, a second had not ended after 90 s.

**Cause.** Commands waited for the download's lock without a timeout.

**Fix.** A downloading command updates the cache directory's modification time ten times a second. After 10 s without that heartbeat, a
waiting command downloads, and its own heartbeat keeps the others waiting. A fixed timeout would start every waiting download
during one slow one.

**Not changed.** A command that is paused while it encodes the data file or writes the local model also holds a lock. It does either only
if no current local model is stored.

**Test.** `test_commands_share_another_download_if_the_holder_of_the_lock_is_paused`.
