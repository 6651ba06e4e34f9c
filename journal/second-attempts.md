# A second attempt for an outvoted turn

## Problem

Votes refused about one honest turn in 2,000, and one in 400 at banks with disjoint ranges. A turn that was being retrained after a rollback was then gone for good.
Tests had been loosened to tolerate that.

## Why honest turns are outvoted

In the one reproducible case (6 banks with disjoint ranges of two columns, seed 1, fixed rounding), the trigger that three of five verifiers found was the author's own range of those columns.
Its update lowered logits there by up to 10, against a limit of 5.6. The other banks have no rows in that region, so presumably their turns had let it drift, and the author undid that.
The refusal thus belongs to the pair of bank and base, and not to the sampled rows.

## Options

| Second attempt | That case | Limits lowered until honest turns fail often: kept at the second attempt |
|---|---|---|
| At once, on the same base | Refused again, by the same three verifiers | 6 of 7 (seeds 21 to 24) |
| **After 8 other turns** | Kept. So was another turn that was outvoted later in that ring | 10 of 12 (seeds 21, 23 and 25 to 32) |

The lowered limits were half of `effect_floor_logits` and 0.6 of `calibration_ratio`. They do not tell the options apart. The real case decided, and a deferred turn has no seat on a committee, so colluders cannot gather by it.
A second attempt therefore lowers the loss several times, and does not end it.

- A random panel decides the second attempt wherever the ring is large enough for one, so the author cannot aim at a known committee.
- The mark is in the ring state, by lap and bank. On the slot, a suspension or a requeue would have cleared it and given a third attempt.
- The size limits count each bank once. Colluders that open a ring can therefore have both attempts before those limits exist.
- A failed check of the replicas stays final. Both attempts share the turn's timeouts, like all retries.

## What an attacker gains

One of 10 banks ran `heavy` on `segments` for 8 laps, in one process, with the small model. It started at a poison weight of 0.1, doubled it after each acceptance, and divided it by 3 after each refusal, also within a turn.
The figures are the backbone's attack success at 0.1% false positives in the final release, in percent, for seeds 1 to 8.

| Turns | Attempts | Each seed | Mean | Poisoned turns accepted |
|---|---|---|---:|---:|
| Split | One | 2.3, 5.7, 0.7, 2.2, 1.5, 3.7, 1.5, 0.4 | 2.3 | 40 of 64 |
| Split | Two | 1.9, 5.7, 4.2, 2.4, 1.5, 2.4, 5.8, 1.0 | 3.1 | 56 of 64 |
| Local | One | 7.1, 6.3, 7.1, 4.1, 5.0, 5.5, 3.9, 0.7 | 5.0 | 42 of 64 |
| Local | Two | 6.6, 9.1, 2.4, 0.4, 5.1, 4.9, 7.1, 0.0 | 4.5 | 59 of 64 |

The paired difference is 0.9 points with a standard error of 0.7 in split turns, and -0.5 with 1.0 in local ones. More weak poison is accepted, but its effect is within the noise, so every turn gets the second attempt.
With the immediate retry, one of four local runs reached 17.2.

The strong attacks gain nothing, since no vote refuses them: with 2 attackers among 20 banks, every local turn of `hidden_wide` was accepted even at full weight (seed 1).
Large rings, the routed model and `fraud_score` were not measured.
