# An old copy of a bank displaced newer end layers

Known from [duplicate-banks.md](../duplicate-banks.md). An old copy of a bank's directory starts while the original is down, and
trains from its older end layers. The original's newer ones stayed on its disk, but no later turn started from them, and the
leader preferred the copy when both ran.

| Option | Result |
|---|---|
| Admit a process without the newest version only after `bank restore` | Not built. A bank with an old or empty disk must return without an operator, and the replicas receive the same messages in both cases. |
| Wait for the original for some time | Not built. Any timeout is shorter than some outage, and every real disk loss pays it. |
| Keep end layers on the replicas | Not built. They never leave the bank (P5). |
| Prefer any stored version between the newest turn and its start | Not built. The first turn after the return skips the copy's version in the same way, so the bank would alternate for ever. |
| Prefer the head of the chain that never skipped a version | Not built. A backup restored a year after a disk loss would discard that year. |
| Prefer the version that was trained in the most turns; the older wins a tie | Chosen. |

An earlier entry rejected any return to the original's version as out of step with the backbone (P6). That was too strict:
a bank that loses its disk already continues from any version in the lineage, and the fold has always accepted such a turn.
One of the two forks must be given up, and this rule gives up the one with less training.

**Mechanism.** Each completion already named its start version, so the rule needs no new record and applies to stored ledgers.
The fold copies the start into the checkpoint and lists the banks that have ever forked. Only those read their whole list of
versions; every other bank keeps the single file read. The leader ranks duplicate processes in the same order, over the last
16,384 checkpoints.

**Tests.** `test_training_continues_from_the_originals_end_layers`, `test_version_trained_in_the_most_turns_is_used`.
