# The promises of 0.5.0, and an independent check

This list and the check are model-written, by a tester that wrote none of the product's code. The list comes from the
requirements for 0.5.0 and the manual at 25e42fe, whose pages the last column names (`git show 25e42fe:docs/NAME.md`). It extends
the list for 485681f, whose IDs start with B, L, T, E, S, D, M, O and R. A later, weaker sentence in the manual removes no promise.

**Held** means that the runs below exercised the promise and showed no violation. **Not tested** means that this check did not exercise it;
the test suite may.

## Method

Each run enrols 3 replicas and several banks with the `ringvet` commands, each in its own network namespace, and records every request and
reply. The checks import nothing from ringvet. The scripts need root, and are not in this repository.

| Client | Sends | The record must show |
|---|---|---|
| Readers | Ledger, state, checkpoint and expert reads, to every replica | One ledger, no stale read, valid signatures and quorums, and nothing retired served |
| Scoring | Requests of 1 to 20 rows to `bank serve`, from two threads | The score and alert of `predict` with the model that the reply names, and no flagged part 5 s after a flag |
| Imports | Rows, late and reversed labels, corrections, deletions and reordered redeliveries | After each fault, the store has every row's expected version and label. It is read with the product's loader |

The faults are SIGKILL, SIGSTOP and a partition, each of the leader and a bank together; an emptied leader's disk; and a power loss of one
replica and of all, which drops the unsynced writes of an ext4 image. The leader also loses power right after a flag and during an amendment.
Imports are killed or lose power just after their first write, or lose power after their reply. The scorer is cut off and killed, one of two
archives is deleted before a flag of an archived turn, and a bank's disk is emptied and restored. At the end, each accepted delta must be on a
majority of the disks, or decrypt from both archives. The checks detected all 19 violations that were planted in one record.

Settings are the defaults, with these exceptions. Archiving starts after 8 checkpoints and 64 entries. The rings with a lap count release every 24
turns, or 8 with `routed`. The restarted scorer's `max_knowledge_age_seconds` is 20. Banks have about 8,000 synthetic rows, and none is malicious.

## Results at f3e93e3

These runs are of f3e93e3 with seed 2, on 6 saturated cores. The rings of 6 banks change to the other kind of turn by an amendment.

| | `small`, split | `small`, local, continuous | `routed`, split |
|---|---:|---:|---:|
| Banks | 6 | 6 | 4 |
| Accepted turns | 489 | 182 | 104 |
| Faults of the ring, the scorer and the archives | 15 | 14 | 9 |
| Import commands, and those with a fault | 41, 20 | 52, 19 | 33, 18 |
| Scores compared, all equal | 134,040 | 81,887 | 127,715 |
| Longest use of a flagged part by a connected scorer | 1.5 s | 0.7 s | 1.3 s |
| Violations | 1 | 0 | 0 |

**The violation.** A scorer was cut off for 15 s while its release was flagged, and used that release for 5.4 s after the partition ended.
Its replies gave the true age of its knowledge. The check allows 5 s from the end of a partition, for which the manual states no bound.
In two earlier runs it took 0.7 and 1.3 s.

The same three runs at 25e42fe, with seed 1, showed no violation. In the two with `small`, a mistake in the script skipped the audit of the disks and archives.

- Models are assembled at a low priority, also the first. On these cores a new server answered 503 until 86 to 111 s after the first expert was accepted.
- After a bank's flag, the scorer removes its expert from the loaded model and stores no copy. The 134 to 444 replies of that model in each run have another
  model ID, but their scores were not compared.
- No routed turn had left the replicas' disks, so archiving is tested with `small` only.

**Upgrades.** Each of the four released commits ran 3 replicas and 4 banks through a release, a flag, an export and backups, and was then killed.
After the documented steps, with `id_columns` added at two banks, the ring resumed, completed, and rolled back to a turn of the old release.
The old ledger was a prefix of the new one, the old end layers were unchanged, no bank submitted a second expert, and old exports scored within 9e-6.
aef1d4a and 1c49d40 were upgraded to 25e42fe, and the others to f3e93e3. This found one bug, since fixed: once `id_columns` was added,
`bank restore` of an older backup exited with 1 and advised an empty `[input]` table.

**Installing.** In new virtual environments without etcd, `schema infer`, `simulate`, `predict`, `ledger verify`, `serve` and `Scorer` ran on four Sparkov files of at most 20,000
rows: from a wheel of 25e42fe, with `demo`, and from a git URL at f3e93e3.

## Results at ce672b1

After the last fixes, a second tester that wrote neither the product nor the check repeated it once, with seed 3 and unchanged scripts. No part showed a violation,
and all 19 planted ones were detected. The runs shared 16 cores with a test suite, at a load average of 37 to 242 on the 32-core machine.
With this seed, the power loss among the six first faults hits a follower instead of the leader.

