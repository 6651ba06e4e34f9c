# Journal

Each entry records one design decision: the problem, the options that were tried with their figures, and what failed.
An entry describes the code of its time, and [docs/](../README.md#documentation) describes it today.
Some entries name commits from the development of 0.5.0. Those were squashed, so they are not in this repository's history.

Reports of single bugs are in [bugs/](bugs/README.md).

## Protocol and membership

- [Every process acts on the ledger alone](ledger-driven-processes.md)
- [One coordinator for clusters and experiments](one-coordinator.md)
- [Committees, panels and missed turns](voting.md)
- [A run that missed its turns is not complete](missed-turns.md)
- [A short outage during retraining dropped accepted turns](owed-turns.md)
- [Rollback: train again, never replay](rollback.md)
- [What one misbehaving bank can do to the ring](misbehaving-banks.md)
- [Two processes with one bank's identity](duplicate-banks.md)
- [Repeating an operator's command](command-retries.md)
- [Continuous training](continuous-training.md)
- [Amendments](amendments.md)
- [A planned withdrawal](planned-withdrawal.md)
- [The dry run of a flag](flag-preview.md)
- [Adding, moving and removing replicas](replica-changes.md)
- [Identity, enrolment and access control](identity-and-enrolment.md)
- [Revoking a replica's key, and renewing after expiry](key-rotation.md)
- [Limiting what a bank downloads](download-limit.md)
- [A ledger that can gain fields](ledger-evolution.md)
- [The protocol version](protocol-version.md)
- [Upgrading members one at a time](rolling-upgrades.md)
- [Dashboard pages, and a refresh in place](dashboard-pages.md)
- [A second attempt for an outvoted turn](second-attempts.md)

## Storage and recovery

- [Never losing an acknowledged entry](acknowledged-entries.md)
- [Leadership, and what the ledger keeps in etcd](ledger-in-etcd.md)
- [Letting an etcd member back in](etcd-recovery.md)
- [Running etcd: versions, exits, the quota and name resolution](etcd-versions.md)
- [A new etcd member id for each join](member-ids.md)
- [Acknowledged commands on old disks and in forced recoveries](old-disks.md)
- [Repairing ledger entries from any copy](entry-repair.md)
- [A leader that ran but could not work kept its term](impaired-leader.md)
- [Leaving a slow leader](slow-leader.md)
- [Checkpoint and delta formats](delta-codec.md)
- [Archives: bounded disks with nothing lost](archives.md)
- [A ledger of a million turns](long-ledger.md)
- [Restarting a replica with a long ledger](replica-restart.md)
- [A repeated backup appends, and survives a forced recovery](repeated-backups.md)
- [A backup without some of the ledger's segments](backup-without-segments.md)
- [How a new etcd cluster learns the ledger's length](required-head.md)

## Vetting

- [Detecting a poisoned turn](poison-detection.md)
- [The leader checks the training stream](stream-check.md)
- [Refusing poison before the reference can be trusted](opening-refusals.md)
- [Repairing poison that passes every check](backdoor-repair.md)
- [Repair only on evidence](repair-on-evidence.md)
- [Exceptions stay private](private-exceptions.md)
- [Heavy poison in short turns](short-turns.md)
- [Hidden backdoors take most recall at 0.1% from small banks](hidden-backdoors.md)
- [Plain heavy poison passes (K39, K70, K71)](heavy-poison-passes.md)
- [Vetting a routed backbone](routed-defence.md)
- [The attack suite and how the defence is measured](attack-suite.md)
- [Attacks that were written against the finished defence](adaptive-attacks.md)

## Releases

- [A release must earn its place](release-quality.md)
- [Auditing a release beside training](release-beside-training.md)
- [Measuring a recorded release again](audit-baseline.md)
- [A flagged release delays a proposal, and no longer blocks it](flagged-baselines.md)
- [Ruined models were released, and nothing said that evidence was lacking](quality-not-established.md)
- [Comparing a release with an old one does not show slow poison](audit-against-old-checkpoint.md)
- [Frequent flags starved releases (K54), and a flag reads the whole archive (K55)](flags-and-pending-releases.md)

## The model and the score

- [Forgetting along the ring](forgetting.md)
- [Good defaults on unknown files](regularisation.md)
- [Finer ramps](fine-ramps.md)
- [Scaling that keeps the tails](numeric-scaling.md)
- [A 60M-parameter backbone of which a row uses 2.2M](routed-backbone.md)
- [The routed preset on few rows](routed-small-data.md)
- [Combining the backbone, the experts and the local model](score-combination.md)
- [Shares that follow each part's value](score-shares.md)
- [Red team on the three-part score](red-team.md)
- [A backbone that floods later traffic takes all recall](backbone-flood.md)
- [Correcting floods from labels](flood-labels.md)
- [Publishing experts beside the turns](expert-publication.md)
- [A new pattern in minutes](fast-patterns.md)
- [Late labels: does recent come to mean fraud?](late-labels.md)
- [Control rows that do not teach that new means fraud](new-values-and-late-labels.md)

## Privacy

- [The leader read every label and most features](local-turns.md)
- [Noise keyed by the row](row-noise.md)
- [Clipping and noise at the cut](cut-noise.md)
- [Private experts](private-experts.md)
- [Spending each row's privacy budget once, beside the ring](privacy-budget.md)
- [A schema without personal data](schema-privacy.md)
- [A delta reveals single fraud rows (open)](delta-reveals-fraud-rows.md)
- [All banks' end layers start from one seed (open)](shared-end-layer-seed.md)

## Reading and storing rows

- [One stored format for each column](stored-formats.md)
- [The row store](row-store.md)
- [Reading banks' files](data-loading.md)
- [Holding a replaced data file](data-replacement.md)
- [Options, files and values that were dropped or refused](input-options.md)
- [Which clock the hour is taken in](time-zones.md)
- [A schema from one bank](one-bank-schema.md)
- [Checking scoring input](scoring-checks.md)
- [Naming any large shift of a column](distribution-shifts.md)
- [Inputs that cannot be told from others (open)](undetectable-inputs.md)
- [One text for a value, beside hashes of the earlier texts](one-text-for-a-value.md)
- [A bank's rows are resolved from what each file stated](row-history.md)

## Scoring

- [Compiled scoring, thresholds and reasons](compiled-scoring.md)
- [The scoring server](scoring-server.md)
- [Following the ring](following-the-ring.md)
- [The speed of `predict` and `bank export`](scoring-speed.md)
- [The model card, and metrics at banks](model-card-and-bank-metrics.md)
- [Flags that fail closed](failing-closed.md)

## Training speed

- [Where the time goes](where-the-time-goes.md)
- [The ring at full size](full-size-lap.md)
- [Releases, rollbacks and scorers in a ring of 1,000 banks](thousand-banks.md)
- [The speed of a backbone step on a CPU](backbone-speed.md)
- [A selective backward pass](selective-backward.md)
- [Hiding the round trips of a training step](pipelining.md)
- [The step's critical path, slow banks and the default batch](step-protocol.md)
- [The leader's step in compiled kernels](int8-kernels.md)
- [Small steps, and the dense layers as chains](dense-kernels.md)
- [The branches' kernels, and a third fewer multiplications](branch-kernels.md)
- [Stragglers in the leader's step](stragglers.md)
- [The lap of 240 banks on the faster step](lap-speed.md)
- [The hand-off at 60M parameters](hand-off.md)
- [A hand-off of half a second](hand-off-speed.md)
- [The hand-off in a large ring](ring-size.md)
- [The speed of `simulate`](simulate-speed.md)
- [What the fixes of 0.4.0 cost a turn](cost-of-the-fixes.md)

## Testing and measuring

- [Fault testing: the recorder, the checker and what they found](fault-testing.md)
- [The promises of 0.5.0, and an independent check](promises.md)
- [The history checker saw no operator procedure](checker-operator-procedures.md)
- [The procedures of docs/operations.md as tests](operations-procedures.md)
- [Replaying a year](year-replay.md)
- [One benchmark command for many machines](ring-benchmark.md)
- [Measurements of earlier versions](earlier-measurements.md)
- [Measuring the three-part score](ensemble-benchmarks.md)
- [Synthetic data](synthetic-data.md)
