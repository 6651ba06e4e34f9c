# Fault testing: the recorder, the checker and what they found

## The problem

The ring state fold rejects any record that breaks P1-P4, and every process runs it. That makes
`ledger verify` a weak test: a mistake in the fold or in the vote rule is made by the writer and the
verifier alike, and the fold cannot see whether a receipt followed an fsync, or which end layers a
bank really trained. The checker therefore had to be written from the promises, by someone who
wrote none of the system, and fed from something other than the system's own claims.

## Where the record comes from

| Option | Verdict |
|---|---|
| The processes' structured logs | The first plan. Dropped: `receipt_signed` and `end_layers_committed` say what the code believes. With "accept before fsync" or "promoted early" planted, the log lines are unchanged. |
| The ledger alone | Enough for one of the five planted bugs (silence as a vote). Kept as the first layer. |
| Wrappers at the edges of each process: `os.fsync`, `os.replace`, downloads, and the tensors handed to training and scoring | Chosen. End layers and bases are identified by their digests, not by the version that the bank reports. Catches all five. |

Each event is one `write` to a file opened for appending, so SIGKILL loses none.

Planted bugs are patches that the tests apply in the child processes. A switch in the product for
"skip fsync" would be one more way to lose data.

## Partitioning etcd without root

Each pair of processes gets a TCP relay, which is easy where every process has its own list of
addresses. An etcd member advertises one peer address to all the others, and Raft messages flow in
both directions over connections that either side opens. Blocking only the relay in front of a
member therefore does not cut it off. The relay has to know who is calling.

| Lookup of the calling process | Result |
|---|---|
| `psutil.Process.net_connections` on each candidate | The first 3-replica run stalled for 60 s. Each call parses all of `/proc/net/tcp`; lookups queued past etcd's handshake timeout, and the retries lengthened the queue. |
| One read of `/proc/net/tcp`, process ids cached | Worked on 3 replicas. On 5, after a blackout, the table had 8,213 rows, the relay held 2,076 sockets, and no quorum formed. For a minute this looked like a recovery bug. |
| One `sock_diag` query for the exact socket | Constant time. No stall since. |

The relay itself carried 999.7 Mbit/s at a 1 Gbit/s cap with a 31.3 ms round trip for 30 ms, on 14%
of a core, and 9.4 Gbit/s without a cap (idle machine). It books a transmitter for each read and
reads about 2 ms of wire time at once, so that a bulk download does not hold back a heartbeat.

## Bugs found

By reading the code against the promises, before it first ran:

| Finding | Consequence |
|---|---|
| Any refusal reason was valid for a sealed or replayed attempt | A timeout during a replay discarded an accepted honest delta for good |
| The same, later, for the new reason `vote_undecided` | A minority's fail votes plus silence discarded a replayed delta |
| A review's candidate did not have to equal the checkpoint under review | A panel could judge other weights |
| Under a panel, the next bank's verdict was required but its seat could not be refilled | A leader crash and one dead bank stalled the ring for ever |
| A full disk raised an error that the receipt loop did not catch | The replica crashed |
| An existing file earned a receipt without being read or synced | A corrupt or unsynced delta counted towards the majority |
| End-layer files had no checksum | A bank would train on flipped bytes without noticing |

By running:

| Test | Bug | Fix |
|---|---|---|
| Crash matrix, random faults | A release averaged checkpoints that the state had evicted. Every leader in turn died of the same `KeyError`. | The average uses retained checkpoints only |
| Random faults, `disk_corrupt` | A damaged witness file stopped a bank at every start | It is logged and ignored |
| 2 GiB transfer | The replica read and hashed the whole object before its first byte, and the client gave up after 3 s of silence | Keep-alive chunks |
| Long run, 3 replicas | A restart verified every signature in the replica's own ledger: 3 s at 1,000 entries, 11-16 s at 14,000 (loaded machine). After some 800 faults, restarts outlasted the gaps between faults, and the ring gained under 10 turns in 180 s. | Entries from the checksummed local log are only hash-chained |
| Long run, 5 replicas | etcd's median memory rose from 63 to 200 MiB over 35,000 entries | etcd keeps only the newest entries |
| Long run, on a machine without cached bytecode | The first backward pass imports SymPy, inside the turn: 0.35 s, or about 3 s without `.pyc` files. Each new leader and each restarted bank paid it, and few turns finished between faults. | Imported at start-up |
| Long run, 3 replicas | A rejoining replica looked itself up in etcd's member list by name, found none, and crashed at every start | Members are matched by peer URL |
| Separate machines | After a partition healed, two replicas took the term from each other about every 0.1 s for seconds. etcd had reconnected, but their status calls were still in TCP retransmission backoff, so each thought the other dead. The relays have no backoff and never showed it. | A takeover needs answers from a majority. The repeat had 5 leader changes in 5 partitions and a power loss. |
| The machine's disk really filled up | The simulator's supervisor thread died on its process listing, and a failed log write killed replicas | Both tolerate the error |

None of these broke safety: no run of the unpatched system has shown a lost entry, a fork or an
unvetted checkpoint. The safety bugs were all in the first table. Faults found crashes and stalls.

