# Publishing experts beside the turns

## Problem

Each of 240 banks publishes an expert at start-up, and again when it has new rows. Each must be signed,
stored on a majority and checked by a panel. The ring had one way to get such an object accepted, the
attempt, and only one attempt is open at a time. The record of a submission must also precede its
bytes, because it is what stops a restored bank from spending a row's privacy budget twice.

## Where an expert travels

| Option | Why not, or why |
|---|---|
| An artifact of the author's turn | The turn would wait for the training, the last bank's expert would arrive after a lap, and a rollback would take experts with it |
| An attempt of its own kind | 240 votes in the way of turns, and none while the ring is paused |
| **Three records of their own, in the same ledger** | Chosen. Flags and releases stay ordered with experts, and one fold verifies everything |

The first two were rejected by argument and not built. No rule for an existing record changes in a
ledger without experts, so the ledger stays at version 2.

## One panel for a batch

A panel for each expert means 20 signed verdicts each. A batch shares one panel, and each member signs
once, naming only its failures. The panel has one member more than seats, so an author who is drawn
sits out for its own expert only; that also covers a ring of 2. For 240 experts, built with
`tests/expert_driver.py` and folded on one core:

| Experts in a batch | Entries | Ledger bytes | Fold time | Slowest entry |
|---|---|---|---|---|
| 1 | 720 | 2,026,468 | 1.02 s | 4.0 ms |
| 8 | 90 | 339,109 | 0.23 s | 4.4 ms |
| **32** | 24 | 162,871 | 0.09 s | 5.7 ms |

A captured panel would decide 32 experts at once, but each expert's own chance of that is unchanged.
At 32 a member downloads at most 32 MiB. On real replicas the 240 settle in 25 to 33 s, with 12 to 13 s
of the leader's processor time. I did not profile the leader.

Receipts come before the panel, not beside it as for a turn. A review then never holds an expert that
nobody has, so a missing upload blocks no one and needs no timeout. A timeout would have wasted the
budget of an honest bank that was down for an hour. A panel is never reseated: what it leaves undecided
gets a new review.

Verdicts hold no false-positive rate. An expert is a query that its author chooses, and the rate would
be a count over another bank's rows. The remaining bit for each member is limited only by the
submission rate.

## Keeping out of the turns' way

The leader discarded a step if the ledger had grown while the policy worked, and an attempt had to get
the index that the step had read. Every expert record would have repeated that work. The fence is now
the last entry that is not about experts. Expert records also wait up to a second for a turn's training
phase; 106 of 108 landed there.

Median hand-off of 11 banks with the tiny model, in alternating windows of about 60 turns, on a shared
machine with a load average of about 30. A busy window had 22 experts in 35 entries.

| Window | 1 | 2 | 3 |
|---|---|---|---|
| No experts | 93 ms | 88 ms | 125 ms |
| Experts published without pause | 98 ms | 131 ms | 130 ms |

All three pairs are slower, one of them by about as much as the idle windows differ. In so small a ring
every verifier is on every panel, so the checks compete for its processor. I did not measure the fence
and the wait separately.

## What a release lists

A fixed list for each release has a trap: a rollback to a release from before the experts would
withdraw them all, just when the floor is needed. It would also make replicas keep every generation for
ever, since any release can be served again. So a release takes the newest experts whenever it becomes
current, and a replica holds at most four for each bank. The state keeps only where a served release
differs from the newest experts, which is usually nowhere; two full lists would add 37 kB to the 58 kB
in each snapshot.

## The rate limit

A limit per lap could be a rule of the fold, but a complete run has no more laps, and its banks still
get new rows. A limit by the entries' timestamps would be the first rule to compare two leaders' clocks.
It is a token bucket in the leader, so `ledger verify` does not check it.

## Mistakes and near misses

- Treating "the file is on disk" as "uploaded" would let a bank name a flagged delta as its expert and
  have it served. The leader requires the bytes from the author.
- The ledger summary read `receipts` from any record during an open attempt, so `ledger verify` crashed
  on a review that opened mid-turn. The fold tests missed it, and the first live test found it.
