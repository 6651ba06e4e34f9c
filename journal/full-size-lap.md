# The ring at full size

The goal was a mean honest turn of 45 s and 144M honest rows an hour, at 60M parameters, 2M rows a turn
and 240 banks. [routed-backbone.md](routed-backbone.md) and [hand-off.md](hand-off.md) have the designs.
This file has what the whole ring showed.

| Run | Turn of 2M rows | What differed |
|---|---|---|
| 3 banks, leader alone on a machine, 7 threads | 33 s, extrapolated from 40 steps | |
| 240 banks, first start, stopped after 5 turns | 44 to 62 s for 1.8M rows | The default plan is one pass over the training rows, which is 1.8M. Experts were training and being published throughout. |
| **240 banks, cached experts, 125 steps, 40 turns** | **45.0 s; 138M rows an hour** | Turns 1 to 20 took 29 to 38 s, and turns 28 to 40 took 58 to 81 s. |
| 240 banks on other machines, a tenth of them slow | 44 s for 1.8M rows at the fast banks | |

**The rate was missed**, by 4%. Six of the 40 turns were malicious instead of four, but the larger cause is the
slowdown. It was not repair: slow turns had 2.0M or 2.3M forward rows, like fast ones. The backbone's thread was
busy 92% of the time, its profile had the same shape, page faults were few, and sealing, which hardly uses OpenMP,
took 0.12 to 0.19 s instead of 0.07. That points to other tenants of the host. It was not proved, and a cause in the
process, such as memory that lost its huge pages, is not excluded. Timing a fixed matrix product on the leader between
turns would tell the two apart. The same step took 121 to 202 ms in one process on 15 machines at the same moment.

The roofline is 10.5 s, and a fast turn trains for 29 s. Untried, in the order of expected gain:

1. Update the branches during the round trip: about a sixth of a turn, for 1 point of PR-AUC on `regional`.
2. A fused optimizer kernel: about 15 ms of a 230 ms step.
3. Move the backbone out of the leader's interpreter, whose event loop serves 240 banks. During the experts'
   publication a step computed for 320 ms, against 198 in a process of its own on the same machine.

## The small backbone

Three alternating pairs took 18.7 and 10.7 s, 16.2 and 9.4 s, and 10.2 and 5.9 s. The machine's speed changed, and
the ratio stayed at 1.72 to 1.75. The goal, 9 s where the old code takes 16, needs 1.78.

A step of about 80 ms is a round trip (31), the leader's backward pass (13 to 18), its four forward passes (20 to 28),
the bank's last tail (3) and thread switches. The bank prepares batches meanwhile, so it is no longer the limit.

| Option, single runs | Effect |
|---|---|
| 1, 2 or 3 threads at the bank | None |
| bfloat16 in the small backbone | 7% on one machine and 22% on a noisy one. Not kept: its effect on vetting is unmeasured. |
| `pipeline_depth = 2` | 5.4 s against 5.9. It costs 3 of 13.6 points on `regional`. |
| glibc's thresholds raised | About 7%, within the noise |

A bank at 50 Mbit/s takes 64 s, of which its 388 MB need 62. Only uploading before the turn can shorten that. It needs
a frozen head, and was not built.
