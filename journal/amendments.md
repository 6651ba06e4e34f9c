# Amendments

## The problem

No command added a column or a level, or changed a setting. Either meant a new consortium: every bank enrolled again, the weights were lost, and each row
spent a second privacy budget. Three things stood in the way. Every process read its settings from its kit. A new column moved and rescaled the head's features,
and drew another rotation. And a row's values were its identity: after one empty column was added, 99.98% of the held-out rows were former training rows.

## The record

An operator's command holds a difference: dotted keys and appended columns. A whole schema can be 1.5 MB, and a statement has at most 64 kB. The command names the
latest and the last enacted amendment that its author saw, so the second of two concurrent ones is refused. It only makes the amendment pending. The leader enacts
it with a second record while no attempt is open, so no attempt has two sets of settings, and no code has to look up "the settings at attempt N". Turns go on
beside an audit meanwhile. Waiting for the audit with an idle ring would let an audit without a quorum stop the turns.

The fold keeps the settings as opaque JSON and checks only what it can without torch: the rules' types, the policy, and unanimity for the kind of turn. The
leader checks the rest before it appends, since settings that replicas cannot parse would stop all of them.

A replica swaps the settings of its policy in place. A bank restarts everything but its connection, and so loads its rows again. That is slower than a swap
(7 s at 2M rows), but no job can keep a stale copy. The leader therefore tells idle banks too. Otherwise each would reload just as its committee seat began.

## Consent

A bank never trusts the record's claim of what needs consent. It compares the ring's settings with those that it has used so far, key by key, and keeps its own
value wherever the other reveals more. The comparison is with the last adopted values and not with the kit, and a consent is used once. With the kit as the
reference, a ring that had moved from split to local turns could return to split turns without asking.

- Any change of `row_noise` needs consent, also an increase. The deviation is part of the noise's key, so the leader could average two copies of a row.
- An added level needs consent. Otherwise an operator could single out one merchant or customer in a hashed column.
- Keys that the leader's plan and the bank must share need all banks. With each bank's own consent, the others would decline their turns, and most banks missing
  their turn stalls the ring. Keys of the plan that act only at the bank (`fraud_pool_row_count`, `fraud_fraction`, `noise_per_feature`) are overridden there instead.
- A turn's size and learning rate need consent in split turns too. They were free at first, since the leader sees every row, but other banks read the delta.
  From the delta of a bank with 2 fraud rows, they reconstructed one in 5 of 16 turns, in 10 with a learning rate of 0.001, and in 11 with 512 steps instead of 62
  (`transactions`, seed 3). The samples are small. Frozen end layers gave 5, batches of 1,024 rows 7, and 4 micro-batches 8. One step of 2 rows gave 0, but legitimate rows were not attacked.
- Every number has a range. With `standby_count`, `committee_size` and `window_check_depth` at 10^30, the leader crashed at each start, so no amendment could correct them.
  The limits are judgements. A ring of 3 banks ran with the lowest, the highest and four mixtures of them, and trained again once they were undone. Two paused it for failed audits.
- The grant of a renewal overwrote the kit's settings, which would have bypassed all this. It is now refused if they differ.
- A consent in the ledger counts after a lost disk only if the bank's present key signed it, since the operator can certify another key in the bank's name.

## Growth of the schema

**An added level is an appended column** with the same source, which is missing for every other value. The first design put it into its column. That shifts
the probe numbers in stored watchlists and evidence, the experts' bins, and the buckets behind the levels, and each needed a translation. As an appended column,
every older artifact reads a prefix of the row: an expert is padded with zeros, a local model drops the last columns, and rules and triggers need nothing.
Identity, held-out side, budget and noise use the founding columns only.

**Stored rows are filled, not corrected.** If a row with the new value were a new version, a cumulative export would undo every earlier correction.

**The cut has no room**, and widening it would change the size of every checkpoint and delta. An added feature therefore has no direction until its bank's next
turn, which keeps every score exactly. A missing value never has one, so a bank or a client without the column is unaffected.

| Directions of an added column | Stream check's factor in the first 12 turns | Recall after 8 turns | After 32 |
|---|---|---:|---:|
| Secret, in the subspace where a prior over the schema varies least | 0.00 | | |
| The same, projected from public directions that the reference expects | 0.00 to 0.01 | 0.01 | 0.50 |
| Public and random | 0.01 to 0.02 | 0.04 | not finished |
| **Public and random, and the reference expects them** | 0.64 to 1 (another run: 0.84 to 1) | 0.15 (0.07) | 0.85 (0.85) |
| The same, with one of four banks consenting | 0.63 to 1 | 0.07 | 0.73 |
| The same on the `tiny` model, seed 1: 32 values in the cut for 99 features | 1 | 0.01 | 0.77 |

