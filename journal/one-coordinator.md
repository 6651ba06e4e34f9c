# One coordinator for clusters and experiments

## Problem

`simulation/in_process.py` had its own copy of the leader's decisions: what to open, whom to seat,
when to accept. Its ledger was unsigned, and `validate_record` rejected its seals and decisions. It had
no window check, no objections and no pause: when the rollback breaker opened, it resumed by itself.
Nearly every defence figure came from it, and one attack (`threshold_aware`) scored differently on
real processes. Rollback and the release check were about to change, and would have been written twice.

## Options

1. **Pure `choose_next_action`, `build_opening` and `build_decision`, called by two drivers.** This
   shares the decisions, but each driver still has its own seating loop, seal, receipt, window check
   and objection path. Those were exactly the parts that had drifted.
2. **Every real object on one event loop**, `BankAgent` included. Verdict order, and the context with
   which a bank prepares, would depend on timing, so a seed would no longer fix a result.
3. **The real `Coordinator`, `Ballot`, `CandidateBuilder`, `ReceiptWriter`, `CheckpointStore`, `Turn`,
   `Verifier` and `EndLayerStore`, with a driver that lets one bank work at a time.** Chosen. Only
   sockets, liveness and the ledger's disk are replaced (`in_process_links.py`), behind four small
   protocols. Timeouts are 1e12 s, so the ballot waits for every seat. Lap and panel seeds come from
   `Term.draw_seed`.

The pure function survived for another reason. The leader crashed at `assert base_id is not None` when
a flag landed while it awaited the policy, because the step read the state before and after several
awaits. Now all the policy's work is one call on an immutable history (`consult_policy`), the record is
a pure function of the state (`choose_next_record`), and the append names the index that the step read.
Any entry in between supersedes the step. Validation alone would not do: a flag of a release leaves the
tip unchanged, so an opening with a stale context would still be valid.

## Cost

20 banks, 2 laps of 64 steps, `heavy`, CPU seconds on a loaded machine, each pair run side by side:

| | Old ring | New ring |
|---|---|---|
| Banks' work on a compute thread | 37.1, 34.3 | 55.9, 61.1 |
| Banks' work inline | 39.4 | 44.2 |

I expected signatures and fsync to be the cost. They are most of the remaining 12%. The large part was
the switch between two threads for each frame: the same 5,120 frames took 32 s instead of 16.5 s, on
both sides of the cut. A real bank hands every frame to its compute thread in the same way, so that is
worth measuring when turn speed is next worked on.

Both rings refused the same 4 poisoned turns and kept the same 36 honest ones. The new one gave the
same PR-AUC to 16 digits in three runs, threaded or not. It differs from the old ring's (0.773 against
0.790 on this short run) because panels are drawn from other seeds, which changes the watchlist.

## Did the defence change?

The whole matrix was run again on the new ring, with held-out rows and the release check. Most rows moved by a
point or two. `hidden_signal` was worse in all four rings: its mean went from 4.3, -0.2, 1.0 and 3.5 to 17.0,
14.1, 1.9 and 14.2. I suspected the held-out tenth, which takes fraud rows from the search. On 12 new seeds and
both generators at 40 banks (mean excess in points, with its standard error):

| Code | Worst release | Final release |
|---|---|---|
| aef1d4a | 12.9 ± 3.4 | -0.9 ± 2.5 |
| One coordinator (87454f3) | 12.5 ± 3.5 | -3.4 ± 2.0 |
| With the release check and new limits, no rows held out | 14.3 ± 3.9 | 1.5 ± 3.5 |
| With a tenth held out | 11.0 ± 2.8 | -2.1 ± 2.2 |

Nothing changed. The old figures were low because the four-column search had been added while looking at those
three seeds. Holding rows out changes every sample, which made the same seeds a fair draw.

ZORRO's baseline moved too, from about 20% of honest turns kept at 40 banks to 10 and 11%. aef1d4a gives 10 and 12%,
so the published figure was older than that release.
