# `simulate` skipped a bank that was still loading its file

**Found by** an independent test of the operator's tools (`operator-simulate-resume-skips-loading-bank`).

**How it showed.** One bank's file grew to 2 million rows, and the run was extended by a lap. That bank had no turn in it, and
the command succeeded.

**Cause.** Replicas and banks started together, and a bank that is loading counts as dead. The leader waits 60 s for it before the
first turn of a run, and otherwise only 20 s at the end. A new run with a slower load had the same fault.

**Fix.** `simulate` starts the banks, waits until each logs `data_loaded` or `data_not_reloaded`, and then starts the replicas.
`data_loaded` now follows the whole load.

| Option | Assessment |
|---|---|
| Send the higher lap count once all banks are connected | It covers neither an interrupted run nor a new one. |
| The leader waits for a bank that says it is loading | One bank could then hold a deployment's ring. |
| Longer timeouts | A bank still forfeits its lap at its fourth miss, and a dead one delays the end. |

**Test.** `test_bank_that_loads_for_longer_than_the_timeouts_gets_its_turn`.

**Cost.** The replicas' start no longer overlaps the banks', and `status` gets no answer until the banks have loaded.
One lap of 4 small banks on 3 cores took 23.2, 21.2 and 24.0 s before, and 21.7, 23.1 and 21.5 s after, run alternately.