## Which code the runs tested

The system was still changing, so no single commit has had every run.

| Run | Commit | Outcome |
|---|---|---|
| Long, 5 replicas | 3775c46 | Complete, no violation |
| Long, 3 replicas | 3775c46 | Crashed after 90 s on the member lookup |
| The same seed again | d83c90a with a provisional fix of that lookup; ad9fcb0 is the one that landed | Complete, no violation |
| 340 faults and 1,568 turns, 3 replicas, seed 21 | f0bbb73 | Complete, no violation |
| Failover times | 3775c46 | On 8 cores, median and p99: leader killed 0.90 and 1.89 s, frozen 2.33 and 3.52 s |
| Separate machines | 239343e (the replacement ran 3775c46), then d83c90a with the provisional fix | Nothing lost |
| `tests/faults` on 2 cores with 2 workers, except the command-line test and `test_documented_failures.py` | 0c0769f | 40 passed |

## Time lost to dead banks

With 2 of 20 banks dead, a lap took 13% longer per live bank (0.204 s against 0.231 s, three
alternating pairs, loaded machine), and the target is 10%. A dead bank is skipped four times a lap,
and each skip built the vetting history and asked the policy for rollbacks before it appended its
record. A skip now does neither. The current figure, in [earlier-measurements.md](earlier-measurements.md), is from an idle
machine, so the fix's own gain was not isolated.

## Separate machines

The durability check compares the time of a follower's fsync with the time at which anyone first saw
the accept. Across machines whose clocks differed by tens of milliseconds, it reported 747 of 2,974
accepts in the first run, and 1 of 649 in the second. Compared on each receipt signer's own clock
(its fsync against its own sight of the accept), none remained. The first run also reported 43 turns
whose base no leader had loaded; all fell in the minute whose record was lost with the destroyed
machine. The checks that need no clock (no entry lost, one lineage, a bit-exact rebuild from the
final disks) passed in both runs.

## Mistakes in the tests

- **P8 charged cold starts to turns.** A run of six candidates failed at 4.0 checkpoints a turn,
  because 11 banks each began with no weights. One checkpoint per process start is now exempt, and
  the limit is unchanged.
- **A restore was required to be scored.** Verifiers pass a restore on its digest. Its weights are
  those of a checkpoint that was vetted and never flagged, and scoring a zero delta proves nothing.
  The check now requires exactly that digest.
- **Steps that nothing reached.** The crash matrix waited 180 s for a refusal that never came,
  because the placeholder defence refused nothing. Each step now has a trigger: a crashed trainer
  for a refusal, a partition for a skip, a flag for a replay or restore, two objections for a review.

The first two weaken a check, so the author of the system reviewed both.

The fault workload keeps 64 checkpoints in the ring state instead of 1,024. That choice found the
eviction bug within two minutes, and makes every run exercise eviction.

## Results of ringvet 0.1.0

These ran when a rollback still replayed deltas, and before replicas waited for each other after a
restart. Each benchmark ran alone on a virtual machine with 8 AMD EPYC cores.

### Long runs

`ringvet bench faults --replicas N --seed SEED`, with one bank that poisons every turn. Faults start
every 1.5 s on average until there have been 1,000; any remaining turns run without faults.

| | 3 replicas, seed 13 | 5 replicas, seed 15 |
|---|---|---|
| **Violations** | **0** | **0** |
| Faults, counting a blackout once per replica | 1,125 | 1,255 |
| Turns attempted (at least 5,000 kept) | 5,356 | 5,413 |
| Replays, restores, reviews and releases attempted | 692, 67, 17, 247 | 612, 48, 29, 245 |
| Duration | 38 min | 39 min |
| Replica: MiB, threads, descriptors | 291 to 293, 18 to 18, 51 to 52 | 292 to 293, 17 to 17, 56 to 54 |
| Bank: MiB, threads, descriptors | 314 to 315, 16 to 16, 30 to 31 | 315 to 315, 16 to 16, 32 to 33 |
| etcd: MiB, threads, descriptors | 55 to 66, 10 to 10, 28 to 28 | 67 to 68, 10 to 10, 40 to 40 |

The 3-replica run used commit d83c90a with a provisional form of fix ad9fcb0, and the 5-replica run
commit 3775c46. On bb4e876 and 7450809, six shorter runs of `simulate --faults all` (421 faults,
1,040 turns) had no
violation. Resources are medians per process, in the second and in the last quarter of the run. Faults restart
processes often, which can hide a slow leak. These runs do not measure the defence: of the attacker's
roughly 470 four-step turns, most were accepted. See [earlier-measurements.md](earlier-measurements.md).

### Separate machines

Three replicas ran on three virtual machines, and the banks on others, in two runs of 3,623 accepted
checkpoints in all. No entry that any process had seen was lost, and every accepted checkpoint was
rebuilt exactly from the final disks.

