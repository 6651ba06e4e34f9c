# A failed or hung disk kept a flagged release scoring

**Found by** an independent test of the scoring clients, and a review. In four cases a flagged release scored for as long as it was observed, 30 to 90 s:

| Fault | Cause |
|---|---|
| The state directory returns `EIO`, or one file in it is unreadable | Without a readable witness the follower did not ask the ring. Any other read error ended both followers. |
| The log's disk hangs | Both followers logged the flag on their event loops, before they wrote the plan. |
| `$TMPDIR` hangs | The plan was a file there. |
| A follower is replaced after its models' files are gone | It no longer asked about a model that a worker still held. This one was a lead. |

**Fix.** The task that polls touches no file; [failing-closed.md](../failing-closed.md) has the design. Every reported flag applies, even from a ledger that is too old to confirm anything.
The plan and the parts that workers may hold are in a `memfd`. Followers and the server's processes log through a queue.

**Tests.** `test_flag_faults.py`; in `test_follower.py`, `test_flag_is_published_while_the_disk_hangs_or_fails`, `test_answer_that_may_lack_a_flag_confirms_nothing_but_its_flags_apply`
and `test_replaced_follower_polls_about_a_model_whose_files_are_gone`.

**Cost.** A killed process loses the events that it has not yet written, and a blocked log keeps only 1,000.