- Experts were first charged to the bank's download limit, which turns share. With a tight limit that
  delayed 7 of 11 banks. Two copies of each expert are now free.
- The first 240-bank benchmark took 24 s a review, against 3 ms a check. Its 20 panel members were
  threads of one process. With one thread for all of them a review took 3 s.
- A test with three seats, one liar and one silent bank took 60 s in 4 of 22 runs. One split vote
  held back the batch's decided experts until the timeout. The others now get five times as long as the
  first decision took.

## Abandoning a submission

Two faults had one cause: a bank could not give up a submission. After losing its disk before the upload,
it left the submission pending for ever. If it was flagged while its replacement trained, and then resumed,
it published that replacement with every withdrawn detector in it.

| Option | Verdict |
|---|---|
| Read the state before submitting | A flag and a resume can fall between the read and the record. |
| Sign the previous expert's digest, and check it in the fold | It changes a stored, signed statement, and binds only honest banks: any bank can copy detectors into a new expert. |
| Decide when the leader asks for the upload | Chosen. The ledger then holds the submission, so an earlier flag shows as a missing accepted expert, and a later one withdraws the submission itself. |

The bank closes the submission with an empty generation, which the fold already allowed. A bank without its
record first repeats the ledger's submission, so an expert that did reach the replicas is still reviewed.
The rows stay spent: after a lost disk, the bank cannot know that no byte left it.

## The rules in detail, as of 0.5.0

[The manual](../docs/protocol.md#experts) has the outline.

One review is open at a time. These records may stand between any two others, also while the ring is
paused or complete. The leader holds each back for up to a second, so that it falls into a turn's
training and not into a hand-off. An idle bank gets the review on its existing stream, without a snapshot.

The next generation supersedes a pending one, after its review if one is open.

### The panel

A panel has the size of a turn's panel, 15 to 21 seats or all other banks, and one more member who
takes an author's seat for its own expert. A majority of the seats accepts, half of them refuse, and
silence is never a vote.

A review closes when all its experts are decided, or after `verdict_timeout_seconds`. Once one is
decided, the others get five times as long as it took. An undecided expert goes to the back of the
queue, and the next panel passes over the silent and the dead banks, up to half of all. No review opens
while more than half of the banks are dead. A bank without legitimate rows casts no vote, and counts as dead
here. In a ring of 2 or 3 banks every other bank is needed, so one can refuse or delay an expert.

`member resume` does not bring a withdrawn expert back; the bank submits another once it has enough new rows.
A replacement that was in training at the flag holds the withdrawn detectors, so the bank abandons it. An
export is a copy, so export again after a flag. A flag suspends the bank, so a ring of 2 must admit a
third before it can withdraw an expert.

Banks download experts after a linearizable read, and get only those that are accepted, listed by a
served release or in the open review. Replicas delete the others, except pending ones.

### Limits

| Setting | Where | Default | Effect |
|---|---|---|---|
| `max_expert_bytes` | `[rules]` | 1 MiB | A replica keeps at most four experts for each bank: one pending, one accepted and one for each served release. |
| `burst_expert_submission_count`, `expert_submissions_per_hour` | A replica's `[limits]` | 8, 1 | A bank over the rate logs `expert_rate_limited` and waits. A new leader starts with a full burst. |

A submission that has a review to itself adds about 8 kB to the ledger. Each replica gives a bank two
copies of an expert free, and counts further ones against `download_bytes_per_second`.

### Failures

| Failure | Result |
|---|---|
| The author never uploads | Its submission stays pending and takes part in no review. |
| The author has lost the bytes, or they build on a withdrawn expert | It logs `expert_abandoned`, and closes the submission with an empty generation. The rows stay spent. |
| The leader changes | Authors repeat their calls and upload again if needed. The open review continues, and its members send their verdicts again. |
| A replica's disk is empty or corrupt | It fetches the experts from its peers. Backups hold them too. |
| The leader's disk is full | Uploads fail and are repeated. |
