# An old copy of a bank wins once it has trained (open)

Known from [duplicate-banks.md](duplicate-banks.md). An old copy of a bank's directory starts while the original is down, and
trains from its older end layers. The original's newer ones stay on its disk, but no later turn starts from them.

| Option | Why it fails |
|---|---|
| Admit a process without the newest version only after `bank restore` | A bank with an old or empty disk must return without an operator. The replicas receive the same messages in both cases. |
| Wait for the original for some time | Any timeout is shorter than some outage, and every real disk loss pays it. |
| Return to the original's version when it reconnects | The accepted backbone was trained with the copy's end layers, so the two would be out of step (P6). |
| Keep end layers on the replicas | They never leave the bank (P5). |

No fix keeps all three promises. Nothing is deleted: flagging the copy's turns makes the original's version the newest again.

**Test.** `test_training_continues_from_the_originals_end_layers` is an expected failure.
