# A flagged release delays a proposal, and no longer blocks it

## Problem

A flagged release stayed a baseline. A retrained model that was better than the served release, but below the flagged one, was refused until the
ring paused. That happens when the flagged bank had much of the fraud, when a bank is absent, or when labels became noisier. Banks then kept
a worse model, or no backbone, and training stopped.

## What a bank must never get

A model that is worse than the one it is served. A flagged release is served to nobody, and its quality may rest on rows that are gone. It is still
the best evidence that something went wrong in retraining, so the operator must hear of a loss against it.

| Option | Result |
|---|---|
| Ignore flagged releases | The final release of a run would lose the extra turns in which a dip after a rollback recovers, and nobody would learn of the loss. |
| Ignore them only if the proposal beats a served release | A bank's flag usually covers every release, since the bank trained in the first lap. The common case would still pause. |
| A wider tolerance | It has no right value: the scale by the remaining banks' share is one, and fails for a large bank. |
| **Refuse 4 times, then release and state the shortfall** | Chosen. 4 is the number of audits that are pooled, and costs 32 turns. |

Only the last was built. Four details followed from it:

- A release with a shortfall replaces the flagged ones before it. Otherwise each later release would be delayed too.
- Flagged audits stay in the chain that follows the banks' files, since the next audit measured the flagged release and not the served one.
- Each refusal halves the number of averaged checkpoints. After the delay, refusals by a flagged release alone no longer count for that, or the
  released model would be a mean of 16 checkpoints instead of up to 240.
- The shortfall comes only from comparisons with flagged releases. At first it was the first failed comparison of the pooled panels, and in a trained ring that named the served release.

The exemption of turns below a flagged release's height from the pause was deleted. Instead no pause follows one of the 4 refusals if only a flagged release caused it,
so a small `max_extra_turns` does not cut the delay short.

## The promise changed

Where every release is flagged, a model that is far worse than they were, but catches some fraud, is now released after 32 turns. It used to pause the ring.
Figures cannot tell it from an honest model without the flagged bank, and a first release passes on the same condition. A ruined backbone
[cost the score at most 3.4 points](quality-not-established.md#what-a-bad-first-release-costs) against having none, and a mediocre one usually gained.
`test_liars_cannot_force_a_ruined_release_through_any_retry` therefore asks for 4 refusals against a flagged release, and 13 against a served one.

The checker keeps its limits. It applies them to the unflagged releases alone, which is new and catches a flagged release that was below the served one. It also applies them to all
releases as before, less the flagged ones before a stated shortfall. `tests/integration/test_release_shortfall.py` plants an omitted shortfall and a delay that also ends for the served release.

## Open

- Exports say only that the quality is not established, not the size of the shortfall.
