# The dry run of a flag

This entry was written from the code, after the design was built. Nothing in it was measured.

## Problem

A flag cannot be undone, and `checkpoint flag --bank` can undo nearly every turn and stop the release. An operator learnt the cost only afterwards.

## Options

| Option | Assessment |
|---|---|
| Count the descendants in the client | A client's snapshot omits old checkpoints. It would also be a second copy of the rollback rules, which can drift from the first. |
| Fold the whole ledger in the client | Exact, but its time follows the ledger's length, and it needs the archives. |
| **A replica applies the real action to a copy of its state** | Chosen. `protocol/rollback_preview.py` calls the same validation and transition as the command, and compares the two states. An invalid flag gives the command's own error. |

The replica first catches up, so the answer includes every earlier entry. The copy shares the stored rows of the fold snapshot
([long-ledger.md](long-ledger.md)), and is changed in a thread. The same call previews a planned withdrawal.

## Limits

- That replica applies no entry meanwhile, for as long as the flag itself would take. So only operators may call it.
- The answer reserves nothing: turns that are accepted before the real flag are undone too.

`tests/unit/protocol/test_rollback_preview.py` compares each preview with the result of the command.