| Fault | Times | Effect |
|---|---|---|
| 8 s partitions: of one replica, one way, and of all replicas from each other | 9 | In the second run, no accept for 3.5 s when the leader was cut off, 7 s when it could not send, and 14 s when all were cut off |
| Power loss on all replicas, dropping unsynced writes, under 1 s after an accept; twice on the banks too | 4 | The ring resumed by itself in 18 to 26 s, most of it process start-up |
| A replica's machine destroyed, and replaced by an empty one 10 minutes later | 1 | The ring ran on. The new replica was ready 19 s after it started, with 12,153 entries |

## Rollback by retraining: a second review

The checker had passed thousands of rollbacks that ruined the model, because no promise spoke of
quality. When retraining replaced replay, the author of the new rollback also ported the checker.
It was then reviewed against the promises by someone who had written neither.

### What the port had lost

| Check | Weakness | Now |
|---|---|---|
| Progress is kept | It ran once, at the end. Any later attempt of the turn, even an interrupted one, or any one skip of its bank, excused a lost turn. It did not see a release that came too early. | Each rolled-back turn is tracked until it is accepted, refused for its content or missed as often as the rules allow. The count is due at each release. |
| No turn commits twice | It counted unflagged turns only, so a later flag hid a double commit | Checked at each accept |
| Retired objects | One index per object. A release that was served again lost the interval in which it was retired. | The served set at each ledger length. A download must fit a length during its call. |
| The next bank has voted | Any concluded review switched it off for a turn | Only a confirmed one |
| `release_check_failed` | Valid on any release, without evidence | Needs signed verdicts from most of the panel |
| A flag on a restore | The model flagged the restore, and the fold the turn that made its weights | The same turn |
| `certificate_renewed` | Unknown, so every later signature would have failed | Modelled, and the certificate must come from the authority |

A skip record names no lap, so skips are pooled per bank. The check is exact for one rolled-back
turn of a bank and somewhat lenient for several.

### Measuring release quality

| Choice | Options |
|---|---|
| Figures | The panel's figures in the ledger are the system's own claim, from about 200 held-out rows a bank. The checker scores 11,000 rows with 1,000 frauds instead. |
| End layers | The banks' disks lose versions to disk faults, so the recorder keeps a copy of each. |
| Limit | Honest losses between consecutive releases were at most 0.065 (seed 102, 20 releases) and 0.022 (seed 103, 17 releases), and the panel's own limit on this workload is 0.05 to 0.10 of its index. The replay bug lost 0.22 or more. The limit of 0.12 lies between, and was set before the next runs. Those then had losses of 0.106 (seed 104: 0.57 to 0.46), 0.054 and 0.085 (seed 108), so the margin is thin: on 200 held-out rows a bank, the panel lets a loss of a fifth through. |

The first planted bug proved nothing. It subtracted every turn from the release, and PR-AUC went
from 0.19 to 0.11 on `transactions` and from 0.74 to 0.76 on `narrow`: with the tiny model, trained
end layers around the initial backbone are about as good as the trained model. Subtracting every
turn 16 times gives 0.76 to 0.02. The quality scenarios use `narrow`, where there is more to lose.

### Flags of any age among the random faults

A flag comes about every 30 s. If each could undo the whole run, no run would end. A flag of an old
turn or of a bank therefore waits until the lineage is four times as long as at the last one, which
adds at most 4/3 of the run. The stall detector counts the turns that such a flag undid as progress
already made; it still demands net progress across flags of recent turns.

### Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Reading, then the checker on a ledger in memory | A second, earlier flag dropped the queued retraining turns of a later lap, and a release overtook them | The last lap to wait for includes the queued retraining turns |
| Reading, then a test | The pause message advised a flag, but a flag ends no pause, and `simulate --flag-bank` then hung without a word | `simulate` resumes the ring, and the message names the command |
| Reading | After `simulate --flag-bank`, that bank's export of the flagged release stayed in the run directory | Exports of flagged releases are deleted |
| The checker on a ledger in memory | A bank that was suspended and resumed within a lap had two turns in it, although a flag identifies a turn by lap and bank | A resumed bank gets no turn that it has had |
| `simulate --faults all` | A bank that started on a full disk exited for good, because it could not store its data profile | The profile is stored before the next turn instead |

Seeds 104 and 105 (501 and 526 faults, no violation) had the first and the last fix, and preceded the other three
and one change to the release check. After all five, seed 108 (3 replicas, 135 faults, 430 turns) had
no violation. Nor had seeds 102 and 103 before any fix (378 faults, 1,446 turns), or
`simulate --faults all` on 3 and 5 replicas (115 faults, 189 turns). Random faults found only the last
bug: the others need two particular commands in a row.

## A third review, through the command line

Each scenario was repeated with only `ringvet` commands, signals and file copies, on enrolled processes:
flag sequences, old and empty disks, forced recovery, expiry, rotation, lost replies, a copied bank,
etcd's versions and settings, and runs written by 0.1.0. Four [random runs](#the-four-random-runs) had
no violation and found none of these:

| Found by | Bug | Fix |
|---|---|---|
| Reading, then a run | A flag more than 512 decisions back emptied the vetting evidence | Older evidence is kept |
| Reading, then the command line | After `flag --bank` and `member resume`, a turn's old id was "already flagged" while the turn was in the model again | Only a turn that was flagged by itself counts as removed |
| The test suite, and a proxy that drops replies | The retry of `reset-reference` reset twice | See `command-retries.md` |
| Moving a replica and changing only its `address` | The ring ran on, but the next replica to restart could not rejoin, and named no setting | The status names `etcd_client_address` |

### The four random runs

`ringvet bench faults`, on 32 cores that other jobs kept busy.

| Replicas, seed | 3, 203 | 5, 205 | 3, 213 | 5, 215 |
|---|---|---|---|---|
| Commit | 942df13 | 942df13 | 4bf4134 | 4bf4134 |
| `--faults`, `--turns` | 400, 1000 | 400, 1000 | 250, 600 | 250, 600 |
| **Violations** | **0** | **0** | **0** | **0** |
| Faults, counting a blackout once per replica | 448 | 501 | 282 | 319 |
| Flags of turns, and of banks | 42, 2 | 35, 2 | 23, 1 | 23, 1 |
| Checkpoints that the deepest flag undid | 464 | 472 | 333 | 476 |
| Turns attempted | 1,963 | 2,457 | 1,216 | 1,322 |
| Reads of the state | 5,476 | 11,597 | 3,760 | 6,678 |
| Exports, and those refused for lack of a release | 26, 9 | 29, 4 | 20, 2 | 16, 5 |
| Releases proposed, and accepted | 70, 56 | 87, 68 | 49, 34 | 53, 39 |
| Largest loss of PR-AUC from one release to the next | 0.040 | 0.087 | 0.035 | 0.040 |
| PR-AUC of the best release, and of the last | 0.47, 0.39 | 0.47, 0.37 | 0.47, 0.44 | 0.50, 0.46 |
| Pauses because no release passed | 0 | 0 | 0 | 0 |

### Evidence after a deep rollback

"The calibration rewinds too" held only within the 512 decisions that a replica kept. At 240 banks, nearly any
`flag --bank` after the third lap is deeper. The deepest random flag undid 476 checkpoints, and the rollback
benchmark's two laps have 480 turns, so neither got there. Sparkov split into 240 banks, in process, with
turn 101 flagged at turn 620 (seeds 0 and 1):

| The 100 turns from there | First time | Retrained, before the fix | After it |
|---|---|---|---|
| Honest turns refused | 0, 0 | 5, 7 | 0, 0 |
| Turns without a clip or a spectral limit | 0, 0 | 4, 4 | 0, 0 |
| First effect limit, in logits | 4.0, 4.2 | 2.0, 2.0 | 4.0, 4.2 |
| Triggers on the first watchlist | 33, 22 | 0, 0 | 33, 22 |

| Option | Cost |
|---|---|
| Keep every update as it is | Over 6 kB a turn |
| Read them from the ledger again | No memory, but a report counts only if its verifier had standing then, so it needs a second fold. Not built. |
| Keep the older ones compressed | Chosen. 1.4 kB a turn, beside the archive's 2.7 kB |

The checker now follows the limits in each attempt's context. The two earlier histories pass that check too.

### Replaced tests

The flag property had become "no owed turn is missing". It passed with a turn queued twice, and with
the original "already flagged" bug put back. It now compares the turns exactly and fails on both. The
admission property on 7 replicas had been dropped, and is back.

### Wrong guesses, and what is left

- A bank without a turn in the release scores with the seed's end layers, without a warning. I expected
  noise. On Sparkov they gave a PR-AUC of 0.792 and 0.799, against 0.792 and 0.798 with its own.
- 649 random sequences of flags, suspensions and lap changes, also during open attempts, showed no
  repeated turn and no difference between a snapshot's fold, the full fold and the checker.
- An honest ring of 4 banks, with 2 to 21 held-out fraud rows each, refused 13 releases on quality and
  paused. After a reset its model had a PR-AUC of 0.58 on a test file, against 0.54 for the served one.
  Every audit of a small ring reads the same rows, so repeating it does not average their noise away.
- The long runs ended 0.08 and 0.10 below their best release's PR-AUC. On 200 held-out rows a bank, the
  comparison with the best release does not stop that.

## Intermittent failures

Four full test runs in a row each failed in a different test. Fixing them one at a time found one cause per ten
minutes. Twenty machines of 8 cores, each running the suite with more workers than it had cores for, found these in
three rounds:

