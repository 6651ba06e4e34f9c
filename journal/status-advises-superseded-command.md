# `status` advised a command that would undo a later one

**Found by** an independent test of a forced recovery (O16).

**How it showed.** A recovery lost `member resume`, and the operator then flagged that bank. `status` said to repeat the resumption.

**Cause and fix.** Lost commands were listed whatever followed them. A member status, pause or lap count is now omitted once the ledger holds a later
command of the same operator that sets it. A removal stays listed.

**Test.** `test_lost_command_is_listed_unless_it_would_undo_a_later_one`.
