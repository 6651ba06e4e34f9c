# The scoring server

A bank needs a score within a card authorisation's 10 ms. The goals were 5,000 single-row requests a second at a p99 under
10 ms on 4 cores through model swaps (2,000 on 8 with `routed`), and twice the rate of FastAPI with a 300-tree LightGBM.
[following-the-ring.md](following-the-ring.md) covers where the models come from.

Figures here are from a busy shared Ice Lake machine, in single runs of 8 s with 2 workers on 2 cores, unless they say otherwise.
Its p99 without any disturbance varied from 11 to 29 ms, so only large differences mean anything. docs/results.md has the idle machine's.

## Libraries

An ASGI application that decodes a 12-column row and answers, on one core, in two alternating runs:

| Server | CPU a request at 1,250/s | At 5,000/s | p99 at 5,000/s |
|---|---|---|---|
| **uvicorn, httptools, uvloop** | 187 and 192 µs | 115 µs | 1.3 and 1.6 ms |
| granian 3.0, ASGI | 256 and 264 µs | 153 and 167 µs | 2.6 and 4.9 ms |

granian was the expected winner. Its Rust thread hands each request to the Python thread, which costs more on one core than it saves.
Decoding took 11 µs with `json`, 2.0 with orjson and 2.2 with **msgspec**, whose types also refuse nesting at the first bracket and give the OpenAPI schemas.
uvicorn buffers a header of any size and waits for a request's end for ever, so a subclass of its protocol adds both limits.

A row costs about 75 µs to encode and 125 µs to score alone, or 75 µs in a batch of 10. With 115 to 190 µs of HTTP, no single part dominates.

## What moved the tail

| Finding | Change | Effect by itself |
|---|---|---|
| The first run had a p99 of 69 ms with no swap. The load generator's garbage collector paused it for 70 ms. | It is disabled there | 19 ms |
| One worker accepted 227 of 256 connections, since the first to wake takes them | A worker with over 1.1 times the fewest connections defers its accept by 2 ms | 123 to 135 each. `SO_REUSEPORT` was not tried: its hash is uneven for small pools, and sends connections to dead workers. |
| `get_tensor` held the GIL for 124 to 149 ms on a routed backbone | `readinto` | The longest pause of a load is 4 ms |
| Each model had a new encoder: 120 ms of polars, then 7 to 12 ms on the event loop for each month's first time | Models share an encoder, and an unchanged local model | A small model's load fell from 200 to 58 ms |
| Even that load took the p99 at 1,500/s from 14 to 52 ms. Each kernel releases the GIL, and the loader then keeps the core for a time slice. | One process loads the model and pickles it with its arrays out of band; workers map the file | 4 ms in a worker, and 9 ms for `routed` instead of 295. p99 with swaps 28 ms, and 29 without. The workers share 135 MB. |
| Beside a process at nice 10, Linux put both workers on one core. They waited for it for 2.9 to 3.7 s of 8. | Workers are bound to cores when there are as many of both | 0.7 to 1.0 s; p99 48 and 80 ms became 18 and 29 |
| Refusing a bad value takes 16 ms of polars | Such a request is repeated on a thread | Not timed. 60 a second would have occupied a worker. |
| With 1,500 connections to one worker, the application's own 503 cost so much that 3,500/s gave 1,400 answers a second, and a 503 took 1.4 s. One accept for each iteration left connections waiting for 10 s. | The protocol writes the 503 without a task, and accepts in a loop | 2,200 to 2,700 answers a second at 3,500 and 5,000/s, and 1,800 at 7,000/s. A 503 takes 14 to 40 ms at the median. |

Batching has no timer. The requests that one iteration of the event loop has read are one batch, so its size follows the load.

The input checks, the flood warning and shadow scoring take tenths of a second for a window. Workers therefore pass request bodies to a monitor process through a
datagram socket, whose full buffer is the sampling.

uvicorn's supervisor spawns each worker with all its imports, and kills one whose imports outlast the health check. A fork server replaces it.
Scorer.follow was first made to restart its thread after a fork. polars deadlocks in a forked child, so it raises an error instead.

## Faults that an independent test found

| Symptom | Cause | Fix |
|---|---|---|
| Java's `HttpClient` got 400 for every request without TLS | It sends `Upgrade: h2c`, after which httptools skips the body | The head is parsed again without that header |
| With a full `$TMPDIR`, each replacement of a worker died of SIGBUS | prometheus_client maps sparse files | They are allocated first, or else the worker counts in memory. Reusing a predecessor's files would give them two writers after the fork server dies. |
| SIGTERM took 21 s beside 4 busy processes on 2 cores, and 45 s beside 8 | The supervisor waited for the monitor, whose exit runs at `SCHED_IDLE`. Only a privileged process can raise that. | The monitor is the child of a process of normal priority, which the supervisor kills and waits for. A service manager that waits for every process still sees the delay. |
| Times that end in `-05:00` took 160 ms each on the busy machine | The offset's digits move a time as the hour's and the minute's do, and the last match was taken, so each minute of the day had its own table | The first match is taken |
| A replaced follower that could not reach the ring served a flagged part again | It knew only the flags on the bank's disk: none for an operator's configuration, and no new ones on a full disk | It continues from its predecessor's plan. On a full disk a flag is an empty file, or else the stored confirmation is deleted. |

