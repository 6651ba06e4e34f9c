# Jumbo frames dropped on the leader's replica port caused no takeover

**Found by** a measurement of what [the removal of jumbo padding](jumbo-padding-on-slow-links.md) cost.

**How it showed.** With packets above 4,000 bytes dropped, the leader kept its term for all 60 s. Four experts stayed pending, turns awaited
storage receipts, and `status --wait healthy` exited with 0.

**Cause.** Statuses of 1,500 bytes passed, so no replica saw an impairment.

**Fix.** One exchange in 5 s, and the first on a new connection, is padded to the machine's largest MTU. A dropped packet blocks its TCP
connection, so the following statuses fail too and the existing rule replaces the leader. That took 4.2 s in one run, and the experts were accepted.
A step-down after missing receipts was not built: it cannot tell this fault from links that are all slow.

**Test.** `tests/integration/test_jumbo_frame_mtu.py`.

**Cost.** With a jumbo interface, statuses take 144 kbit/s per peer instead of 120. Turns accepted in 40 s by the slow-link script, in three
runs of both versions side by side, without any takeover:

| Per peer | 2 Mbit/s | 1 Mbit/s | 700 kbit/s | 500 kbit/s |
|---|---|---|---|---|
| Before | 56, 114, 117 | 43, 97, 62 | 30, 72, 60 | 30, 64, 38 |
| After | 52, 114, 113 | 38, 90, 62 | 30, 72, 53 | 28, 62, 35 |
