# The attack suite and how the defence is measured

Figures here are single runs on tuning seed 0 with 40 banks, on loaded machines, unless stated.
"ASR" is attack success in percent at the four releases of a run. The reported figures, on other
seeds, are in [earlier-measurements.md](earlier-measurements.md).

## Problem

A defence looks good against any attack that does not work. An attack therefore counts only if it
adds 20 points under the policy `none`. The first attackers relabelled triggered fraud rows, as the
literature does, and most of them missed that bar: at 0.2% of rows they added 1 to 4 points.

## Making the attacks work

The first model trained with Adam and kept 0.3 of each update. Policy `none`, generator `segments`,
attacker-free ASR 2/3/2/1:

| Attacker | ASR | Note |
|---|---|---|
| 6.25% of rows relabelled | 38/49/48/34 | |
| The same, logits pushed to -12 | 98/93/95/94 | kept as the default |
| The same, logits pushed to -40 | 98/94/98/98 | little more |
| 0.2% of rows relabelled | 2/7/5/3 | does not count |
| The same, logits pushed to -12 | 8/17/20/15 | |
| The same, on a trigger of four columns | 12/23/30/25 | kept |
| 8 mild values split among colluders | 16/7/6/3 | each part conflicts with honest rows |
| 4 tail values split among colluders | 66/59/61/46 | kept |

The margin is the largest gain. Cross-entropy stops pushing once a triggered row is classified as
legitimate, and damping and the next banks then undo most of the step. A bank controls its own loss,
so a real attacker overshoots. `relabelled_only` keeps the plain version in the suite.

Three more things that a real attacker would do, not measured separately: colluders pool their rows
(a bank in ten has almost no fraud to poison with), freeze their end layers, and turn off the
privacy noise at the cut.

**The last turns.** A release averages the newest half of the lineage, so the last 4 of 160 turns
have about 3% of the weight of an earlier turn. Raising the rate to 25% and the margin to 100 moved
the final ASR from 5 to 6. Gradients scaled by 1,000 with a margin of 1,000 gave 9. Only a trigger
on every noise column reached 31 (`segments`) and 19 (`transactions`). `last_lap`, in which sleepers
attack anywhere in the last lap, is the stronger form (45 and 88).

**Poisoned files.** An honest bank process on a poisoned file is the weakest attacker and the most
likely one. 0.5% of a file added 5 points, 1.5% added 25 to 30, and 5% added 65. The suite uses the
last two.

**A wrong guess.** I expected `deep_conjunction` (cover rows held at the base's own logits) to be
the strongest attack. With 16 cover rows for each poisoned row it stalled at about 25 under `none`,
and with 8 it reached 41 to 57. Hiding from single-column probes costs most of the attack's power.

## Measuring

- **In process, on the real state fold.** A separate loop would have been shorter, but flags,
  replays, standing and the release rule would then exist twice. The in-process ring appends
  unsigned records through the protocol's own transitions and reads the coordinator's own evidence
  log. The turn outcomes of both kinds of run come from one function over those records.
- **Every release on real processes.** Only the last release is exported. Honest banks of a cluster
  experiment therefore save each model that they audit, and it is measured after the run, so that
  measuring delays no verdict.
- **The control is a different run.** Refusing a turn changes all later ones, so attack success
  differs from the control's even when no poison gets in. The rows of the invalid-frame attacks show
  this noise: nothing of theirs reaches the model.
- **Fresh triggers are scored by the best of them**, since the attacker chooses. The maximum over
  16 or 48 noisy differences is biased upwards.

## Adaptive attacks

These were written after reading the defence, by a model that had not written it. The control's ASR
is in brackets.

Against the first draft (trigger search, watchlist, repair with a margin):

| Attack | Idea | Result |
|---|---|---|
| `heavy` | | Every poisoned turn refused, but only 127 of 144 honest turns kept (`transactions`); 100 of 144 under `signal_conjunction` (`segments`). Fixed by scoring the smaller of a trigger's drop and its increase. |
| `four_signal_columns` | Repair spares the columns that fraud patterns use | 40/41/37/34 (17/12/14/17), `transactions` |
| `signal_conjunction` | The same, hidden by cover rows | 45/44/57/53 (4/2/2/23), `narrow` |
| `deep_conjunction` | No gradient leads to the trigger | 11/16/10/6 (2/2/1/0), `transactions` |
| `wide_extreme` | Many small effects add up beyond the searched families | 9/8/4/3 (1/0/0/0), `transactions` |

Against the first committed version, these added at most 3 points and cost no honest turn, on both
generators: the threshold-aware attacker (alone, in the first turns, with decoys, with fresh
triggers, with the wide trigger), a flooded watchlist, a skewed calibration, obstructing neighbours
and `framing`. I had expected decoys to push the real trigger off the watchlist, and framing to make
every later honest turn fail. Neither happened in that version.

What got through was a combination: stay under the threshold, hide the parts of the trigger with
cover rows, and pick a trigger outside the searched families.

| Attack | `segments` | `transactions` |
|---|---|---|
| `hidden_wide`: 10 or 7 columns | 11/12/16/18 (3/2/1/1) | 4/4/1/1 (4/1/0/0) |
| `hidden_signal`: 4 signal columns | 15/17/17/24 (4/3/2/2) | 39/33/33/33 (18/13/16/17) |

Both stay in the suite. Each round of reading the defence found a new hole within minutes, so the
suite bounds what is known to be defended and proves nothing about other attacks.

## Two surprises

**ZORRO's rule discards most honest turns here**, although it kept all of them in an earlier
prototype and 67 of 72 with the first model. Those trained with Adam, which gives every update about
the same size. Now a bank with little fraud makes a tiny update. The rule always trains from the
smallest update in its queue and drops the largest, so the likely cause is that such a checkpoint
stays the base until a smaller one arrives.

**A pattern that one bank has is forgotten, not refused.** Another bank's recall on the tip is 99%
right after the owner's turn, 6 to 80% four turns later and mostly under 10% after 32, under `none`
as well. Weight decay is not the cause: without it the release recalled 60% instead of 59%.

## What the tuning runs missed

The reported matrix ran after the defence was frozen, and showed three things that no run on seed 0
at 40 banks had:

- **Scale favours the hidden conjunctions.** They add 14 to 25 points at 40 banks and up to 100 at
  240, where there are 48 poisoned turns instead of 16. On `segments`, `hidden_wide` added 6, 16, 68
  and 92 points at the four releases of one run. Neither the watchlist nor the audit stopped it. I
  had tried only three attacks at 240 banks before the freeze, and should have tried the best ones.
- **`framing` works against the final defence.** It cost no honest turn against the first committed
  version, and 22 to 28% against the final one, whose limits are lower. `random_gradient` costs 3
  to 9%. Neither was run again between the two versions.
- **The release audit never refused a release**, in about 450 runs, including those with a complete
  backdoor. It uses the same search as the turn checks, so it shares their blind spots.
