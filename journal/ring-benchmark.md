# One benchmark command for many machines

240 banks of 2M rows do not fit one machine, and a ring on one machine hides what the network and a virtual
machine's scheduler cost. `ringvet bench ring` therefore runs on any number of machines, with one
implementation. All figures are single runs of the routed preset on five 8-core AMD EPYC virtual machines: three
replicas and two for banks, capped at 1 Gbit/s, with 30 ms between banks and replicas.

## How machines get their keys

| Option | Verdict |
|---|---|
| A remote shell, or an agent that runs commands | Not built: it needs credentials, or adds a way to run code remotely. |
| Derive every member's key from a shared seed | Not built: it needs a second, deterministic path through enrolment, and figures must still be collected. |
| Machine 0 writes all kits and sends them | Not built: private keys would travel. |
| **A deployment's enrolment, over TLS with a certificate derived from a shared secret** | Chosen. Ed25519 signatures are deterministic, so every machine computes the same certificate and trusts only that one. |

The connection carries four messages. Progress comes from the ledger, so logs and memory are collected once, at the end.

## Start-up

With 12 banks on a machine, generating their files took 16 s and the first load another 17 s. The experts and
local models, four at a time, took 96 s more.

A bank names its encoded rows after the path of its accepted copy, so the state directory itself lives in the
cache, and each run deletes what belongs to the previous ring. With experts cached too, the first turn starts after
14 s instead of 56 s, and the last expert is accepted after 46 s instead of 147 s. The parts of the cache were not
timed separately. The privacy budget's record belongs to one ledger and is rebuilt, so each bank still hashes its rows.

Banks are forked from one server and share its libraries. 24 of them peaked at 19.4 GiB.

## Failover

| Leader and its etcd member | From the failure to the first step of the repeated turn |
|---|---|
| Killed | 1.33 s, 1.42 s |
| Frozen | 2.74 s, 2.76 s |

A killed process closes its connections, which hides the heartbeat timeout, so the benchmark can also freeze it.
Both are within the limit of 5 s, and the failover was left unchanged. The interrupted turn starts again.

## Measuring the limits

- The first network probe read one message of 32 MiB with asyncio's own event loop, and reported 568 Mbit/s on
  loopback. It now streams 64 KiB messages on uvloop and takes the best of three. One connection between these
  machines carries 430 to 560 Mbit/s, so the nominal rate would have made the link's limit twice too optimistic.
- The median of nine matrix products ranged from 550 to 1,490 GFLOP/s between runs. A limit needs the peak, so
  the probe takes the best product of half a second.
- With raw deltas, the hand-off's limit was 1.37 s in a run whose quickest hand-off took 0.9 s. Downloads are
  compressed, so the limit uses their measured size.

## What the first runs found

A step of 16,000 rows took 1.0 s, against a limit of 0.08 s. My first guess was TCP or gRPC flow control, since
leader and bank were both mostly idle. The socket statistics showed open windows and empty queues. The leader's
OpenMP workers were 17 to 23% busy, with up to 57,000 context switches a second: libgomp sleeps between operations
once a process's teams outnumber its cores. Six threads instead of eight did not help.

Reserving the threads for the training thread did not end this at first, because building the vetting policy had
already started a team on the main thread. In a loop of 2,000 operations on 5 cores, reserving before that cut
voluntary context switches from 15,979 to 65. In a real leader they fell from about 25,000 to 3,000 in a turn of
8 steps. That machine was too busy to time the gain.
