# The attack suite and how the defence is measured

Figures here are single runs on tuning seed 0 with 40 banks, on loaded machines, unless stated.
"ASR" is attack success in percent at the four releases of a run. The reported figures, on other
seeds, are in `docs/defence-results.md`.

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