Single runs on real processes of a busy machine: `transactions`, seed 0, 4 banks of 10,000 rows, the `small` model after 40 turns. 1% of the rows were
relabelled as fraud that only a new numeric column shows. Recall is that of the backbone on those rows at 1% false positives, and was 0.00 to 0.02 before.

The low-variance subspace was the wrong guess. It disturbs the trained features least, but it is exactly what the stream check looks for: a gradient along a direction
in which honest rows do not vary. The first 12 turns were scaled to nothing, and two releases were refused for their quality, presumably because end layers read a column that the backbone had not learnt.
A turn enters the reference with at most 4 times its variance, so by calculation it never catches up while under a quarter of the banks have the column. Public directions let the leader add their expected
variance to the reference at once. They overlap the trained features, but were learnt faster.
In one of the two runs of the chosen design, turns 14 to 28 had factors of 0.13 to 0.77; the other had none below 0.75 there.

On the `tiny` model, whose cut has no room at all, PR-AUC rose from 0.49 to 0.72, but recall of the other fraud fell from 0.54 without consent to 0.49.
On `small` that recall rose from 0.56 to 0.63. With one consenting bank of four, a bank without consent had a PR-AUC of 0.545 after the 32 turns, against 0.541 for the first bank before them.

A verifier enables only the added columns that it has values of. To a bank without them, a real signal looks like a trigger, which it would refuse and repair.

**Public directions let the leader of split turns read the column.** One projection explains 89% of an added numeric column's variance on `small`, and 98% after
whitening with the activations' covariance (68 and 87% on `tiny`). Founding columns give 4% with a sample of similar rows, and 47% in components that the leader cannot name. The same estimators recovered at most 16% of a rare added level.
A secret rotation within the public subspace should not help, since the value is that subspace's first principal component, and secret directions failed the stream check above.

| Caught fraud that a trigger hides in `fraud_score` at 0.1% false positives | No attacker | No vetting | All banks have values | The victim and the attacker |
|---|---:|---:|---:|---:|
| An added numeric column at -4 | 2% | 59% | 6% | 14%, with 900 copies of the attacker's own fraud |
| An added level, in 2% of the rows | 12% | 64% | 28% | 16%, with 6 turns refused |

Single runs on real processes: 6 banks of 3,000 `transactions` rows, `small`, 6 laps before the amendment and 6 after it. One bank's file has 808 fraud rows with the
trigger and a legitimate label. The level replaces the row's channel, which hides some fraud by itself. A bank without values of the numeric column was unaffected.
When only the attacker had values for 6 laps, and then all banks for one, the trigger hid 16%, and 5% without an attacker.

## Spare buckets

`schema infer` on one bank's file listed 3 states, and all of another bank's were one unseen value. Such columns now get 16 buckets. Plain buckets would have
turned off the checks for wrong codes, so `has_spare_buckets` keeps them. Their effect on quality was not measured.

## What is open, and what stands in the way

- An added column has a profile of its own, from the rows that have it, since the checks for empty columns would refuse each client that does not send it yet.
  So a swap with another column is found only by its values, and nothing is checked until 1,000 sampled rows have it: 5% of a large bank's rows.
- **A trigger in an added column is searched only by banks that have it**, and the stream check expects a rare added level as often as a common one. Only poisoned files were tried, and no adaptive attack.
- Withdrawing a batch does not undo the values that it filled into older rows, since they are written into those rows' batches.
- Patterns ignore added columns. A fill alone does not count as new rows, so a continuous ring trains it with the next file.
- `[model]` is fixed, although the cut's encoding and the optimizer's constants could change if the trainer were rebuilt. A custom head cannot grow: `ModelFactory` would need a hook.
- A bank consents to everything or to nothing, and cannot withdraw a column. After the loss of its disk, a lying replica can hold it at the charter's settings.
- The grant of a joining bank has the charter's settings, so `enrol install` names the charter's kind of turn, which may no longer be the ring's.
- Nothing was measured beyond 4 banks. A small routed model with local turns was amended in one trial, and the preset of 60M parameters never.