## Twice FastAPI's rate

The first version only equalled FastAPI, with a flat profile. Each step was measured by itself on the busy machine, whose speed varies by a factor of 2
within minutes, so variants ran alternately on one core, in 6 to 10 runs of 1 s beside a process at nice 10.

| Change | Before | After |
|---|---|---|
| One encoding and one set of metrics for a batch, and a table of C functions by a value's type | 75 µs a row | 21 µs in a batch of 8 |
| uvloop writes at the end of an iteration, so a response waited for the next batch's scores. Now an iteration that sends scores nothing. | p50 10.5 ms and p99 33 at 1,500/s; 6.5 and 27 at 2,300/s | 6.7 and 26; 6.4 and 32 |
| Reasons with their batch instead of on a thread, after that | p99 26 and 32 ms; an alert's p50 20 and 18 | p99 20 and 21; an alert's p50 8 and 6 |
| A scheduler slice of 0.5 ms, so that a worker that wakes preempts the builder | p99 8.5 ms at 400/s, 13.9 at 1,500/s and 23 at 2,400/s | 7.1, 12.4 and 24 |
| A swap in a worker. Each repeated the warm-up of a time that the bank refuses. | 60 ms | 8 ms, and 7.4 with the experts' keys cached |
| Not kept: scoring only the distinct variants of an alert, 45 of 51 | 530 µs | 526 µs |

**Reasons on a thread were the wrong guess.** Alerts are 3% of the requests, so they are the p99, and the thread waits for the GIL and the core after each kernel.
It now gets only batches with over 4 alerts, so that a flood does not stop other rows.

An application that only decodes the 25 columns and answers, on one core:

| Server | CPU a request at 2,000/s | At 6,000/s | p99 at 6,000/s |
|---|---|---|---|
| **uvicorn, httptools, uvloop** | 165 µs | 107 µs | 0.9 ms |
| granian 3.0, ASGI | 188 µs | 139 µs | 3.0 ms |
| A protocol of our own on httptools and uvloop, without ASGI | 60 to 82 µs | 44 to 53 µs | 0.5 to 0.9 ms |

granian's RSGI answered nothing in that harness, and was not debugged. The whole server was built on the third: commit 11baf310, which 5ff8c75e replaced.
On an AMD EPYC with other load, 4 cores without swaps, it served 14,000/s with a p50 of 1.4 to 2.2 ms and still kept up at 18,000/s, where uvicorn's p50 at 14,000/s was 4 to 55 ms.
It was not kept, because it is 250 lines of HTTP that nobody else maintains. It already lacked uvicorn's check of the Host header.

## Open

- **Twice FastAPI's rate at a p99 under 10 ms holds in two of three idle runs** of 27eb5178 (docs/results.md). In the other, the p99 passed 10 ms at 10,000/s, with up to 10% more processor time a request; the cause is unknown.
  Runs of 4 s are short for FastAPI, whose p99 probably depends on whether one pause of about 80 ms falls in them. `routed` and TLS were not timed on an idle machine.
  A worker with small batches never sleeps, so the builder then takes its tenth of the core in slices of 4 ms.
- **`predict` on CSV misses 300,000 rows/s.** It reached 229,000 to 276,000 on 8 idle cores with the two reading threads, and 230,000 to 282,000 before them, with another seed and machine. No gain is shown.
- **The path from encoded rows to scores is still about 15 calls,** not one. Python around the kernels is 17% of a worker at 2,500/s, and less in the larger batches near saturation.
  One kernel would repeat `evaluate_part` and the order of the signals, which calibration and custom layers need in Python, and Numba's cache misses a change in a callee's file.
  uvicorn and its loop are 31%, and the kernels 22%.
- The first time of a new month takes about 27 ms on the conversion thread, unless a model was loaded in the two days before and the time is in ISO 8601. Requests that await the same table are not refused, but those with a spelling that the worker has never seen still are, beyond 128.
- An overloaded worker still spends about 100 µs on each refusal, so its answers fall as the offered load rises. Beyond about twice the capacity, shed load in front of it.
- Connections are balanced by count when they open. After a worker is replaced, the others keep the connections that clients opened meanwhile.
- Large requests share the GIL and the core with single rows. Their effect on the p99 was not measured.
- The window favours whichever requests arrive just after the monitor has emptied the buffer, and takes at most 500 rows of one request.
- Certificates and the token are read when the server or a worker starts. Rotating them needs a restart.
- The systemd unit has never run under systemd.
