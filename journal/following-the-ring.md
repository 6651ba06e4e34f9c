# Following the ring

An export of a flagged release kept scoring, and nothing followed releases. A flag must stop a part within 5 s, although a new calibration can take longer,
and a bank must keep scoring without the ring.

## Learning of a flag

| Option | Result |
|---|---|
| Poll `GetState` | A snapshot grows with the banks, and leaves out releases beyond `rollback_horizon`, so it cannot judge an old export. |
| The bank's `Follow` stream | An idle bank gets no entries, and the leader admits one process for each bank. |
| A long poll | A replica that is cut off would hold the call and never report the flag, so a bank would need a call to each. |
| **Poll a small answer** | `GetModelStatus` follows a linearizable read, and covers releases of any age. Each bank asks a random replica every 1.5 s, and another after 0.3 s without an answer. |

A read for each poll took 3.5 ms of the replica and 1.9 ms of etcd, at about 200 polls a second on a busy machine. That is a replica's share of 1,000 banks.
Polls now share one read in each 0.1 s, which began after they arrived: 1.3 and 0.1 ms. A bank that the leader answers draws another replica.

An answer counts only if its epoch and length are at least those of the last one and of the bank's witnessed entry, which catches a lone replica with an old disk.

The state kept no trace of a withdrawn expert once its bank had returned. `withdrawal_index` records the flag. An export's expert is flagged if that index is
after the export's release, unless the ring serves that very expert now. This can refuse a later expert that has since been replaced, which is the safe error.

The first version refused the call to a suspended bank. `checkpoint flag --bank` suspends the bank that it flags, whose own server would then have
kept the flagged release for an hour. Suspended members may now call it; removed ones may not.

With a configured ring that does not answer, `predict` could fail or score. It scores with a warning, as the server does, since an export was always usable during an outage.
Flags that the bank has seen are stored, and still apply.

## Acting on it

The follower is a process, and the builder another, so that calibration delays neither a poll nor a request. The follower overwrites one preallocated file with its plan,
which works on a full disk. Whoever scores reads that file and the clock at most every 50 ms, on its own thread, so the age limit holds if every other process hangs.

| Fallback | Result |
|---|---|
| Calibrate after the flag | Too slow: the builder's imports alone take seconds. |
| Drop the backbone and keep the calibration | Immediate, but the alert rate would be too low for as long as the ring is down. |
| **Calibrate a model without the backbone beside each one, and keep it loaded** | A second calibration for each model. |
| For an expert, load the export again without it | No stored model lacks it, and scores can only fall. A load that outlasted the grace period of 2.5 s gave 503. |
| **For an expert, select the others from the loaded tables** | The scoring thread does it at once, so there is no grace period. It lasts until the builder is done. |

Only a backbone without a fallback still has a grace period, of 4.5 s from the last answer that lacked the flag.
In one run of `test_bank_serve.py` on a busy machine, with the builder locked out and a replica dead, the last answer from a flagged part came 0.5 s after the release's flag
and 0.1 s after the bank's. The poll's phase adds up to 1.5 s.

## A hung follower

It delayed a flag by 61 s.

| Option | Result |
|---|---|
| A heartbeat of 2 s and a quick restart | Not built. A follower that verifies 1 GB of models on a cold disk would be killed for ever, and each kill ends its builder. |
| Two followers that both poll | Not built: it doubles the replicas' load. |
| **A standby that polls when the plan is 2.5 s old** | Nothing is killed in a hurry. Each writes its own slot of the plan file, and readers take the one from the longer ledger, so a follower that resumes cannot undo a flag. It costs one more process of 94 MB. With the follower stopped, the last answer from a flagged release came 2.2 s after the flag, and the age never exceeded 2.6 s (one run, busy machine). |

## A hung disk

Both followers read the state directory before each poll, so a disk that hung delayed a flag until the age limit. A third follower without file access would add
a third connection from each bank. Instead, threads do the file I/O. While one has not returned after 0.5 s, the follower polls about the models that it has already read,
and keeps its heartbeat, since a replacement could not start. The flag is stored once the disk returns. The test blocks each of nine calls; no real volume was frozen.

## History

Every change of an expert starts an assembly, so the 8 newest models spanned minutes. The store now deletes the model whose neighbours' ages have the lowest ratio.
Keeping the last model of each hour and day was rejected, because just after midnight all of those are minutes old.

## Open

- By those figures, 1,000 banks take 40% of each of two followers' event loops on that machine, and a single replica could hardly serve them. It was not tried.
  The rest is gRPC's cost for a call, which a stream from each replica would avoid.
- While a replica folds a flag on a very long ledger, it does not answer for about 2 s, and an election takes as long. Both add to the 5 s.
- A suspended bank gets no new model, so a dropped expert's calibration stays.
- `Scorer.follow` loads each model on a thread of the caller's process, for 60 to 300 ms, part of it with the GIL. Only the server has a loader process.
- A follower that is paused while it holds the store's lock keeps others from building until it is killed, after 60 s, by its own supervisor.
- A follower that starts, or stores a changed roster or key, still waits for its disk.
