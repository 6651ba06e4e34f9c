# A new bank or replica exited on a full disk

**Found by** a review of the known issues, and reproduced on a full tmpfs. Both exited with `[Errno 28]` for `state`.

**Wrong guess.** A tmpfs without free blocks did not show it: the bank ran on, because a directory needs no block there. It does
on ext4, and a tmpfs without free inodes behaves alike. A full `/tmp` made no difference.

**Cause.** `create_directory` raised a plain `OSError`, which no handler of `DiskFullError` saw, and nothing retried it.

**Fix.** It raises `DiskFullError`. A bank logs `state_directory_not_created` and retries every 2 s; it connects once its two
directories exist. A replica that meets that error waits and reports it in `status`, and counts free inodes as space too.

**Tests.** `test_new_members_wait_for_space_for_their_directories` and
`test_file_system_without_free_inodes_is_full_unless_it_reports_none`.