| | `small`, split | `small`, local, continuous | `routed`, split |
|---|---:|---:|---:|
| Accepted turns | 358 | 159 | 83 |
| Faults of the ring, the scorer and the archives | 15 | 14 | 9 |
| Import commands, and those with a fault | 42, 18 | 43, 21 | 34, 22 |
| Scores compared, all equal | 102,768 | 106,453 | 95,897 |
| Longest use of a flagged part by a connected scorer | 0.9 s | 1.6 s | 0.8 s |
| Use of a flagged release after the scorer's partition ended | 3.9 s | 2.0 s | Not tested |
| From the first review of experts to a new server's first score | 49 s | 44 s | 90 s |
| Violations | 0 | 0 | 0 |

V4 held in this run, which does not show that the earlier 5.4 s cannot recur.

**Upgrades and installing.** All four released commits were upgraded to ce672b1, and their exports scored within 4e-6. The installation check passed from a wheel, with `demo`,
and from a git URL. It runs the README's `ringvet` commands and its `Scorer` calls, but not `make demo` or `make test`.

**The local model's support.** Only one model of these rings had a nonzero `support_weight`, and its 1,993 scores are among those compared. So this run added five such exports:

```sh
ringvet data generate --output data --generator mixed --banks 5 --rows 30000 --zipf-exponent 0 --test-rows 20000 --seed 3
ringvet simulate --data data/banks --schema data/schema.toml --output run --seed 3
```

Their weights were 0.5, 0.5, 0.04, 0.003 and 0.31. Each scored 22,349 rows: the test set, 349 triggered rows, and 2,000 with missing, out-of-range or unseen values.

- `predict`, `predict --parts`, `Scorer.score_row`, `score_frame` and `serve` gave identical scores and alerts. `predict`, `Scorer` and `serve` named the same model ID.
- No `fraud_score` was below its `floor_score`. That proves little, since the product caps the floor at the score. So the backbone's logit was also replaced,
  through the Python classes, with 0, -20, -10,000, minus infinity and NaN. No score fell below the floor that `predict --parts` had written.
- At an alert rate of 1%, 0.82 to 0.95% of the test set's legitimate rows were alerts. Each score's PR-AUC, 0.78 to 0.87, was above that of its backbone and its local model.

**Still not tested:** archives with `routed`; the scores of the 207 to 347 replies in each ring whose model lacked a flagged expert and was not stored; and every promise
that the tables below mark so. That includes the cases of three fixes since f3e93e3: a disk lost during another replica's rejoin (24bb1de), a removed etcd member
whose peers have moved (85ed1c0), and an etcd directory restored from before a change of the replicas (080268e). The model card's content was not checked.

## New promises

### Imports

| ID | Promise | Result | Page |
|---|---|---|---|
| I1 | An import of rows, labels or deletions that exited with 0 survives a kill or a power loss. Any other is applied whole or not at all, and can be repeated. | Held | rows |
| I2 | A redelivered file, under any name and in any order, undoes no later label, correction or deletion. | Held | rows |
| I3 | A known id with other values is a correction, which keeps the row's label if the file has none. `import-labels` adds and reverses labels by id. | Held | rows |
| I4 | A corrected or deleted row keeps its held-out side and its spent privacy budget. | Not tested | rows |
| I5 | A running bank imports each settled file of `data_path` and `labels_path` once. | Held for `data_path` | rows |
| I6 | A bank's backup holds its store. A restore merges it, and undoes no later import, withdrawal or deletion. | Held for an empty disk | rows |
| I7 | An unlabelled row counts as legitimate after `label_delay_days`, any label at once, and the model does not learn that recent means fraud. | Not tested | rows |
| I8 | `withdraw-batch` undoes a file, `retention_days` erases old rows, and a held file changes nothing until it is confirmed. | Not tested | rows |
| I9 | A column's format is resolved once and stored. An ambiguous value is refused with its readings and the key to set. | Not tested | data |
| I10 | Any large shift of a column is named, in scoring and on import. | Not tested | scoring |
| I11 | Importing a day takes under 2 s beside 2M stored rows. | Not tested | rows |

### Scoring

| ID | Promise | Result | Page |
|---|---|---|---|
| V1 | `Scorer` and the server give a row the score of `predict` to 1e-5, and the same `is_alert`, alone or in any batch. One model, which the reply names, scores a whole request. | Held | python-api, serving |
| V2 | `bank serve` takes up each new release, expert and local model by itself. | Held | serving |
| V3 | No request fails because of a model swap, a flag or a failure of the ring. A restarted server answers again. | Held | serving |
| V4 | A flagged release or expert stops scoring within 5 s, and the newest unflagged parts replace it. | Held while connected; **broken** once at f3e93e3, by 0.4 s, after a partition | serving |
| V5 | A server that cannot reach the ring keeps scoring and reports the age of its knowledge. Past `max_knowledge_age_seconds` it leaves the backbone out. | Held | serving |
| V6 | A pin never overrides a flag. | Held | serving |
| V7 | With a ring configured, `predict` and `serve` refuse a flagged export, and `model check` exits with 1. | Held | scoring |
| V8 | The alert threshold comes from the model's calibration rows and never from traffic. An alert names the columns that raised it most. | `is_alert` matches `predict`; the rest not tested | python-api |
| V9 | Off loopback the server needs TLS and a token or client certificate. It refuses oversized requests unbuffered, answers overload with 503, replaces a dead worker and logs no value. | Not tested | serving |
| V10 | With 240 experts, one row takes 0.5 ms (`small`) or 2 ms (`routed`) at p99, and the server answers 5,000 or 2,000 requests a second under 10 ms. | Not tested | serving |

