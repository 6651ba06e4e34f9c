# An archive outage hid every undone command

**Found by** an independent test of archives and backups (`archive-outage-hides-undone-commands`).

**Symptom.** After a forced recovery while no target answered, `status` listed neither an undone flag of an archived turn nor an undone suspension.
The repeated flag failed.

**Cause.** To see whether an id still names the flagged checkpoint, the tool read its opening entry, which was archived. `status` suppressed that error around the whole list.

**Fix.** The replica reports where its archived entries end, and in which epoch. If that epoch is no later than the command's, they belong to the history in which
the command was given, and the fold's checkpoint is compared in place of the entry. A command that still cannot be checked is listed as it was given, and its repetition is checked.
The tool also waits 30 s, not 5, for the state that it needs to store a command.

**Tests.** In `tests/unit/protocol/test_lost_flags.py`: `test_flag_of_an_archived_turn_is_listed_and_repeated_without_the_archives`
and `test_flag_that_cannot_be_checked_hides_no_other_command`.

**Cost.** Once the new epoch's own entries are archived, repeating an undone flag needs an archive again.
