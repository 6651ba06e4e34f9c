# Refusing poison before the reference can be trusted

**Problem.** Every threshold of the stream check's refusal was in units that earlier turns set, and colluders can be all of those: see [the bug](bugs/first-turn-sets-stream-limits.md).
Honest turns after colluders then look like poison after honest turns. Only a measure that needs no other turn can tell the two apart.

## Options

The moments of the first 9 to 13 turns were recorded in 32 in-process rings of 40 banks: three generators, `heavy` and `conjunction`, 4 to 256 steps, the small and a reduced routed model.

| Option | Result |
|---|---|
| Refuse nothing until the opening ends | Not built. The stream check refused 78 poisoned turns of these rings, most of them in the opening. |
| An absolute floor under the net row gradient | Colluders choose the direction. At 64 steps, honest turns reach 0.1 in their worst one, and refused poison starts at 0.05. |
| Whiten by the turn's own rows, along the pooled direction only | At 64 steps, refused poison starts at 0.01 and honest turns can reach 0.03. |
| The largest eigenvalue of the net gradient, whitened by the turn's own rows with a ridge of 1 | Times the square root of the optimizer steps, honest turns reach 0.31 and refused poison starts at 0.33. Chosen, with a threshold of 0.32. |

The honest value is the noise of single rows, which is why it falls with the step count. The poison closest to the threshold is on `narrow`; elsewhere it starts at 0.5.

## Result

The attack is a first turn with activations times 0.08 and gradients times 1e-7. Each recorded honest turn was measured as the one after it.

| Rings | Honest turns refused under attack, before | After | Poisoned turns that were refused and still exceed the threshold |
|---|---:|---:|---:|
| The 32 that set the threshold | 136 of 229 | 0 | 78 of 78 |
| 12 with a new seed | 59 of 96 | 1 | 34 of 34 |

The condition only removes refusals, so an honest ring loses no turn to it. It is evaluated only for an opening turn that exceeds the relative threshold, so no ordinary hand-off is longer.
The leader applies it to the measurement that it seals, so replicas of 0.5.0 compute the same score.

Turns with large batches needed [a lower threshold](bugs/opening-threshold-ignores-batch-size.md).

**Not measured:** public data sets. An honest bank that exceeds the threshold there has no protection from it.
An attacker can stay below it by adding large rows without a gradient, as it already could for the net row gradient.
