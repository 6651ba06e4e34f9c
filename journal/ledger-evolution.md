# A ledger that can gain fields

## Problem

Version 1 hashed and signed `model_dump()` of the parsed entry, defaults included. One new optional
field, anywhere from `RingRules` down to `Assessment`, changed the bytes of every stored entry, so
every stored ledger would have failed to verify. Rollback needed such a field at once.

## Options

| Option | Why not, or why |
|---|---|
| Leave defaults out when signing | Version 1 signed them, and a changed default would silently change what old entries mean |
| A frozen copy of the version 1 classes | Every later version needs another copy |
| Wrap each entry as `{bytes, signature}` | A second file format for the same thing, and an export that cannot be read with `jq` |
| **Keep the bytes that were parsed** | Chosen. No stored byte changes |

An entry keeps the bytes that it was parsed from. Its hash is their digest, and its signature covers
them with the signature member cut out. Verdicts, receipts and commands are nested, and pydantic does
not expose a nested value's source bytes, so they are encoded with exactly the fields that were present
(`exclude_unset`). `create` marks defaults as set, so new statements still spell everything out.

Cutting a member out of signed bytes is malleable: move the member elsewhere and the signature holds
while the hash differs. A bank could then present a "fork" that a replica had signed. The cut therefore
matches `,"signature":"…","signer":` as one string, which fixes its position. An exported line is first
put back into canonical form, so a file that passed through a JSON library still verifies.

Because the bytes no longer depend on the parsed form, parsing may migrate: `delta_digest` of version 1
is read as `artifacts = {"delta": …}`, and nothing after the parser knows the difference.

## Rules change too

New fields were the easy half. A flag in version 1 queues replays, and in version 2 it queues turns, so
the same record must fold differently. The state carries a version, and a `ledger_upgraded` record moves
it on. I first wanted to upgrade lazily, at the first append, so that a finished run stays untouched.
But the leader's first decision already reads the state, replay queue included, so it appends the record
before anything else. Pending replays become turns to train again.

Nine ledgers written by version 1 (replays finished and unfinished, flags after eviction, reviews,
random histories) fold to the same tip, lineage and head hash. One differs on purpose: where both pinned
releases were flagged, version 1 had no release, and version 2 serves an older unflagged one.

Signed enrolment grants embed the charter and had the same fault.
