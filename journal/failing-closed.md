# Flags that fail closed

A worker scored until it was told to stop. Tests of 0.5.0 found seven ordinary faults between the ring and a worker, each of which kept a flagged release in use until the age limit of an hour.
The standby did not help, since both followers read the same files, wrote the same log and used the same stream limit.

## The path of a flag

| Option | Result |
|---|---|
| Catch each error, and give each file operation a timeout | That was the design, and its tests covered nine calls. The log, the plan's file and the roster were not among them. |
| **One task that uses only memory and the network** | It polls, and writes the plan to a `memfd`. Other tasks read the store and the kit, store flags and write the log. After an error or during a hang, it continues with what they read last. |

## The last resort

The path can still break, so the process that scores checks the followers' heartbeats whenever it reads the plan. After 3.3 s without one it uses the local model alone.
A follower can fall silent 1.5 s after its last poll, so a longer timeout would break the promise of 5 s. A silent ring does not stop the heartbeats.
A follower that starts or resumes sends none until a poll has ended, or the flagged release would return for that time.

Leaving the experts out of the fallback would keep its calibration, give too few alerts, and name no stored model. So the builder stores the local model as a third export, calibrated by itself.
Only a model that 0.5.0 stored is reduced instead.

## Many scorers

| Option | Result |
|---|---|
| One follower for all scorers of a machine | Not built. It saves memory, but needs an election between applications, and does nothing for several machines. |
| A separate limit for roster streams | Not enough: 64 scorers would hold 128 streams at each replica, and replicas of 0.5.0 would still refuse them. |
| **No idle stream, and a separate limit for polls** | Works with replicas of 0.5.0 too. |

The first version opened new connections after each poll that timed out, read the rosters every 2 s while polls failed, and let the standby poll as well.
With 64 scorers on the replicas' 4 cores, that was a collapse: once the replicas were slow, the handshakes and retries kept them so, and no follower recovered in the minute observed.
Now the kernel closes a connection that is really cut off, rosters are read again only while a connection fails and with a backoff, the standby polls only for a silent follower,
and a poll is repeated early only in the first 5 s of an outage.

## Measurements

One run each, with the `tiny` model, on 4 cores that also ran the ring and another test suite.

64 `Scorer.follow` objects at one bank, beside `bank run`, with three replicas of 0.5.0:

| Further busy processes | Longest time without a heartbeat | Answers by the local model | Highest knowledge age |
|---|---|---|---|
| 0, for 20 s | 0.34 s | 0 of 2,816 | 4.1 s |
| 32, for 45 s | 0.45 s | 0 of 2,496 | 45 s |
| 128, for 45 s | 0.61 s | 0 of 320 | 101 s |

The busy processes starved the replicas too, which then answered too few polls. That is a silent ring, and no scorer took it for silent followers.
Once they had ended, `checkpoint flag` took 6.8 s, and no scorer used the release after it had returned. `bank export` worked beside the 64.
The 128 followers took 2.3 cores together. A row took 240 to 316 µs of processor time through `Scorer.follow`, and 233 to 287 µs without it, so the second check of the model is below the noise.

Seconds from the end of a partition to fresh knowledge, for two servers of one bank at the same time, with three new replicas:

| Partition, s | 4.3 | 7.1 | 8.4 | 9.2 | 11.0 | 14.2 | 15.6 | 17.9 |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 0.5 | 0.2 | 6.3 | 0.7 | 4.0 | 0.2 | 3.0 | 3.2 |
| Now | 0.7 | 1.7 | 0.7 | 1.2 | 0.3 | 1.5 | 1.1 | 0.2 |

The new server dropped its backbone 2.4 s after `member remove` had returned.

## Open

- A server's workers count metrics in files under `$TMPDIR`, so a hung disk there can stop them. That stops answers, and serves no flagged part.
