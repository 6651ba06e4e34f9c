# A planned withdrawal

## The problem

The only way to take a bank's contribution out of the model was `checkpoint flag --bank`, which stops every release with one of its turns at once. That is right
for poison. For a founder that simply leaves, it took the backbone from every other bank for 16 laps. In a trial with 6 banks, one bank's PR-AUC fell from 0.870 to 0.797, below its own model's 0.831.

## Options

| Option | Result |
|---|---|
| Train a second lineage beside the first, and switch | Two tips, two windows and two calibrations in the fold, and half the turn rate. Nobody needs the old lineage to grow. |
| Roll back, but leave the releases unflagged | They would stay the reference of the next audit. A model that is worse only for lack of that bank could then never be released. |
| Mark each rolled-back release as "withdrawn" | Ending the withdrawal needs a second pass over the whole history. |
| **Roll back as a flag does, and list the releases that may still score** | The audit, the evidence and the retraining are those of a flag, which are tested. The list is emptied in one step. |

The list holds every release that was unflagged, and not only the two that replicas serve, so that older exports and pinned models keep scoring too.
It has one integer for each release, and exists only during a withdrawal.

**The expert leaves at the end too.** Withdrawing it at the start looked harmless, since the floor survives the loss of one expert. But every export holds it,
and `predict` refuses an export with a withdrawn expert. All banks' batch jobs would have failed on the day of the command.

**A flag during a withdrawal** stops every listed release that is newer than its oldest target. The old lineage is one chain, so that covers each release that contains the target.
It also stops a few that do not, such as those after a flagged release, which is the safe error.

**At the clean release** the old ones count as flagged, which left a following scorer without a backbone until it had built the new model. That is the only flag of a release
that leaves `last_flag_index` as it is, so a follower defers it by 5 minutes, and any rollback ends the delay. The ledger needed no further state.

## Open

- `predict` refuses older exports from the clean release on. A follower that was started after it, or its standby, has no grace period.