### Turns, vetting and quality

| ID | Promise | Result | Page |
|---|---|---|---|
| K1 | `init` requires `--turns`. The old promises about the ledger and turns hold for both kinds, and for the routed preset. | Held; routed in split turns only | privacy |
| K2 | Under local turns a bank sends no per-row value, whatever the leader asks. | Not tested | privacy |
| K3 | Every split turn's stream measurement is in the ledger, and the check's state survives a failover and follows a rollback. | Records held; state not tested | vetting |
| K4 | In split turns, catalog attacks add at most 10 points to `fraud_score` at 0.1% in the final release and 15 in any, adaptive ones 25, and 95% of heavy turns are refused. | Not tested; the manual reports a miss | defence-results |
| K5 | A bank keeps its legitimate exceptions out of its turns, and 99% of honest turns are kept on uneven splits. | Not tested | exceptions |
| K6 | The median bank reaches 97% of pooled LightGBM (90% on uneven splits), and no bank is significantly below its own model. | Not tested; the manual reports a miss | quality |
| K7 | Labels of sampled alerts correct a flood, and only explicit labels count. | Not tested | scoring |
| K8 | An honest ring does not pause under the default release limits, and a run in which most banks missed their turns is not `complete`. | No pause; missed turns not tested | releases |
| K9 | A routed turn of 2M rows takes 9 s with 24 threads, a hand-off 0.5 s, and a lap of 1,000 banks 2 hours. | Not tested; the manual reports a miss | performance |

### A ring that runs for a year

| ID | Promise | Result | Page |
|---|---|---|---|
| C1 | A ring without a lap count trains and releases by itself when banks import rows. | Held | architecture |
| C2 | No claim gains a bank more than its share of the turns. | Not tested | architecture |
| C3 | A pattern of 100 confirmed rows reaches the other banks' scorers in 15 minutes, within each row's privacy budget. | Not tested | experts |
| A1 | An amendment is one ledger record, also if the leader fails and the command is repeated. It is enacted while no attempt is open, without a restart. A dry run changes nothing. | Held | configuration |
| A2 | The kind of turn changes only after every active bank's signed consent, and all later turns are of the new kind. | Held | configuration |
| A3 | A file or request that lacks an added column is read with a missing value, and earlier models keep their scores. | Held; no file had values of the column | schema |
| A4 | A bank that has not consented reveals no more than before, and no amendment costs privacy budget. | Not tested | configuration |
| H1 | A replica deletes an object or a ledger segment only once two archives hold it, encrypted and verified. | Held for directories; S3 not tested | storage |
| H2 | A flag of an archived turn works and the whole ledger can be exported, also with one archive lost. | Held | storage |
| H3 | `status` names a lost archive, nothing is deleted meanwhile, and an empty replacement is filled from the other. | Held | storage |
| H4 | An empty replica joins a ring whose old entries and objects are archived. | Held | storage |
| H5 | With 1M turns, a replica's disk, memory and flag delay do not grow, its replacement takes 5 minutes, and a backup's time follows what is new. | Not tested | storage |
| H6 | A bank prunes end layers only into its own backups, and gets them back after a flag. | Not tested | deployment |
| N1 | Replicas are added, moved and removed while the ring runs. | Not tested | operations |
| N2 | After `member withdraw`, the old release scores until one without the bank exists. It and `checkpoint flag` have a dry run. | Not tested | operations |
| N3 | A replaced replica's old machine cannot vote, and a corrupt entry is repaired in place from any intact copy. | Not tested | storage |
| N4 | From 0.5.0 on, members are upgraded one at a time without stopping the ring. | Not tested: no later release exists | operations |

### Upgrading and installing

| ID | Promise | Result | Page |
|---|---|---|---|
| U1 | State that aef1d4a, 1c49d40, 485681f or 28f442f stored opens whole and resumes. Exports keep their scores, and no row's budget is spent twice. | Held | CHANGELOG.md |
| U2 | The README's commands run from a wheel and from a git URL, outside the checkout. | Held | README.md |

## Earlier promises

| Result | IDs |
|---|---|
| Held | B15 to B19, L1, L3, L4, T16, T21, E1, E2 |
| Held in the part that these faults reach | B10, B12, B13, B20, L2, L5, L8, L10, L18, L22, T1 to T3, T9, T10, T15, T17, E5 to E7, S1, S11, S13, O2, O3, O12, O13, O17, O20, R2 |
| Not tested | All others, including every promise about attackers, privacy, model quality, file formats, keys, forced recovery, full disks and speed |
