# Acknowledged commands on old disks and in forced recoveries

**Found by** a review of the documented limits, then shown on real processes (`known-single-replica-old-disk`).

**Symptom.** The banks were stopped, an operator flagged a bank, and the single replica returned with an earlier copy of
its disk. `status` said "complete", and `bank export` exported the flagged release. Three replicas do the same with two
old disks, or one old and one empty. A forced recovery undid such commands too, and the operator had to repeat them from
memory.

**Cause.** Only banks were witnesses, and a command needs no bank. The one other party that always knows of an
acknowledged command, its operator, kept nothing.

| Option | Assessment |
|---|---|
| Acknowledge a command only once a bank has stored it | An operator could not flag while the banks are cut off, and that bank may be the one that is flagged. |
| A counter outside the state directory | A machine snapshot rolls it back too. |
| Wait for an operator at every start of a single replica | Closes the gap, but a crash would then stop the ring until someone comes. |
| The operator is a witness | Chosen. |

**Fix.** After each command the operator's tool stores its signed entry in `acknowledged-commands/`. Every later call
of that tool, including `status`, shows the newest to each replica, which treats it as a bank's: it stops answering if
it lacks or contradicts the entry. Once the ring answers again, `status` lists each stored command that the ledger
lacks, until it is repeated. A replica with an abandoned ledger logs `command_undone` for each command that only that
file holds, whoever sent it.

**Tests.** `test_recovery_procedures.py`: `test_operator_exposes_old_disks_and_is_told_to_repeat_its_flag` (1 and 3
replicas) and `test_returning_replica_names_the_undone_flag_and_its_ledger_can_be_resumed`.

**Cost.** A command takes two more reads and one small file. Another call takes one more connection to each replica, and
waits up to 1 s if none answers. A command that locks its own sender out, or stops the ring, cannot read its entry; it
succeeds with a warning.

## What no fix can reach

Take two runs that are equal until a copy of the disks is made. In the first, nothing follows. In the second, a flag is
acknowledged, and then every replica that stored it gets the copy back. All running processes then hold the same bytes
in both runs, so they act alike: they serve in both, which loses the flag, or wait in both, which means that no restart
ever ends without an operator. Only a party outside the copy can tell the runs apart. So the loss stays unnoticed from
the restart until that operator's next call, and again after the replica's next restart, since evidence on its disk is
what cannot be trusted. A checkpoint of which no bank kept the entry is the same case without an operator.

A forced recovery cannot keep what only absent replicas hold. Applying the operator's stored commands again by itself
was not built: an id of an abandoned checkpoint may by then name another one.

`test_losses_beyond_the_bound.py` has these four cases as expected failures.

## The gaps in the proof

[The argument](acknowledged-entries.md#what-the-argument-leaves-out) still assumes that no process's memory is restored
from a snapshot, that one machine runs each replica, and that nobody swaps `etcd/` just after a full disk ended the member.
All three [lose an entry](bugs/old-log-without-admission.md), and are open. The first two are the case above inside one replica: a copy of a running process cannot know
that it is one. The operator's entry now exposes the loss of a command in all three, like a bank's.
A fourth gap, [a forgotten vote](bugs/forgotten-raft-vote.md), is closed.
