# A repeated backup appends, and survives a forced recovery

## Problem

A repeated backup read and rewrote the whole ledger, verified every signature, and read every object of the earlier backup. And a replica that had missed a
forced recovery could add abandoned entries, after which every backup into that directory was refused.

## Options

| Option | Assessment |
|---|---|
| One ledger file for each epoch | Not built. `ringvet ledger verify BACKUP/ledger.jsonl` is documented, and would no longer see the whole ledger. |
| Append to `ledger.jsonl`; when a later epoch abandons its end, keep it as `abandoned-N/` and write it anew | Chosen. The format is unchanged, nothing is deleted, and only such a recovery costs a second copy of the ledger. |
| A fold snapshot in the backup | Not built. It would be a second pickle, in a directory that other machines write. |
| The replica's own fold snapshot | Chosen. It is at most about 4,096 entries behind, and the hash chain ties the new entries to it. |

Reading only what is new would have given up the repair of a damaged backup. So a file whose change time moved is read again, and everything is once in 7 days or with `--verify`.

That alone was a new way to lose data. A failing disk changes no file time, so after one flipped bit in `ledger.jsonl` every backup exited with 0 for up to
7 days, and a restore refused the whole directory. 0.4.0 rewrote the file each time. Each backup therefore follows the hash chain of `ledger.jsonl`, which needs
no parsing and no signature check, and reads the objects that a restored ring uses: the experts, and at most 64 turns and a keyframe each for the tip and the served releases.
Only older objects, which a deep rollback needs, are still checked up to 7 days later than in 0.4.0. Reading those too would cost the whole history in each backup.

New entries are staged until the objects are copied, and a failed append is truncated. After a power loss, a restore ignores invalid lines beyond the manifest's count.

Tests: `tests/unit/replica/test_repeated_backup.py`, which counts the entries and objects that are read.
