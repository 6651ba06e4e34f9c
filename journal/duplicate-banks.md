# Two processes with one bank's identity

## The problem

A replica gave the bank's session to whichever process connected last, and the other reconnected
0.2 s later. With a copy of a bank's directory running beside the original, both ran on without an
error, and turns were trained from end layers that lacked the other process's turns. The lock on the
kit only covers one directory.

## Options

| Option | Result |
|---|---|
| Each replica keeps the first process | Replicas disagree, so a failover changes the process. A crashed machine's connection also stays open for up to 25 s, and would block the restart. |
| Each replica prefers the earlier start time | They agree, but a wrong clock evicts a process in mid-turn, and a stale copy that started first beats the original. |
| Record the process in the ledger | One record for every restart of every bank, and it still cannot tell a copy from a restart. |
| Refuse every turn that starts from old end layers | A bank that lost its disk could never return. |
| The leader probes both, and the loser exits | Chosen. |

Agreement comes from the exit, so followers need no rule: they hold both streams and admit neither,
and a new leader chooses before it gives that bank a turn.

A process answers the probe with the versions on its disk. Sending them once in the hello was the
first design, but the running process trains on, and its old claim then ties with a stale copy's.
For the same reason a silent process is assumed to hold the newest version. It is replaced after
`heartbeat_timeout_seconds` only by a process that holds it too, as a restarted bank does.

Exiting is not enough under `Restart=always`: the copy returns every few seconds, and would win at
the original's next restart. It therefore marks its state directory, and a marked directory starts
only with the newest end layers.

## What remains

An old copy that starts while the original is down, or frozen until its connections close, cannot be
told from a restored backup and is admitted as one. When the original returns, it wins unless the
copy's end layers were trained in more turns by then ([old-copy-wins.md](bugs/old-copy-wins.md)).
