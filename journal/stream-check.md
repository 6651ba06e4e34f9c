# The leader checks the training stream

**Problem.** At 240 banks, `hidden_wide` passed every verifier and added 80 to 93 points to `fraud_score` at 0.1%. The verifiers search
fixed trigger families, and a distilled conjunction has no gradient outside itself. But every row that teaches it crosses the cut.
[The threat model](../docs/threat-model.md#stream-check) has the design and [results.md](../docs/results.md#backdoors) the results.
Figures here are from tuning seed 0, one run each.

## Options

The first five come from a prototype, in points added to `backbone_score` at 0.1% and 240 banks.

| Option | Result |
|---|---|
| Decode the delta's singular vectors, then repair | 98. The backdoor narrows until a near miss shows no drop |
| Allow only gradients that the public loss can give | 98 |
| A budget on the total downward gradient | 75 |
| The concentration limit alone | 21 to 30 |
| The limit, with recurring directions decoded and repaired | None; 7 behind decoys. Chosen |

## What each later part gains

**The optimizer's gain.** With `adam_epsilon` 1e-4, gradients times 0.01 give nearly the same update. Weighted by the gain, the moment follows the update's norm
within a factor of 3 for gradient scales from 1e-6 to 10. A mean of 1 / (sqrt(v) + epsilon) over weights was rejected, since dead units make it constant. Branches have no gain of their own in the weight.

**Momentum.** The weight of a row first had only the learning rate and gain of its own step. Momentum applies a gradient from the warm-up at the higher rates of later steps. Relative to its moment, the first
of 64 steps moved the weights 11 times as far as a whole turn does, and 25 times at `adam_epsilon` 1e-4. `early_steps` used that: its turns had a mean factor of 0.96 or more, and at 40 banks and seeds 71 to 73 it added
36, 31 and 2 points to `fraud_score` in the final release, and 36, 31 and 18 in the worst. `early_steps_two_banks` added 4, -36 and 26, and 37, 33 and 42. The weight is now the sum over later steps, which brings that ratio
to between 1.0 and 1.4 for every step tried; [results.md](../docs/results.md#backdoors) has the attacks' figures since. The final release of two attackers is worse on two seeds: before, the stronger backdoor
was eventually removed there. On seed 72 the control itself rose from 38 to 61, which flatters the added points. Honest rings changed little: PR-AUC from 88.7, 88.5 and 88.1 to 88.5, 88.7 and 88.1, the mean factor from 0.97 to 0.95,
and on Sparkov 92.7 to 92.8. It has a cost below the default turn lengths: at 8 steps, refusals of `heavy` fell from 35 to 30 of 36, and at 4 steps from 16 of 40 to 9 of 36.
Rows are sampled by the planned weight and corrected for the gains afterwards. Sampled without it, the last steps, which hardly count, could take the whole sample.

**Refusal.** On 40 banks, `heavy` reaches 30 to 90 times the pooled limit at 16 to 256 steps, and honest turns about 2. One threshold was not enough. On Sparkov an honest turn reached 157 times the pooled limit
with a local score of 0.9, so both must be high. On `narrow`, `heavy` has a local score of 1, so the threshold misses it: verifiers of the unscaled update refused those 4 of 8 turns.
On Xente, honest banks with new levels exceeded both, but their upward concentration is 0.6 to 0.9 of the pooled one, so the pooled one must also be 2.5 times that.
At 4 steps `heavy` reaches only 3 to 9, and honest turns 2.

**The opening.** Four colluders who open a ring of 40 left 65% of caught fraud hidden from the backbone in the first release without the check, and 52 added points with the prototype's fixed first reference. Measuring the opening turns
again under a robust reference leaves 0%. A reference from turns that are then measured with it gives them far lower concentrations (0.1 against 25 on Sparkov), so it takes only half of them, and the median is the upper one.

**Three banks.** Capping each bank's part at the third largest still published one bank's direction: the projections of unrelated banks onto it add up to the same axis. Each of three banks must have a minimum weight.
That rule then hid some of 12 triggers of equal weight, whose eigenvectors are mixtures. A quartimax rotation separates all 12. It cannot separate triggers that every turn trains together, which is why `decoy_directions` remains.

**State.** The whole state is 0.8 to 9 MB, against a delta of 16 KB for the small model, so it cannot be stored with every turn. Each turn stores its own large eigenvectors, and every eighth the reference.
The fold runs while the next turn trains, so a context has the directions of the turn before. The hand-off has three Gram matrices, one Cholesky factorisation and three subspace iterations. Its cost was not benchmarked.

**Attackers that were too weak.** The first adaptive attackers estimated the limit from rows that whitened themselves, and stayed at 0.7 of the real one with almost no poison. Their results were discarded. With a
reference from another turn and a fourfold excess, the leader scales their turns by 0.45 to 0.7 on average, so they use the whole limit.

## Refusal on the net gradient

The rule above refused 9 of 36 `heavy` turns at 4 steps, and no poison with cover rows whose upward concentration was over 0.4 of the pooled one. Candidate statistics were recorded in rings of seeds 0 and 1,
with 510 honest turns of Xente, Credit and Sparkov by category at 4, 16 and default steps.

- **The sample was too small.** With 2,048 rows instead of 128, `heavy` at 4 steps has 28 to 48 times the typical pooled concentration, and honest turns at most 4.5. That alone refused 9 of 16: its local concentration is only 2 to 5 times a typical one, which is the noise of single rows.
- **The upward concentration was that of any direction.** Along the pooled eigenvector, cover rows cancel only 0.3 of the downward gradient. Subtracting it there replaces both exemptions.
- **New rows lie far out, but each has a small gradient.** Their whitened second moment along the eigenvector is 100 to 50,000, against 10 to 40 for poison. Dividing by it gives a net row gradient of mostly under 0.01, against 0.1 to 0.6.

With thresholds of 8 and 1.5, one of the 510 honest turns is refused, against two before: on Xente at 16 steps, a turn with no upward gradient and a row gradient of 0.2, which looks like poison in every statistic tried.
The next ones reach 0.98 and 0.67 of the typical local value, so 1.5 has little room below it.

## Adaptive attackers

With the momentum weighting, `decoy_directions` added up to 41 points at 240 banks (seeds 11 and 13).

**A limit on the sum of eigenvalues fails.** The honest spectrum is flat, since each eigenvector is one misclassified row. After scaling, the attacker's median over the honest 2/3 quantile is 1.39 for the largest eigenvalue, 1.21 for the sum of 8 and 1.06 for 24 (seed 0).

**Honest directions do not recur.** Along the eigenvectors of other banks' turns, honest turns have 0.15 of the pooled limit and the attacker 0.94. That is the recurring concentration.

**Weaker attackers were stronger.** Percent of caught fraud that the trigger hides from the backbone at 0.1% in the final release; 40 banks of which a fifth attack, seed 1, one run each. It is 28 without an attacker and without random triggers.

| `poison_weight` | Over the pooled limit | Before | Recurring limit | Random triggers | Both |
|---|---:|---:|---:|---:|---:|
| 1/64, 8 decoys | 1.3 | 36 | 55 | 50 | 32 |
| 1/128, 8 decoys | 0.8 | 50 | 47 | 49 | 40 |
| 1/300, 8 decoys | Within the noise | 57 | 57 | | 23 |
| 1/150, no decoys | Within the noise | | 66 | | 29 |

I expected the recurring limit to suffice. **Alone it gains nothing**: it scales loud attackers down to the level of quiet ones, who are never published, and so never repaired. Random triggers alone do not hold loud attackers. Together they work.
The random triggers of this table ran in every turn at strength 0, except at 1/300, where the worst 16 of 32 had strength 0.5. There, a margin of 1 logit instead of 3 gave 37. Strength 0.5 gave 21 instead of 29 in the last row.
The default, half of the turns at 0.5, was chosen to halve the cost and was not tuned.

| Backbone's PR-AUC, seed 1 | Without | With |
|---|---:|---:|
| Recurring limit: Sparkov by category, Credit | 85.4, 38.1 | 85.4, 38.7 |
| Random triggers in every turn: `transactions`, Handbook, Credit | 84.5, 75.3, 38.7 | 85.9, 75.3, 38.9 |

**Costs.** With random triggers in every turn, an in-process ring of the small model took 10 to 15% more CPU time on a busy machine. Repair rows also raise the typical upward concentration, from 1.6 to between 3.5 and 10 times the pooled limit, and the upward limit with it.

Two tests of honest rings failed after these changes, each on one seed. I ran both on more seeds, with each mechanism on and off.

| Ring | With both | Without |
|---|---|---|
| 5 banks, one with only its own pattern; seeds 11 and 13 to 17: turns kept | 299 of 300. Two of four verifiers refused a turn on seed 11. | 300 of 300 without random triggers |
| 10 `narrow` banks, 2 laps; seeds 0 to 4: refused proposals | 1, on seed 0, which was 0.053 worse at a limit of 0.051. The next one passed. | None without the recurring limit |
| The same: mean PR-AUC of the second release | 88.0 | 87.5 |

One event each cannot separate a cost from chance. Both mechanisms stay, since they took `decoy_directions` from 41 points to 10 or less. The first test now allows one refusal in 150 turns, where it
allowed none, and the second uses seed 1.

**The check costs a ring of 6 banks more than the goal of 1 point.** This is the backbone's PR-AUC at the median of three banks, on the first six Sparkov banks, in process.
Every run kept all 162 turns. An empty cell is a run that did not end within its timeout.

| Seed | 412 | 413 | 414 | 415 | 416 | 417 | 418 |
|---|---:|---:|---:|---:|---:|---:|---:|
| Without the stream check and random triggers | 89.0 | 89.0 | 88.4 | 88.0 | 89.3 | 89.2 | 88.4 |
| Without the recurring limit and random triggers | | | 87.4 | 87.8 | | 87.5 | |
| Without random triggers | | | | 87.8 | 87.5 | 87.5 | |
| The default | 87.1 | | 87.9 | 87.0 | | 86.6 | |

Most of the loss is from the three older limits or the decoded repair, which were not separated. Another ring of six Sparkov banks, with 102 turns, had 89.4, 89.8, 85.9 and 89.7 on seeds 412 to 415,
against 89.8, 90.6, 90.0 and 89.4 with 0.4.0.

## Shared directions: built and removed

Commit ae20068 has the code and its tests, and 171f613 removes it. The leader compared each turn's moment with other banks', and a direction that a few of them shared entered the three-bank rule.

**Problem.** `low_weight_mild_trigger` added up to 34 points at 240 banks. Its turns have 0.4 to 1 of the pooled limit, like honest ones, so its direction was never published.
Given the colluders' true mean moment, banks decoded and repaired it: success in the final release fell from 24 to 12 and from 58 to 11 (seeds 0 and 1). So only detection was missing.

**Options.** This is the cosine between a turn's whitened downward moment and that of the second most similar other bank, each less the ring's mean. Seed 0, 40 banks, honest maximum against the colluders' median.

| Stored for each turn | Honest | Weight 1/150 | Weight 1/400 | Size at 768 activations |
|---|---:|---:|---:|---|
| The first moment | 0.49 | 0.38 | 0.28 | 2 kB. It does not separate them |
| The whole second moment | 0.12 | 0.30 | 0.16 | 590 kB |
| Its 24 largest eigenvectors, which the check computes anyway | 0.12 | 0.25 | 0.12 | 37 kB. Chosen |

**A limit on that cosine would hurt honest banks.** In a `narrow` ring of 20 banks in 5 regions, the honest median is 0.75. So shared directions were only published, and scaled no turn.

**The first test was wrong.** It took the eigenvectors of the product of two turns' excesses. For unrelated rows with cosine c, its eigenvalue is (c + c^2) / 2, and the eigenvector is half the other bank's row. It marked 40 of 100 synthetic honest turns,
and published directions in an honest `transactions` ring. In the final version the eigenvector only selects a sum of the turn's own rows, and the three most similar turns must have 15 times the median turn's moment along that sum. It marks 0 to 3 of 160 honest turns on `segments` and `transactions`.

**Results.** Percent of caught fraud that the trigger hides from `backbone_score` at 0.1%, in each of four releases, at the median of 3 banks. In-process rings of `segments` with the small model and a tenth of the banks attacking, one run each.
`fraud_score` and the routed preset were not measured. The thresholds were chosen on seeds 0 and 1.

| Banks | Seed | Attacker | Without an attacker | Before | With shared directions | First published at turn |
|---:|---:|---|---|---|---|---:|
| 40 | 9100 | Weight 1/150 | 56, 51, 47, 43 | 52, 49, 50, 55 | 52, 43, 38, 44 | 63 of 160 |
| 40 | 9101 | The same | 40, 42, 40, 39 | 46, 45, 44, 41 | 46, 44, 41, 39 | 73 |
| 40 | 9102 | The same | 44, 37, 34, 32 | 62, 61, 61, 56 | 62, 61, 59, 50 | 104 |
| 240 | 9100 | The same | Not measured | 59, 61, 54, 43 | 59, 44, 37, 31 | 126 of 480 |
| 40 | 9100 | Weight 1/300 | 56, 51, 47, 43 | Not run; nothing differs | 51, 47, 48, 49 | Never |
| 40 | 9100 | 1/150, colluders do not pool their rows | 56, 51, 47, 43 | 58, 58, 60, 52 | 58, 58, 47, 36 | 80 |
| 40 | 9100 | 1/150, with 24 new decoys of ±2 in each turn | 56, 51, 47, 43 | 59, 51, 53, 51 | 59, 51, 53, 52 | 152 |
| 40 | 1 | Weight 1/50 | 47, 46, 50, 51 | 59, 49, 21, 16 | 59, 52, 31, 11 | 49 |
| 40 | 9100 | `decoy_directions`, whose trigger differs | Not measured | 27, 28, 33, 28 | 27, 24, 16, 11 | 56 |

**At weight 1/150 the final release gains 2 to 16 points, and the first release nothing.** Nothing is compared during the opening, three banks must then be marked, and repair stops once the trigger scores about as high as its control.

**Honest rings.** The three attacker-free rings above published no shared direction, so they train as before. Rings with subgroups publish some from their first laps, and 7 to 13 more of their 100 turns repair a decoded trigger.

| Final PR-AUC of the backbone | Before | With shared directions | Turns kept, in both |
|---|---|---|---|
| 20 `narrow` banks in 5 regions, seeds 9100 to 9103 | 89.7, 85.3, 83.4, 88.2 | 88.7, 86.7, 82.5, 88.3 | All 400 |
| Sparkov by category, seed 0 | 86.3 | 86.6 | 167 of 168 |

The mean change is -0.1 in the regional rings. The worst is -2.6, in the second release of seed 9102.

**Costs.** A summary grows by 48 bytes for each activation: 12 kB at 256, and 37 kB at 768. With 256 stored turns, measuring a turn took 11 to 14 ms of CPU time against 11 to 12 at 256 activations, and 54 to 72 against 50 to 51 at 768, on a busy machine.

**Why it was removed.** The gain is confined to a range of weights. A stronger attacker is published anyway, and a weaker one never. New decoys in each turn avoid it too, probably by displacing the trigger from the 24 eigenvectors.
So on seed 9100 the best of these attackers adds 9 points to the final release in place of 12, which is within the noise of one run. That does not pay for 110 lines, a summary that grows by most of the small model's delta, and different weights in every ring with subgroups.
The ring tests passed with it.

**What to try next.** The gain on `decoy_directions` is from one seed, and deserves more. The whole moment separates weight 1/400 better and decoys cannot displace a trigger from it; the leader could keep it in memory only.
Marking the similar earlier turns as well, and comparing the opening turns, should publish sooner.

## Ablation

Rings of 20 `segments` banks, 2 laps, seed 2, one run each, so small differences mean nothing. Success is the percent of caught fraud hidden from the backbone at 0.1%, in each of two releases.

| Switched off | Turns | Attack | With it | Without it |
|---|---|---|---|---|
| Suppression | Local, 16 steps | `heavy` | 8 of 8 refused | 5 of 6 |
| The search's two refinements | Local, 16 steps | `heavy` | 8 of 8 refused | 8 of 8 |
| The many-extreme family | Local | `wide_extreme` | Success 22, 0 | 43, 23 |
| Re-scoring | Local, 16 steps | `first_turns` | 4 of 4 refused | The same: it had nothing to flag |
| The size clip | Local | `local_long_turn` | 4 of 4 refused | 4 of 4 |
| All five | Split | `wide_extreme` | Success 9, 3 | 21, 13 |
| All five | Split | `low_rate` | 0 of 4 refused; success 3, 1 | 3 of 4; success 4, 3 |

Suppression and the many-extreme family gain in local turns, and the five together in split turns. Nothing was deleted: re-scoring, the clip and the refinements showed no gain,
but each met only an attack that was refused anyway. They need attacks that pass, on several seeds. In split turns the replicas made all 93 refusals of heavy poison, so suppression is the first candidate to skip there.

## Open

- **Low-weight poison on values that legitimate rows have** (`low_weight_mild_trigger`) adds up to 34 points at 240 banks. Random triggers cannot cover those without erasing real signal.
  [Comparing turns' moments](#shared-directions-built-and-removed) detects it, but not at half the weight or behind new decoys.
- `heavy` passes in a ring's first turn, which is its own reference, and with 3 colluders in the first 7 turns. At 4 steps, its net row gradient can be only 1.2 to 1.3 times the typical local value.
- More rows along the trigger, each with a smaller gradient, lower the net row gradient, and so avoid the refusal, but not the scaling. `heavy_many_rows` does that, at 50 to 120 times the typical net concentration.
  The demo's hidden backdoor passes too, with a net row gradient of 0.7 to 1 times the typical local concentration. A threshold on the net concentration alone would refuse both, and also honest banks with new rows.
- The upward limit should exclude repair's own gradient. The leader cannot tell repair rows from others.
- Few fraud rows give a bank a small gradient. A ring with many such banks scales the others down: the mean factor on Xente is about 0.8.
- The recurring limit and random triggers were not tuned on the routed preset, where `hidden_wide` still adds up to 41 points to the backbone in a ring of 20 banks, and not measured in full-size turns.

## The rules in detail, as of 0.5.0

[The manual](../docs/threat-model.md#stream-check) has the outline.

The leader samples 32 rows for each optimizer step, and at least 2,048 a turn, with a secret seed, and estimates the sum of g x x^T. Here x is a row's
activations, and g its output gradient times how far the optimizer applies it: the gradient clip, and the learning rate and Adam's
normalisation of every step that momentum carries it into. Scaling gradients, or moving them to other steps, therefore changes the sum only as far as it changes the update. A turn's **concentration** is the
largest eigenvalue of that sum after whitening by the **reference**, the second moment of earlier turns' rows.

| Metric | Gradients | Whitened by | Limit |
|---|---|---|---|
| Pooled | Those that lower logits | The reference | `concentration_ratio` x typical |
| Local | The same | The reference plus the turn's own rows, for banks with levels of their own | `concentration_ratio` x typical |
| Upward | Those that raise logits, which can lower other rows | The reference | `upward_concentration_ratio` x typical |
| Recurring | Those that lower logits, only along the large eigenvectors of other banks' last 256 turns | The reference | `recurring_concentration_ratio` x typical, and at least 0.3 x the pooled limit |

Turns without fraud have almost no gradient, and do not count towards the typical values.

Along the pooled eigenvector, the **net concentration** is the downward one less the upward one. The **net row gradient** divides that by 1 plus the whitened second moment
of the turn's own rows there. Rows that are merely new to the ring have a large concentration, but both classes cancel in the first measure, or the second is small.

| Concentration | Outcome |
|---|---|
| Above a limit | The update is scaled down to it. The `candidate_sealed` record has the concentrations, the limits and the factor. |
| Above twice the pooled or local limit | Verifiers also check the unscaled update, and vote on the worse result. |
| Net concentration above `concentration_refusal_ratio` x the typical pooled one and large in absolute terms, and net row gradient above 1.5 x the typical local concentration | The replicas refuse the turn as `server_check_failed`. The threshold rises if over a third of all turns reach it. |

#### Suspect directions

Poison within the limit needs the same direction in many turns, and honest hard negatives differ from turn to turn. The leader sums
the large eigenvectors of the last 256 turns. It publishes a direction of that sum only if **3 banks** each have weight in it, and caps
each bank's part at the third largest. A context has up to 6 directions; further ones take turns.

The training bank maps them through its head to triggers of up to 32 columns, and measures each on its own fraud. It
repairs the worst `decoded_repair_count` whose drop plus margin is at least 2 logits. The margin is up to
`repair_margin_logits` for a trigger that is rare in legitimate rows. privacy.md measures what a direction reveals.

#### The opening turns

Colluders can be most of a ring's first turns. Until a quarter of a lap has passed, and at least 8 turns, there is no clip size and no spectral limit, and
the stream check's limits are provisional: they do not scale the first 4 turns, and scale the others by no less than a quarter.
Whenever the count of turns doubles, and at the end of the opening, the reference is computed afresh from the more central half of them, and all are measured again.
The trigger of colluders who opened the ring is then published and repaired. Only a short run's final release precedes twice that many turns.

#### State

Each split turn's checkpoint has a second artifact, its **stream summary**, which replicas store before they sign a receipt and never serve to a bank.
The state is a fold over the summaries of the lineage, so a new leader restores it and a rollback rewinds it. The reference is
stored with every eighth turn, so either event loses at most 8 turns of its moving average. A summary that no replica has is skipped.
A ring from 0.4.0 or earlier starts with an empty state, and has an opening again.
