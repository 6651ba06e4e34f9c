# What one misbehaving bank can do to the ring

Crashes and partitions are covered in [fault-testing.md](fault-testing.md). This entry is about a
bank that stays connected and breaks the protocol. The core was read line by line against the
promises, by a model that had not written it, and each suspicion became a test against the unfixed
code. The tests are `tests/integration/test_misbehaving_bank.py` (4 honest processes, 1 scripted
bank), `tests/unit/test_replica_ballot.py` and `tests/unit/test_protocol_decoders.py`. All figures
come from a shared 32-core machine with a load average of 40 to 80.

## Findings

No test got an unvetted update accepted.

| Behaviour | Before | Fix |
|---|---|---|
| Split vote and one silent verifier, in a ring with no spare bank | The ring froze until that bank voted. | After `verdict_timeout_seconds` the attempt is refused as `vote_undecided` and the turn is deferred. A replay is repeated (dropping it, the first version, lost an accepted delta) and a review leaves its checkpoint in place. |
| Replacement verifiers that are slower than the majority was | Each was passed over after the minimum allowance: 43 seatings for one candidate. | The allowance doubles with each replacement: at most 6 seatings. |
| An operator's command supersedes an append during a vote | The ballot was recreated empty, and banks do not resend. | The ballot lives as long as its attempt. |
| A failing verdict races the acceptance, or its verifier has lost its seat | It never became an objection. Objections are what catches 5 colluders that vote at once. | Banks derive their objections from the ring state. |
| Two banks object, then pass their own review | No penalty, so every turn could be reviewed. | Every objector of a dismissed review is penalised, and only objectors that still have standing count. |
| A 16 MiB witness made of unknown keys | The replica's peak memory rose by 1.6 GB. A completion was parsed without a limit too. | Size limits before parsing, and at most 32,768 JSON values in an entry. |
| Replies that are never read | They did not count against `max_stream_count`, so their memory had no bound. A stalled download also kept a pruned checkpoint. | A call counts until its reply is sent. A download ends when its object is no longer served. |
| Heartbeats, but no training | Each of a turn's 4 attempts had full timeouts: with the defaults 480 s a lap, or over an hour for a trickle. | The attempts share the timeouts: 180 s. |
| A flood of `GetState` | 0 turns/s, from 7. | Processor time counts against the request rate: 3.3 turns/s. |
| A message over the gRPC limit | Refused as `disconnected`, and so retried. | Refused as `oversized`. |
| A crash while 4 frames are queued | One frame was dropped, so the refusal was `malformed` and the honest bank lost its lap. | The whole queue is dropped. |
| An honest bank's `Train` call is lost | The leader waited out the first-step timeout. | The bank repeats the call. |
| A stream that ends during its first write | gRPC sent no status, so the caller waited for ever. | The initial metadata is sent first. |
| The text of a decline | Logged whole, and escape sequences reached the operator's terminal. | 500 printable characters. |
| Invalid protobuf | Reported as the server's own error. | `INVALID_ARGUMENT`. |

These held without a change: forged witnesses and verdicts, stale objections, a row count of
2^64 - 1, a score of 1.7e308 with junk evidence, declining every turn, and rings of 2 and 3 honest
banks. A verdict relayed by another bank was ignored and is now refused. With 3 replicas, 11 banks
and the real policy, a flag 20 turns old kept all 20 later turns (2.4 s), and two flags during a
review lost no other turn. The tests also flag during a replay and during a release audit.

## Options that failed

**Telling an oversized message from a disconnection.** The handler sees the same EOF and then the
same cancellation; `cancelled()`, `code()` and `details()` do not differ. A higher transport limit
only moves the problem. The one difference is a debug log record in grpcio 1.86. It appeared for 40
of 40 oversized messages, and for none of 100 calls that were cancelled, closed or killed while
sending 15 MiB messages. Until 0.5.0 a patch of that private logger detected it. It was removed: such a turn
is now refused as `disconnected`, which a bank can have anyway by disconnecting.

**Bounding validation errors.** The first guess was that `ValidationError.errors()` was the cost.
Skipping it and stopping at the first invalid item still left 50 MB for a 300 kB entry, presumably
because each error holds its own copy of the input. Counting values before parsing bounds every shape.

## Floods

Four concurrent loops of one bank against the leader; tiny model, 490 kB snapshot, turns per second
over 6 s. One run each, side by side, so only large differences mean anything.

| Flood | None | Reconnect | Heartbeat | `GetState` | `ReadLedger` | Objection | `Fetch` |
|---|---|---|---|---|---|---|---|
| Before | 7.2 | 7.8 | 6.8 | 0.0 | 2.3 | 3.5 | 3.0 |
| After | 7.8 | 4.0 | 4.3 | 3.3 | 2.7 | 3.3 | 3.8 |

Memory stayed within 7 MiB. The first two floods look harmless before the fixes, probably because
their loops hung on the missing status. A bank's ledger pages were cut to 16 entries after this run.

## Fuzzing

atheris, 300 s for each target, with a JSON-aware mutator for the first four. No target raised an
unexpected exception, and no altered statement passed its signature check. The entry limit above came
from reading, not from these runs, whose inputs stop at 40 kB.

| Target | Inputs | Peak memory |
|---|---|---|
| Ledger entry: decode, then fold | 1.7 M | 86 MB |
| Ring-state snapshot | 4.3 M | 85 MB |
| Verdict, receipt, completion, command | 5.0 M | 84 MB |
| Evidence: calibration, watchlist, release plan; 1 valid input in 20 also repair, verify, audit | 0.6 M | 414 MB |
| Delta: decode, apply | 13.2 M | 319 MB |
| Training frames: step, seal, server check | 0.8 M | 362 MB |

Mutated requests to the 9 methods of the `Ring` service, as a bank, an operator and a replica, found
the missing status and the protobuf error. After the fixes, 16,200 more caused no handler error and
left the peak memory at 305 MiB.

## Why three of the remaining limits are inherent

- **A trickle.** Until its timeout, a trickling bank sends exactly what an honest bank on a slow link sends. Any rule that cuts one off earlier refuses
  the other. Training other banks meanwhile would give two deltas on one base, and a delta that is moved to another base can ruin the model
  ([rollback.md](rollback.md)). The bound is `turn_timeout_seconds` a lap, plus `step_timeout_seconds` for each of three retries.
- **A flood.** A replica must receive and authenticate a call before it can refuse it. Only the network in front of it can drop one for less.
- **A veto in a ring of 2 or 3.** With two verifiers, a pass and a fail come either from poison and a colluder, or from an honest update and a liar.
  In a ring of 2 there is only the fail. A rule that accepts then lets poison pass against an honest verifier's verdict.

`test_trickling_bank_is_cut_off`, the flood test and `test_protocol_small_rings.py` assert these bounds.

## What remains

- A refused call still costs the event loop, so a flood halves the rate of a small model, and more
  connections would cost more. [request-memory.md](bugs/request-memory.md) covers the memory.
  Downloads are limited in number, not in bytes. The remedies are suspension and a network rate limit.
- A bank that trickles just within `turn_timeout_seconds` holds the ring that long once a lap.
  Deadlines relative to other banks would refuse honest banks on slow links, so set the timeout to
  what the slowest honest bank needs.
- A silent next bank costs two heartbeat timeouts each time that it is next.
- In a ring of 2 or 3 banks, one bank can refuse every update or stop the ring.
- A replica's index of digests, the dashboard's summary and the simulator's copy of the ledger grow
  with the run. The ring state does not, except for one id for each operator command.
