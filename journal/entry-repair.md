# Repairing ledger entries from any copy

## Problem

A corrupt `ledger.sqlite` was cut before its first damaged entry. With entries 10, 20 and 30 damaged at three replicas, no file reached beyond 30 and the
ring stopped, although every entry had two intact copies. The repair also restarted the replica's etcd member, so with one of three replicas down the ring waited.

## Options

| Option | Assessment |
|---|---|
| Keep a file with holes, and fill them later | Not built. Every reader, the length in each status and the forced recovery assume a prefix. |
| Trust the checksum of a row in a corrupt file | Not built. It proves the row's index, but the file may hold a ledger that a recovery has abandoned. |
| Overwrite the row of a running replica, verified by the next entry's `previous_hash` | Built. It needs no restart, so it also works while another replica is down. It cannot repair a damaged page or the last entry. |
| Otherwise cut as before, and read the rest from every replica's corrupt files, backwards from etcd's newest entry | Built. It covers damage that is found at a start. |

The backward pass keeps one hash for each 64 entries, and the forward copy verifies each page from the nearest. So memory stays small, and a
retry continues where an unreachable peer stopped it.

## Limits

A forced recovery has no confirmed newest entry, so it [reads the corrupt files forwards](bugs/recovery-ignores-corrupt-files.md). A file whose header or schema page is damaged supplies nothing.

Tests: `tests/integration/test_entry_repair.py`.
