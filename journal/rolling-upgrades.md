# Upgrading members one at a time

This entry was written from the code, after the design was built. Nothing in it was measured.

## Problem

Up to 0.5.0, a new leader appended `ledger_upgraded` by itself. One upgraded replica that won an election thus wrote entries that
no other member could fold, so all members had to stop and upgrade together.

## Design

| Question | Alternative | Choice |
|---|---|---|
| Who raises the ledger's version | The leader, once every member reports support | An operator, with `consortium upgrade`. The step cannot be undone, and until then any member can return to the earlier release. |
| How support is known | A ledger record for each member | Replicas report their version in their status, and banks in their first message. It describes the process that runs now, also after a downgrade. |
| A bank that stays away | It blocks the upgrade | The operator suspends it. A replica later refuses it with a message that names both versions. |
| New fields in replies | A new protocol version, which stops the ring | Unsigned replies and state snapshots are parsed without unknown fields. Signed documents stay strict. |

A new release folds an older ledger by the older rules (`protocol/ledger_rules.py`), so mixed members compute the same state.
The leader still moves a ledger below version 5 up by itself, since earlier releases speak another protocol and cannot share a ring anyway.

## Limits

- The readiness check is the command's, not a rule of the ledger. A member that is downgraded between the check and the entry stops with an error until it is upgraded again.
- A joining replica is not checked.
- No later release exists. `tests/integration/test_rolling_upgrade.py` emulates one that supports a higher version and reports more fields, but changes no rule.
  Since 0.6.0, `tests/integration/test_upgrade_from_release.py` upgrades a ring that runs the real code of 0.5.0.
- A change of the protocol's package version still needs all members to stop.
