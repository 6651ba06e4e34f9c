# Releases, rollbacks and scorers in a ring of 1,000 banks

**The question, written before the run.** No release, rollback or scorer has run in a ring of 1,000 banks, whose first release is due at turn 500.
With 240 scorers following, do a release, a deep flag beside a leader's death, an amendment and an import at every bank keep the promises, and how long does each take?
One machine cannot answer it: 1,000 `bank run` processes need over 400 GiB.

## The run

One run of 66 minutes, on 47 shared EPYC machines of 8 cores and 32 GiB: 3 replicas, and 1,000 `bank run` processes on the other 44. Banks reached the replicas at 1 Gbit/s for each machine, with a round trip of 30 ms.
The model was `routed`, in a continuous ring with split turns of 8 steps of 512 rows. Banks started with 22,000 rows on average, and none was malicious. Releases came every 40 turns, and later every 120.
220 banks ran `bank serve`, each with 10 requests a second. The code was 1f191f8b, and the fixes below were added by restarts.

Every figure is from this one run. Hosts took up to half of a replica's time, the links' packets had 60 kB, and two bank machines ran out of memory during the first import.

**No request failed once a server had its first model, and no row's score changed under one model ID,** in 7.7 million requests. No vote refused a turn. `ledger verify` accepted the first 6,207 entries.

| Seconds | Count | Half | 90% | Last | Why |
|---|---:|---:|---:|---:|---|
| A turn with its hand-off, before any fault | 330 | 1.34 | 1.79 | 5.98 | |
| A release, opened to accepted | 6 | | | 44 to 73 | Summing about 240 deltas beside the turns takes 33 to 51 s. |
| The first release to a scorer | 220 | 43 | 50 | 55 | All three links were nearly full for 25 s. |
| The next four releases | 219 or 220 | 41 to 51 | 45 to 60 | 49 to 71 | The slowest ran beside an import. |
| A flag of a bank 190 turns back, with the leader frozen 0.2 s later: a scorer drops the release | 220 | 0.7 | 1.5 | **1.7** | The poll's interval |
| A flag of a bank, with the leader killed 0.4 s later: a scorer drops the expert | 220 | 1.6 | 1.9 | **2.0** | |
| An amendment: a scorer has built its model again | 219 | 16 | 19 | 22 | No request took over 75 ms. |

- After the first flag, a new leader had its term in 2.4 s, and the first turn started after 15 s. All 190 turns were retrained in 5 minutes, and the release after them was accepted.
- A flag of the sixth turn undid 966 turns. By a mistake in the script, **two replicas were killed 1.2 and 1.4 s after it.** 149 scorers had the flag by then or within 5 s. The other 70 kept the release while the ring was down, as the manual says.
  The ring returned 36 s after the restart, with the flag.

## An import at every bank

Each bank imported a quarter more rows, within 23 s on each machine. It then downloads every expert to check for patterns, and trains and submits its own. **That is the hard case: the traffic grows with the square of the banks.**
The 900 experts had 20 MB at first and about 50 MB before the fourth import, so the rows below do not compare like for like.

| Code | Import to the expert's decision: half, 90%, last | Oldest knowledge of a scorer | What else happened |
|---|---|---|---|
| 1f191f8b | 320, 383, 400 s | 3.3 s for 4 minutes, then up to 10 s while machines lacked memory | The leader reported a hung disk 198 times, and a review took up to 22 s. |
| Shared reads, a thread for uploads, a random replica | 196, 242, 260 s | **16 s,** and over 5 s at every scorer | Full links and busy replicas failed the polls, so a flag would have been late. |
| With a limit of 40 MB/s at each replica | Interrupted by the deep flag and two partitions | 3.5 s until the flag | With no release left, a replaced expert refused its whole page. Banks fetched 40 GB, and half had finished after 9 minutes. |
| With partial pages, each one cached | 588 of 998 after 390 s, when the run ended | 3.1 s, from 80 s after a restart of the whole ring | 40 GB, at that limit throughout. Turns took 1.8 s at the median. |

So the limit makes the experts slow, and keeps flags and turns on time. [The bug's file](bugs/concurrent-expert-downloads.md) has the causes. A bank that keeps its cache downloads only the experts that changed, but after such an import all have.

## Partitions of all banks

| | Partitions | Skips | Downloads that failed on a reset connection |
|---|---|---|---|
| 1f191f8b | 45 s and 17 s | 0 | 179, for 10 minutes |
| With [pings on idle connections](bugs/idle-connections-after-partition.md) and [no skip during the reconnections](bugs/skip-after-long-partition.md) | 45 s twice | 1 | 1 |

The skip of the 240-bank run did not recur, so that fix rests on its unit test.

## Open

- **Two of 220 scorers dropped the flagged release about 7 s after the ring had returned,** where the manual says 5. The others took up to 4.0 s. One replica was serving, while 1,000 banks repeated their calls. The cause was not isolated.
- **A replica that took over 20 s into a partition skipped one bank.** The sessions were then closing one by one by their keepalive, probably too slowly to count as a link outage. The turn moved back, and was not lost.
- **The leader changed at least five times without a fault,** and three changes discarded a release's sum. The speed comparison caused most.
- A release's download has no shared limit. 220 scorers kept their knowledge under 3.3 s beside it, and 1,000 were not run.
- A new server listens before a worker is ready, so its first request waited up to 4.7 s. That was left: the request is answered, and the port is reserved early.
- The second lap, and the release after the deepest flag, were not reached.
