# `status` advised a command that would undo a later one

**Found by** an independent test of a forced recovery (O16).

**How it showed.** A recovery lost `member resume`, and the operator then flagged that bank. `status` said to repeat the resumption.

**Cause and fix.** Lost commands were listed whatever followed them. A member status, pause or lap count is now deleted when the same operator
sets it anew. A removal stays listed. The repetition of a lost command is no new decision: in the first version it hid a later lost suspension,
as an independent test showed.

**Test.** `test_lost_command_is_listed_unless_it_would_undo_a_later_one` and the test after it.