| Symptom | Cause | Fix |
|---|---|---|
| "The port is in use" in tests on nearly every machine | The product. Local ports were drawn below 32,000, but those hosts' ephemeral range starts at 16,384, so outgoing connections took them | Read the kernel's range |
| A release lost 0.18 of PR-AUC | The product: 22 held-out fraud rows | [Training rows](release-quality.md#more-evidence) |
| "P7: accepted by 4 seats" | The checker counted active banks at the accept. A bank resumed during the vote looked like a missing verifier, and a suspended one would have hidden one | Count at the selection |
| `slots[0]` raised `IndexError` | The observer read the ledger between its first two entries | `wait_for_lap` |
| "Raw rows" in a bank's messages, in about 1 run of 10 | 16 base64 characters are 12 bytes. `40,56,224,25` was in a CSV file and in a list of probe indexes | Longer, overlapping fragments for text, with the same guarantee of 31 bytes |
| A ruined release kept over half of its PR-AUC | Log-sum-exp over large, arbitrary detectors is an outlier score, and fraud is an outlier. Of 120 rings, the worst kept 0.55 | Make the detectors equal: at most 0.20 |
| The planted "no fencing" bug caused no fork | The resumed leader learned of its successor before its append was sent | The planted bug holds that read back |
| Membership tests paused or had extra turns | Their undertrained models swing by up to 0.2 of quality index, and the release check refused them | Those tests set limits that no release can exceed |

I had suspected the compression of old evidence of slowing a restart. It adds 3 to 10% to the fold of a ledger of 1,111 entries.

## A fourth review: flags through real power losses

Two claims had no measurement. The rule that restarted replicas wait for each other had only met SIGKILL, which keeps
the page cache. That an audit after a flag uses the flagged release's panel, also under a new leader, had only been
checked by reading. Three runs at 87ab69e found no fault in the product. [earlier-measurements.md](earlier-measurements.md) has the one on
seven virtual machines. The other two were `ringvet bench faults --faults 250 --turns 600`, on 32 cores that other
jobs kept busy:

| Replicas, seed | 3, 223 | 5, 225 |
|---|---|---|
| **Violations** | **0** | **0** |
| Faults, counting a blackout once per replica | 283 | 320 |
| Flags of turns, and of banks | 24, 1 | 23, 2 |
| Checkpoints of the lineage that the deepest flag undid | 342 | 110 |
| Turns attempted | 1,205 | 937 |
| Reads of the state | 5,294 | 7,751 |
| Exports, and further ones refused for lack of a release | 13, 10 | 13, 8 |
| Releases proposed, and accepted | 37, 35 | 31, 23 |
| Largest loss of PR-AUC from one release to the next | 0.043 | 0.041 |
| PR-AUC of the best release, and of the last | 0.523, 0.507 | 0.524, 0.448 |
| Pauses because no release passed | 0 | 0 |

A second script, which shares no code with ringvet or its checker, derived the flagged set and the newest release
from the raw ledgers and compared the clients' logs with them. It reported a planted export of a flagged release
and a planted acknowledgement without a record.

| Run | Audits after a flag of the newest release | With its panel's seed | After a change or restart of the leader |
|---|---|---|---|
| 3 replicas, seed 223 | 7 | 7 | 7 |
| 5 replicas, seed 225 | 2 | 2 | 2 |
| Separate machines | 9 | 9 | 6 |

With 11 banks a panel is the whole ring, so only the seed shows anything. The separate machines therefore had 30
banks and panels of 23.

- **A false alarm.** The script first matched flags by content, and reported `flag --bank bank-008` as applied twice
  with seed 225. The operator had submitted it twice, 156 s apart. Each record now has to fall within its own call,
  and the counts of records and acknowledgements have to be equal.
- **A short outage can cost rolled-back turns.** A flag landed while 10 banks were cut off for 45 s. With turns of
  half a second, six of them used up `max_deferral_count` in that time, and each lost a turn that had been accepted
  before. The rule counts turns, not seconds, and this is its documented result.
- **Flags can outrun retraining.** In the random phase the operator flagged the served release or its last turn every
  22 s. Once retraining outlasted that interval, each flag hit an older release, and the backlog grew past 280 turns.
  Exports gave the newest unflagged release throughout, and the next release passed after the flags stopped.

Two more random runs followed a change to the release check, at 58c0430. Seeds 233 (3 replicas) and 235 (5) had 604 faults,
44 flags and no violation. Seed 233's best release had a PR-AUC of only 0.39, against 0.45 to 0.56 in other runs; the cause is unknown.

Seeds 243 and 245 had 608 faults and 49 flags, at 0d1f9ac, after the [change to the watch](#a-cancellation-that-grpc-dropped).
Neither the checker nor the second script found a violation. With seed 245, the release check refused ten releases in a row
after a flag of a bank. The eleventh passed with a PR-AUC of 0.478, against 0.560 for the release before the flag.

## A cancellation that gRPC dropped

On 2 cores, one of 1,432 tests hung for 900 s while it stopped five replicas. All five had stopped their etcd members,
and the event loop still woke every 0.2 s, which is the retry interval of the watch on etcd.

In grpcio 1.86, the first `read()` of a bidirectional call awaits an internal task that catches `CancelledError`. If the
call has just failed, the reader gets that failure in place of its cancellation. The watch loop retried it for ever, and
its task group never ended. A replica would ignore SIGTERM in the same way.

I cancelled calls after 0 to 39 iterations of the event loop, 6,000 times each:

| Call | Cancellations of a pending call | Lost |
|---|---:|---:|
| Watch, closed port (0 to 24 iterations) | 2,317 | 0 |
| Watch, server that aborts before its metadata | 4,044 | 148 |
| The same, awaiting `initial_metadata()` before the first read | 3,582 | 0 |
| Unary and server-streaming calls, that server | 7,860 | 0 |

My first guess was `write()`, but its source re-raises. A bank's two bidirectional calls each run in a task that ends at
the first error, so they cannot loop. The hang itself was seen once and not reproduced; `test_etcd_watch.py` failed 5 of 5
runs before the change.

## A fifth review: experts

The author of the experts' protocol also wrote its checks. I wrote neither, and compared the checks with P1 to P8, the
issue and `docs/experts.md`. Seeds 253 (3 replicas) and 255 (5) ran at 8c66f6f, with 653 faults and 51 flags. Three
checkers read both histories and found no violation: the one at that commit, the stricter one below, and a script that
imports nothing from ringvet and is not in the repository.

| Promise | What the checker missed | Now checked by |
|---|---|---|
| A later expert waits for the next release | It allowed any expert since the release became current | The checker, in runs without a lap count |
| An export has its release's experts | The release and the list could come from different states | The checker |
| An expert in use is not lost | Replaced experts that a served release lists | The checker |
| With no release, a bank scores with the experts | It accepted a refused export | The checker |
| A refusal has a reason | Whether the reason names the defect | The checker |
| Every expert is decided | See below | The workload |
| The local model is never sent | Only one test looked, in replicas' files and not in the traffic | `test_privacy.py` |
| A row's budget is spent once | Not checked | The script: 17 trained experts, each its bank's first generation, despite old, empty and corrupt disks |
| The panel follows its seed; replicas delete unused experts | Not checked | The script: 266 panels in the seed's order; each final disk has exactly the 11 experts in use |

### An expert that stayed pending

With seed 255, the script found a submission that was pending for the last 137 s, and the checker had said nothing. The
ring had not stalled. The workload's final wait looked for pending samples in the observer's state, which got this entry
0.10 s after its commit. The wait had returned by then, and the workload cancelled an upload that had begun at 0.03 s. The
same wait would have passed a leader that never recorded a submission, or never told the author. It now waits for each
author's own answer, and exempts only those that were told to wait for their rate limit. With that wait, seed 255 ran
once more: 351 faults, 25 flags, all 273 submissions decided, and no violation from the checker or the script.

### Replaced tests

- **Repair.** Its control, a turn without repair, had been relaxed from a drop over 0 to one over -0.1 logits, because one
  data set gave -0.03. It then no longer showed that the trigger survives a plain turn. Three other data sets give 2.0 to
  5.3. The test now trains on three: the control's mean must exceed 1, and repair must gain over 1 on each.
- **My first version of it was not portable.** It required a drop below -0.4 on all three, which holds with AVX2 but not with
  PyTorch's default kernels. That limit still applies to the first data set only.
- **Repair is weaker on the `in_range` trigger.** Over four data sets and both kernels it leaves a drop of -2.8 to 0.9, against
  -4.6 to -3.0 at 1bb8fde. The poisoned model has about 7 and the clean one 1.1, so the trigger is still removed.
- **Backups.** The test's versions had changed from 1 and 2 to 1 and 3, which left the previous format untested. It restores.
- **Left as they are.** Stored runs now compare `backbone_score` with the stored scores, at the same tolerance. The tests of
  clipping, activation noise and rehearsal went with their code.

My first search for local models raised a false alarm: the base64 of `003,"version":1}`, the end of the model's JSON
envelope, also ends other documents. Indexing all 10 MB of trees took 53 s. The test now indexes every 25th line of
thresholds or leaf values.

## A paused ring is not a still ledger

A short scenario once reported "entry 45, seen by replica-0, is lost". All three replicas had applied that entry, an
expert's decision, with the same hash. The scenario had paused the ring and exported 45 entries just before it, and
experts are published during a pause too. Settling now also waits for each live bank's expert. The checker is unchanged.

## A sixth review: torn writes, scores and the privacy budget

I wrote none of the fixes between 1c49d40 and b725776, and checked the latter. Seeds 263 (3 replicas) and 265 (5) had 721
faults, 44 of them torn writes, and 54 flags. Neither the checker nor a script that imports nothing from ringvet found a
violation. That script compared every command, read and export with the final ledger, and reported planted wrong exports.

**The torn writes are real, but prove little.** The history records that a tear was due, not that it happened, so a separate
decoder read the etcd log as the victim restarted: 7 of 7 ended in a wrong CRC. With the CRC check removed, however, a run of six
random torn writes passed. The loss needs an entry that no `ledger.sqlite` holds yet. Only
`test_torn_record_and_an_old_disk_lose_no_entry` failed, so that test guards the fix.

### Each fault again, through the command line

| Case | Result |
|---|---|
| Fraud with a negative balance, a ratio above 1, a new level, or a value in a constant column | The bank that has none of them recalls 100% of each at 0.1% |
| A replacement that is a header, empty, cut short, without fraud, in cents or in thousands | Held; local model and budget record are byte-identical |
| **Only the appended rows are in cents** | **Loaded, and their budget spent.** [Fixed](data-replacement.md#another-unit-in-the-added-rows-only) |
| A replacement and a restart on a full tmpfs | Loaded once there was space. `doctor` warns meanwhile, and exits with 0 |
| A flag and a resume while the training process is stopped | The replacement expert is abandoned |
| **A constant `batch_id` in the file that gives the schema** | **A feature, so later files were refused.** [Fixed](one-bank-schema.md#decisions) for common names |
| Rounded or recomputed amounts; late labels | No second budget; an expert from the late labels |
| Xente: 40,000 spent and 20,000 new rows, all with recomputed amounts or hours | No second budget, but over a quarter of the new rows count as spent, so no expert. Left |
| Fraud counts of 114 to 143 at four banks | The ledger shows 136 to 139 |
| Ten copies of each fraud row | Held-out PR-AUC 0.010 on random labels; membership AUC 56%, against 50% without copies |
| The `full` preset, 7 rows alone and in a file of 300 | Logits differ by at most 0.000001 |

### Real data

`schema infer` on the largest bank, `simulate` and `predict`, with default settings, on the Xente payments (Xente and Zindi,
2019). Cells are the median bank's PR-AUC / recall at 0.1% / recall at 1% on the 29,758 rows from 2019-01-20. Only 93 are
fraud, and each split ran once.

| Split | Own LightGBM | `fraud_score` | Pooled LightGBM | Banks that gain PR-AUC | Turns refused |
|---|---|---|---|---:|---:|
| 8 banks by customer | 0.655 / 77% / 80% | 0.736 / 79% / 95% | 0.764 / 77% / 77% | 8 | 0 of 56 |
| 10 banks by provider and category | 0.549 / 39% / 82% | 0.696 / 81% / 94% | The same | 7 | 0 of 60 |

The three uneven banks with the most fraud lose 0.02 to 0.05, and 0.696 is below the 0.73 to 0.77 in
[one-bank-schema.md](one-bank-schema.md). All 18 banks score their own later rows. Seven uneven ones need
`--allow-mismatch` for the common file.

### Replaced tests

- **Weaker, and now exact.** `test_model_parts.py` and `stored_archives.py` had become lower bounds on an out-of-range row's
  score, and the second also passed without any clamp. Both now require the higher of the two backbone scores.
- **As strict.** The rollback scenario requires that every corrupt release is refused, at least three by an audit. The wait
  for experts is as it was before 1c49d40. The watcher's and the schema's tests keep their cases.
- **Looser by design.** A verdict's fraud count is compared to within 45%, since it is now noisy.
- **Still cannot fail.** The xfail for short poisoned turns gave 2 blocked of 3 with each of three kernel sets. I asserted
  that, and withdrew it when later code gave 4 malicious turns.
- **Depends on its seed.** The same test with 64 steps requires 3 of 3, and fails from c62d2de on, which draws other row
  noise. Of seeds 0 to 13, 12 meet that before it and 9 at 16af78c. The others block 2. That sample does not show
  whether detection got worse.

A shorter run on 16af78c with the two fixes above (3 replicas, seed 273, 213 faults, 15 torn writes) had no violation either.

### The fifth review's runs

| Replicas, seed | 3, 253 | 5, 255 | 5, 255 again |
|---|---|---|---|
| **Violations** | **0** | **0** | **0** |
| Faults, counting a blackout once per replica | 303 | 350 | 351 |
| Of those, crashes at a step of an expert's publication | 21 | 23 | 22 |
| Flags of turns, and of banks | 26, 1 | 22, 2 | 24, 1 |
| Checkpoints of the lineage that the deepest flag undid | 39 | 392 | 120 |
| Turns attempted | 908 | 1,308 | 1,051 |
| Reads of the state | 4,001 | 9,163 | 6,665 |
| Exports, and those among them with no release; none was refused | 22, 4 | 22, 11 | 22, 9 |
| Releases proposed, and accepted | 32, 25 | 46, 33 | 29, 26 |
| Largest loss of PR-AUC from one release to the next | 0.018 | 0.029 | 0.010 |
| PR-AUC of the best release, and of the last | 0.521, 0.485 | 0.544, 0.526 | 0.555, 0.550 |
| Pauses because no release passed | 0 | 0 | 0 |
| Valid experts submitted, and accepted | 138, 138 | 152, 152 | 155, 155 |
| Defective experts submitted, and refused | 66, 66 | 90, 89 | 89, 89 |
| Seconds from a submission to its panel's decision, under that load: median, maximum | 1.0, 22.5 | 1.0, 15.8 | 0.9, 35.7 |
| Downloads of experts | 1,472 | 1,712 | 1,757 |

In the second run, one defective expert stayed pending because the workload stopped its author during
the upload. Only the third run waited for every author's decision, as E5 describes.

## A seventh review: audits beside training, snapshots and the upgrade

Since the previous check, the system had gained ledger version 3, the fold snapshot, compressed downloads, fixed-point
weights, the routed backbone and NumPy steps. The check ran on 4bc306d, and the run with slow audits on c549683. Each run was made
once. [earlier-measurements.md](earlier-measurements.md#random-faults) has the figures: 1,351 faults in five runs, and no violation by
the checker or by a separate script that compares the clients' record with the ledger. The 68 scenario tests of privacy,
acknowledged entries, admission, recovery, audits and idle training passed too.

### The standard runs hardly reach the new code

I expected `bench faults` to cover the new mechanisms. Counting them in its record showed otherwise.

| Mechanism | In the two standard runs | Change for a further run, and its seed | Then |
|---|---|---|---|
| An audit beside training | 2 checkpoints per audit; 6 flags and 19 leader changes during 72 audits | A 10 s sleep in `audit_release`; 291 | 15 per audit; 12 flags and 26 leader changes during 19 |
| A start from a fold snapshot | **None**: no replica restarted after the first snapshot, at entry 4,096 | `SNAPSHOT_INTERVAL_ENTRIES` and `VERIFIED_TAIL_LENGTH` of 128; 289 | 97 |
| Sampled gradients and routes | None | 2 routed layers of 4 branches, 10 fraction bits, int8 frames, 2,048 rows; 287 | 321 turns |

With slow audits, only 3 of 19 releases were accepted, because every flag cancels the pending one. Flags that come faster than
retraining and an audit keep the old release in service.

### The checker had become weaker

Its rule of one open attempt had become "at most one release and one other attempt". That accepted two histories that the fold refuses:

- A release that opens during a turn. That turn has a lower id than the release without being in it, so its bank would
  export the wrong end layers.
- Any number of turns beside a pending release, which could move the release's parent into the archive.

The checker now reports both, and every ledger of these runs passes the stricter rule. The traffic check still counts uncompressed bytes.
The existing tests that changed are as strict as before: most wait for both open attempts instead of one, and the download limit
is measured after decompression. The privacy test did not change, but it cannot see into a compressed download.

### Bad input

- `zstandard.decompress` ignores `max_output_size` if a frame declares its size, so one chunk could expand to 50 MB. Only replicas send
  chunks, so no bank could use that. Such a frame is now refused.
- 2,039 random sessions sent the server bad row indexes, negative, fractional and huge routes, subnormal and overflowing values and
  changed header bytes, in all three encodings. Each completed or ended in `InvalidFrameError`.

### A flag that blocks the event loop

At 1.4M entries a flag blocks each replica for 3 to 8 s, which is longer than the heartbeat timeout. It cannot be lost or repeated:
the slow step runs only after etcd has committed the entry, and a retried command has the same id. To confirm that, I added an 8 s
sleep to the fold of every flag.

| 3 flags each | Acknowledged after | Next turn after |
|---|---|---|
| No other fault | 8.1 to 8.3 s | 8.3 to 8.5 s |
| The leader is killed 2 s into the flag | 11.1 to 11.4 s | 11.3 to 11.5 s |

The checker found no violation. The cost that I had not expected is at a restart, which folds every flag after the snapshot again:
the replica that was killed in the sixth flag took 44 s to open its ledger.

### An upgrade from 0.2.0

1c49d40 simulated 6 banks of the Handbook data on 3 replicas, and every process was killed while the second release was open.

| Continued by | Turns | Bank b04's PR-AUC on the test file |
|---|---|---|
| 1c49d40 | 72 of 72 | 0.7325 |
| 4bc306d | 72 of 72 | 0.7315 |

The upgraded ledger verifies, and its first 203 entries are unchanged. The new code scores the 153,502 test rows with the old export
to within 1e-17 of the old code. Resuming the finished old run gives an export with the same model ID. `tests/stored/version-2` now holds a ledger that 1c49d40 wrote.

### The sixth review's runs

| Replicas, seed | 3, 263 | 5, 265 |
|---|---|---|
| **Violations** | **0** | **0** |
| Faults, counting a blackout once per replica | 342 | 379 |
| Of those, torn writes; old, empty or corrupt disks | 23; 65 | 21; 70 |
| Flags of turns, and of banks | 26, 0 | 26, 2 |
| Turns attempted | 982 | 1,609 |
| Reads of the state | 3,614 | 9,345 |
| Exports, and those refused before any expert or release was accepted | 22, 1 | 24, 0 |
| Releases proposed, and accepted | 36, 27 | 59, 35 |
| Largest loss of PR-AUC from one release to the next | 0.020 | 0.048 |
| PR-AUC of the best release, and of the last | 0.432, 0.412 | 0.513, 0.466 |
| Pauses because no release passed | 0 | 0 |
| Sample experts, valid or defective | 297 | 268 |

In these runs, training waited for each release's audit.

## Traffic after an outage

One run broke P8. A third of its whole-checkpoint downloads were of restored checkpoints, and a third followed an outage,
because a bank dropped its cache after 5 s without a leader. A bank that loses its leader's connection now waits 120 s.

| Cache lifetime in an outage | Checkpoints per candidate (seed): 3 replicas | 5 replicas | 3 replicas, routed |
|---|---|---|---|
| 5 s | 4.02 (313, stopped early) | 3.42 (315) | 3.24 (317) |
| 120 s | 3.14 (313) | 3.18 (325) | 3.08 (321), 3.19 (327) |

Each figure is one run. Those with 5 s shared a machine whose load average reached 160, so the difference is not the lifetime's alone.
