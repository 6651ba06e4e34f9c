# Bug reports

Each file here reports one bug. The table is the state of each bug and lead at the release of 0.4.0, with a link to its report. [docs/known-issues.md](../../docs/known-issues.md) has the bugs that are open today.
Names are those of independent tests' scripts, and K numbers
are from a review of the project's records.

- **Fixed:** the linked entry has the cause and the test.
- **Open:** it was a known issue of 0.4.0, and the named file had its strict expected failure.
- **Not tried:** the journal records no fix, and no expected failure shows it.

| Bug | State | Evidence |
|---|---|---|
| `operator-backup-omits-turn`, `review-backup-omits-audited-release` | Fixed | [backup-omits-accepted-deltas](backup-omits-accepted-deltas.md) |
| `operator-healthy-before-copy`, `ledger-healthy-before-objects` | Fixed | [healthy-before-copy](healthy-before-copy.md) |
| `operator-healthy-after-pause` | Fixed | [healthy-after-pause](healthy-after-pause.md) |
| `operator-single-replica-stale-backup` | Fixed | [single-replica-stale-backup](single-replica-stale-backup.md) |
| `operator-backup-calls-lost-expert-unneeded` | Fixed | [lost-expert-called-unneeded](lost-expert-called-unneeded.md) |
| `operator-lost-flag-of-restore-unlisted` | Fixed | [lost-flag-of-restore](lost-flag-of-restore.md) |
| `operator-rotation-listed-as-lost-for-ever` | Fixed | [leadership-leads](leadership-leads.md) |
| `operator-recover-before-restored-replica` | Fixed | [recovery-before-restored-replica](recovery-before-restored-replica.md); a replica that is over 30 s late still counts as absent |
| `operator-restored-ledger-discarded` | Fixed | [restored-ledger-discarded](restored-ledger-discarded.md) |
| `ledger-etcd-bit-flip-second-leader` | Fixed | [etcd-head-damage](etcd-head-damage.md) |
| `ledger-epoch-number-reused` | Fixed | [epoch-number-reused](epoch-number-reused.md) |
| `operator-overlapping-backups` | Fixed | [overlapping-backups](overlapping-backups.md) |
| `operator-backup-fails-after-lost-delta` | Fixed | [backup-after-lost-delta](backup-after-lost-delta.md) |
| `operator-lost-delta-wrong-checkpoint` | Fixed | [lost-delta-wrong-checkpoint](lost-delta-wrong-checkpoint.md) |
| `operator-simulate-overwrites-authority`, K1: outputs replace inputs | Fixed | [outputs-overwrite-inputs](outputs-overwrite-inputs.md) |
| `operator-interrupted-resume-truncates-ledger` | Fixed | [interrupted-resume](interrupted-resume.md) |
| `operator-copied-run-commands-original` | Fixed | [copied-run](copied-run.md) |
| `bank-old-backup-ignored` | Fixed | [bank-old-backup-ignored](bank-old-backup-ignored.md) |
| `bank-abandoned-end-layers` | Fixed | [bank-abandoned-end-layers](bank-abandoned-end-layers.md) |
| `bank-restore-keeps-corrupt-files` | Fixed | [bank-restore-keeps-corrupt-files](bank-restore-keeps-corrupt-files.md) |
| `known-retraining-drops-turns`, K4 | Fixed | [owed-turns](../owed-turns.md) |
| `ring-lower-lap-count-drops-rolled-back-turns` | Fixed | [lower-lap-count](lower-lap-count.md) |
| `data-full-disk-loses-turn` | Fixed | [full-disk-at-first-load](full-disk-at-first-load.md) |
| `known-single-replica-old-disk`, K2, K3, K5: old disks and forced recoveries lose commands | Open | `test_losses_beyond_the_bound.py`. The operator's next call now exposes the loss: [old-disks](../old-disks.md) |
| `review-verifier-without-rows-passes`; lead: the same for experts | Fixed | [verifier-without-rows](verifier-without-rows.md) |
| `ring-no-review-after-final-release`, `review-objections-ignored-when-complete` | Fixed | [review-at-the-end-of-a-run](review-at-the-end-of-a-run.md) |
| `operator-rotate-old-request` | Fixed | [replaced-key-returned](replaced-key-returned.md) |
| `ring-removed-bank-exhausts-replica-memory`; lead: `end_layer_versions` | Fixed | [request-memory](request-memory.md) |
| `bank-old-disk-double-spend` | Fixed | [bank-old-disk-double-spend](bank-old-disk-double-spend.md) |
| `data-label-value-leaks-row` | Fixed | [label-value-leaks-row](label-value-leaks-row.md) |
| `data-sentinel-hides-unit`, `data-drift-hides-swapped-columns` | Fixed |  |
| `bank-stale-profile` | Fixed | [bank-stale-profile](bank-stale-profile.md) |
| `data-stated-format-hides-lost-pm` | Fixed | [stated-format-hides-lost-pm](stated-format-hides-lost-pm.md) |
| `data-day-read-as-utc-offset` | Fixed | [day-read-as-offset](day-read-as-offset.md) |
| `data-year-first-date-misread` | Fixed | [year-first-dates](year-first-dates.md) |
| `data-date-column-loses-a-day` | Fixed | [date-loses-a-day](date-loses-a-day.md) |
| `data-parquet-parts-shift-times` | Fixed | [parquet-parts-shift-times](parquet-parts-shift-times.md) |
| `data-delta-partition-reads-removed-rows` | Fixed | [delta-partition](delta-partition.md) |
| `data-unescaped-quote-merges-rows` | Fixed | [stray-quotes](stray-quotes.md) |
| `data-missing-value-matches-wrong-numbers` | Fixed | [missing-value-numbers](missing-value-numbers.md) |
| `data-text-makes-count-categorical` | Fixed | [text-cell-in-count](text-cell-in-count.md) |
| `data-zero-malicious-fraction-drops-experts`, `review-zero-malicious-fraction-drops-experts` | Fixed | [zero-malicious-fraction](zero-malicious-fraction.md) |
| `bank-read-only-state-drops-floor` | Fixed | [bank-read-only-state-drops-floor](bank-read-only-state-drops-floor.md) |
| `bank-stale-confirmation` | Fixed | [bank-stale-confirmation](bank-stale-confirmation.md) |
| `bank-predict-overwrites-local-model` | Fixed | [bank-predict-overwrites-local-model](bank-predict-overwrites-local-model.md) |
| `data-backbone-alone-without-warning`, K12: no warning without a floor | Fixed | [export-warnings](export-warnings.md); a floor that is weak because banks are small gives none |
| `data-held-file-recorded-as-trained` | Fixed | [simulate-held-file](simulate-held-file.md) |
| `data-first-minute-refused` | Fixed | [first-minute-refused](first-minute-refused.md) |
| `data-parquet-zone-refused-in-winter` | Fixed | [london-winter-refused](london-winter-refused.md) |
| `data-simulate-refuses-valid-file` | Fixed | [simulate-refuses-valid-file](simulate-refuses-valid-file.md) |
| `bank-export-replaced-during-load` | Fixed | [bank-export-replaced-during-load](bank-export-replaced-during-load.md) |
| `operator-admit-removed-member` | Fixed | [admit-removed-member](admit-removed-member.md) |
| `dashboard-false-statements`, K25, K26, K27 | Fixed | [dashboard-false-statements](dashboard-false-statements.md) |
| `review-dashboard-after-forced-recovery` | Fixed | [dashboard-after-forced-recovery](dashboard-after-forced-recovery.md) |
| `ledger-deposed-leader-snapshot` | Fixed | [deposed-leader-snapshot](deposed-leader-snapshot.md) |
| `ledger-leader-cut-from-banks`, `ledger-leader-disk-hang`, `ledger-leader-one-way-link` | Fixed | [impaired-leader](../impaired-leader.md) |
| `ledger-full-disk-then-replica-down` | Fixed | [full-disk-then-replica-down](full-disk-then-replica-down.md) |
| `ledger-sqlite-corruption-not-repaired` | Fixed | [sqlite-damage](sqlite-damage.md), except for one byte of `user_version` |
| `ledger-etcd-log-rename-stops-ring`; lead: `_CORRUPTION_PATTERN` | Fixed | [etcd-log-rotation](etcd-log-rotation.md) |
| `ledger-start-on-full-disk` | Fixed | [replica-start-on-full-disk](replica-start-on-full-disk.md) |
| `operator-locked-out-after-restore`; lead: a lost operator kit | Fixed | [operator-locked-out](operator-locked-out.md) |
| `operator-renewal-stuck-after-expiry` | Fixed | [renewal-stuck-after-expiry](renewal-stuck-after-expiry.md) |
| `review-frame-exceeds-message-limit`; leads: a large `rollback_horizon` or `micro_batch_count` | Fixed | [settings-beyond-limits](settings-beyond-limits.md) |
| `bank-profile-rewrite-stall` | Fixed | [bank-profile-rewrite-stall](bank-profile-rewrite-stall.md) |
| Lead: end layers after a second recovery | Fixed | [bank-abandoned-end-layers](bank-abandoned-end-layers.md) |
| Lead: a stale backup on a locked-out replica | Fixed | [stale-backup](stale-backup.md) |
| Lead: `bank restore` keeps a new `private.seed` | Fixed | [bank-restore-keeps-new-seed](bank-restore-keeps-new-seed.md) |
| Leads: `data generate` overwrites a schema, and a schema's write is not atomic | Fixed | [outputs-overwrite-inputs](outputs-overwrite-inputs.md) |
| Lead: Parquet page checksums | Fixed | [parquet-page-checksums](parquet-page-checksums.md) |
| Lead: rows above a header | Fixed | [rows-above-header](rows-above-header.md) |
| Lead: `ceil(0.1 * 30)` is 4 | Not a bug | It is 3. The result is exact for 0.1 at 1 to 1,000 banks. With 0.07 it can be one too high, which is safe. |
| Lead: a review's limits and rollback count | Fixed | [review-limits](review-limits.md) |
| Lead: the fold snapshot is a pickle | Fixed | [fold-snapshot-pickle](fold-snapshot-pickle.md) |
| Lead: a reconnecting bank holds the final release | Fixed | [reconnecting-bank](reconnecting-bank.md) |
| Lead: a backup holds the ledger in memory twice | Fixed | [backup-omits-accepted-deltas](backup-omits-accepted-deltas.md) |
| Lead: `replica restore` on a full disk | Fixed | [replica-commands-overwrite](replica-commands-overwrite.md) |
| Lead: a resumed `simulate` accepts a lower `--laps` | Fixed | [simulate-lap-count](simulate-lap-count.md) |
| Leads on data: version strings and `mm:ss` as times; a column moved by 10 standard deviations; a column named `^x$` | Fixed, except under unknown column names | [durations-and-versions](durations-and-versions.md), [column-name-as-pattern](column-name-as-pattern.md). The moved column is now reported. |
| Lead: `start-times.txt` is not atomic | Not a bug | It is only appended to, and its reader skips a cut line |
| Leads on replicas: a copying replica rebuilds keyframes; a restore as root | Fixed | [missing-keyframe-rebuilt](missing-keyframe-rebuilt.md), [restore-as-root](restore-as-root.md) |
| Lead: a failed etcd check parses 128 MB | Not a bug | It costs up to 1.2 s and changes no answer: [replica-leads-without-a-fix](replica-leads-without-a-fix.md) |
| Lead: a follower exited without a message | Not reproduced | [replica-leads-without-a-fix](replica-leads-without-a-fix.md) |
| Leads: a rollback to checkpoint 0 repeats the start-up wait; concurrent commands use up 32 streams; the roster task ends silently | Fixed | [startup-timeout-after-rollback](startup-timeout-after-rollback.md), [concurrent-release-downloads](concurrent-release-downloads.md), [roster-watch-ends](roster-watch-ends.md) |
| Leads on banks: a killed job server; a start or export on a full disk | Fixed | [first-start-on-full-disk](first-start-on-full-disk.md), [unwritable-release-cache](unwritable-release-cache.md) |
| Lead: `.partial` files | Open | `test_storage_files.py`, [partial-files](partial-files.md) |
| Leads: a ledger repair on a full disk; unreadable end layers; reused attempt ids | Fixed | [repair-waits-for-space](repair-waits-for-space.md), [unreadable-directory-taken-for-empty](unreadable-directory-taken-for-empty.md), [duplicate-with-reused-attempt-id](duplicate-with-reused-attempt-id.md), [newest-profile-after-recovery](newest-profile-after-recovery.md) |
| Lead: a bank's full disk grows the ledger | Not reproduced | [full-bank-disk-ledger-growth](full-bank-disk-ledger-growth.md) |
| K6: gaps in the no-loss proof | One fixed, three open | [forgotten-raft-vote](forgotten-raft-vote.md); `test_unadmitted_old_log.py`, [old-log-without-admission](old-log-without-admission.md) |
| K7: an old copy of a bank wins | Open | `test_bank_old_disk.py`, [old-copy-wins](old-copy-wins.md) |
| K8: honest banks that differ are refused | Fixed, except for a bank whose rows are all shifted | `test_honest_turns.py`, `test_vetting_errors.py`, [repair-refuses-honest-banks](repair-refuses-honest-banks.md), [regional-column-hides-trigger](regional-column-hides-trigger.md) |
| New: a legitimate category costs turns and pauses the ring | Fixed | `test_private_exceptions.py`, [private-exceptions](../private-exceptions.md) |
| K9: one unexplained routed rollback | Not reproduced | In one routed `segments` ring |
| K30: two fault runs of low quality | Not a bug | The seed draws the data: [low-quality-fault-runs](low-quality-fault-runs.md) |
| K10, K11, K44: the release check misses losses, and liars skip it | Partly fixed | Refused where the panel has the evidence, else marked: [quality-not-established](../quality-not-established.md), `test_release_check.py` |
| K43: liars decide a release at two held-out fraud rows | Open | `test_release_check.py`, [quality-not-established](../quality-not-established.md) |
| K13: an export scores with flagged parts without a warning | Open | [undetectable-inputs](../undetectable-inputs.md). `predict` now names the release: [export-release-not-shown](export-release-not-shown.md) |
| K14, K15: half-written replacement files, and a few added rows in cents | K15 partly fixed | [appended-cents-pass-for-fraud.md](appended-cents-pass-for-fraud.md), [undetectable-inputs.md](../undetectable-inputs.md) |
| K16, K19: scoring checks miss corrupt input and refuse valid files | Open | [undetectable-inputs.md](../undetectable-inputs.md) |
| K17, K18, K20: SAS times, subtotals, unnamed codes | Open | `test_input_files.py`, [sas-times](sas-times.md), [subtotals](subtotals.md), [unnamed-codes](unnamed-codes.md) |
| K21, K22: provisional labels and new rows lose their privacy budget | Open | [undetectable-inputs.md](../undetectable-inputs.md) |
| K23, K24: unreported fraud weakens the floor; out-of-range fraud with a trigger | K24 partly fixed | [out-of-range-trigger.md](out-of-range-trigger.md), [undetectable-inputs.md](../undetectable-inputs.md) |
| K28: `compute_scores` accepts an unencoded tensor | Fixed | [unencoded-tensor.md](unencoded-tensor.md) |
| K29: joining lowers a bank's quality | Open | `test_score_limits.py`. Four changes failed: [joining-lowers-quality](joining-lowers-quality.md) |
| K31, K33: the leader reads labels, features and routes | Open in split turns. Founders can choose local turns. | `test_privacy_leaks.py`, [local-turns](../local-turns.md) |
| K32: one end-layer seed. New: a delta reveals single fraud rows | Open | `test_privacy_leaks.py`. Five designs failed for the second, and a sixth narrows it: [delta-reveals-fraud-rows](../delta-reveals-fraud-rows.md). Private seeds failed: [shared-end-layer-seed](../shared-end-layer-seed.md) |
| New: in local turns, heavy poison passes if it is halved in the first turns, or trained 8 times as long | Open again, since local turns are restored: `test_crafted_updates.py` | [local-turns](../local-turns.md) |
| K34, K37, K40, K41: backdoors pass vetting and the audit | Open. A column mask was reverted. | `test_vetting_errors.py`, `test_score_limits.py`, [hidden-backdoors](../hidden-backdoors.md), [audit-against-old-checkpoint](../audit-against-old-checkpoint.md) |
| K35, K42: evasive triggers and flooding experts | Open | `test_score_limits.py`. Three designs against K35 failed: [score-combination](../score-combination.md). Two failed for K42: [malicious-experts-lower-recall](malicious-experts-lower-recall.md). |
| K36: a flooding backbone | Open. A ceiling on the backbone was reverted. | `test_score_limits.py`, [backbone-flood](../backbone-flood.md) |
| K38: a trigger hides routed fraud without poison | Not a bug | It overwrites columns that the patterns use. No promise covers that. |
| K39, K71: heavy poison is accepted, depending on the seed | Partly fixed | 93% refused at 16 steps, 18 of 21 at full size. `test_vetting_errors.py`, `test_vetting_ring.py`, [heavy-poison-passes](../heavy-poison-passes.md) |
| K45, K46: rows spend their budget again | Open | `test_bank_edited_rows.py`, `test_spent_rows.py`, [unrecognised-spent-rows](unrecognised-spent-rows.md) |
| K47: leaks outside epsilon | Open | `test_privacy_leaks.py`. One design failed: [audit-reveals-fraud-count](audit-reveals-fraud-count.md) |
| K48: a member trusts a replaced key | Open | `test_unknown_rotation.py`. Fixed for read-only kits: [read-only-kit-roster](read-only-kit-roster.md) |
| K49: 7 adjacent colluders in fixed order | Fixed, except that colluders who open a ring set its size limits | `test_adjacent_colluders.py`, [adjacent-colluders](adjacent-colluders.md) |
| K50: the accepted copy holds ignored columns | Fixed | `test_bank_accepted_copy.py`, [accepted-copy-holds-ignored-columns](accepted-copy-holds-ignored-columns.md) |
| K51: the ring waits although a majority is up | Open | `test_replica_limits.py`. The wait is what makes an old disk safe: [acknowledged-entries](../acknowledged-entries.md) |
| K52: audits against old figures pause an honest ring | Fixed | [flagged-baselines](../flagged-baselines.md), [old-figures-pause-ring](old-figures-pause-ring.md) |
| K69, K72: tests relax the release limits | Open | [old-figures-pause-ring](old-figures-pause-ring.md) |
| K53: no progress at a load average of 160 | Fixed in the test | [overloaded-fault-run](overloaded-fault-run.md) |
| Lead: a paused replica keeps reporting a full disk | Fixed | [disk-full-fault-and-sqlite](disk-full-fault-and-sqlite.md) |
| K54: every flag cancels the pending release | Not a bug | It is promised, and the flagged turns were in the release. A narrower rule was reverted: [flags-and-pending-releases](../flags-and-pending-releases.md) |
| K55: a flag blocks replicas on a long ledger | Open | `test_protocol_flag_scope.py`: turns still wait. Fixed for the event loop: [flag-blocks-event-loop](flag-blocks-event-loop.md) |
| K56: one bank slows the ring, or stops a ring of 2 or 3 | Open | `test_misbehaving_bank.py`, `test_protocol_small_rings.py`; no test for floods. [misbehaving-banks](../misbehaving-banks.md) |
| K57: disks and memory only grow | Open | `test_replica_limits.py`, for memory. Deltas are promised to be kept. |
| K58, K66: an overloaded leader is slow; dead banks cost 12% instead of 10% | Not a bug | Missed speed targets, with no wrong answer |
| K59: two hangs, each seen once | Not reproduced | With 5 ledger-only replicas, 22 stops took at most 0.2 s. Of 66 joins of two empty members at once, 64 took under 5 s and the others 11 and 17 s. The watchdog restarted a member 4 times; why those were stuck was not examined. Both suspected causes have regression tests. |
| K60: requirements and errors in a deployment | Fixed | [deployment-errors](deployment-errors.md) |
| K61: a returned key locks a replica out | Fixed | [replaced-key-returned](replaced-key-returned.md), unless it runs with the returned key, which must stay refused |
| K62, K68: CUDA, etcd 3.6 and 3.7, and whole attacked laps at 60M are untested | Not tried | No failure is known |
| K63, K64, K67: the documents misstate the score, rollback quality and the fault runs | Fixed | docs/quality.md, docs/floor.md, docs/rollback.md, README.md |
| K65: old releases, removed banks and complete rings | Not a bug | Each is documented behaviour; anything more is a feature |
| K70: an expected failure that could not fail | Fixed | It is strict; see below |
| K73: the checker misses a slow decline | Partly fixed | [checker-operator-procedures](../checker-operator-procedures.md). The loss of 0.12, cold starts and pooled skips remain. |
| K74: the checker skips procedures, and P5 skips downloads | Partly fixed | The same, for backup, restore, forced recovery and downloads; `disk_full` reaches SQLite. Rotation, the privacy budget, lying panels and clock skew remain. |
| K75: fault runs pass without the CRC check, and hardly reach audits or snapshots | Not fixed | The same. A checked scenario for the CRC was flaky; one directed test guards it. |
| K76: a fraud count is compared to within 45% | Not a bug | The count is noisy by design |
| K77, K78, K79: a repair limit for one data set, skipped tests, speed figures without a margin | Not tried |  |
| New: a confirmation omits a reason | Fixed | [bank-confirmation-omits-reason](bank-confirmation-omits-reason.md) |
| New: duplicate rows or a wide schema hide edits | Fixed | [bank-duplicate-rows-double-spend](bank-duplicate-rows-double-spend.md), [bank-wide-schema-double-spend](bank-wide-schema-double-spend.md) |
| New: a rounded threshold | Fixed | [bank-evaluate-threshold-rounded](bank-evaluate-threshold-rounded.md) |
| New: a time in the year 0 | Fixed | [bank-zero-time-crash-loop](bank-zero-time-crash-loop.md), [time-in-year-zero](time-in-year-zero.md) |
| New: later compressed streams are dropped | Fixed | [compressed-streams](compressed-streams.md) |
| New: enrolment and replica commands overwrite files | Fixed | [enrolment-overwrites](enrolment-overwrites.md), [replica-commands-overwrite](replica-commands-overwrite.md) |
| New: a repeated flag removes another turn | Fixed | [flag-of-reused-id](flag-of-reused-id.md) |
| New: a flagged release is released again | Fixed | [flagged-release-released-again](flagged-release-released-again.md) |
| New: two moved replicas never join | Fixed | [members-without-names](members-without-names.md) |
| New: a returning replica stops the ring | Fixed | [returning-replica-stops-ring](returning-replica-stops-ring.md) |
| New: stolen pending keys are certified | Fixed | [stolen-pending-keys](stolen-pending-keys.md) |
| New: a renewed bank is no witness | Fixed | [witness-with-unknown-certificate](witness-with-unknown-certificate.md) |
| New: a due review vanishes | Fixed | [review-loses-parent](review-loses-parent.md) |
| New: a silent bank dismisses a review | Fixed | [undecided-review](undecided-review.md) |
| `ring-tied-review-waits-for-dead-bank` | Fixed | [tied-review-freezes-ring](tied-review-freezes-ring.md) |
| Leads: `member resume` repeats a turn; a suspension cancels an owed turn | Fixed | [member-status-leads](member-status-leads.md) |
| New, from tests of these fixes | Fixed | [rewind-deletes-delta](rewind-deletes-delta.md), [repair-on-full-disk](repair-on-full-disk.md), [reused-id-after-return](reused-id-after-return.md), [repeated-command-not-stored](repeated-command-not-stored.md), [owed-turn-timeout](owed-turn-timeout.md), [revoked-follow-stream](revoked-follow-stream.md), [split-vote-awaits-empty-bank](split-vote-awaits-empty-bank.md), [checker-review-limits](checker-review-limits.md), [month-first-refused](month-first-refused.md), [utc-midnight-weekday](utc-midnight-weekday.md), [spaced-literal-offset](spaced-literal-offset.md), [stray-quotes-with-separator](stray-quotes-with-separator.md), [int128-parquet](int128-parquet.md), [small-state-files-overwritten](small-state-files-overwritten.md), [bank-damaged-budget-masked](bank-damaged-budget-masked.md), [bank-near-duplicates-hide-edits](bank-near-duplicates-hide-edits.md), [bank-old-backup-still-ignored](bank-old-backup-still-ignored.md), [bank-abandoned-legacy-layers](bank-abandoned-legacy-layers.md), [bank-seed-without-checksum](bank-seed-without-checksum.md), [bank-unreadable-backup-file](bank-unreadable-backup-file.md), [bank-old-copy-blocks-start](bank-old-copy-blocks-start.md), [bank-upgrade-stale-local-model](bank-upgrade-stale-local-model.md) |
| New, from tests of these fixes | Fixed | [leader-lacks-voting-banks](leader-lacks-voting-banks.md), [allow-empty-after-renewal](allow-empty-after-renewal.md), [earlier-pending-request](earlier-pending-request.md) |
| `ledger-head-confirmation-stops-majority` | Fixed | [isolated-raft-leader](isolated-raft-leader.md) |
| `ledger-no-takeover-in-ring-of-five` | Fixed | [takeover-in-ring-of-five](takeover-in-ring-of-five.md) |
| `ledger-leader-cannot-send-deltas` | Fixed for the replica port | [leader-cannot-send-deltas](leader-cannot-send-deltas.md) |
| `ledger-raft-leader-cannot-send-entries` | Fixed | [raft-leader-cannot-send-entries](raft-leader-cannot-send-entries.md), [mtu-fault-beside-intact-statuses](mtu-fault-beside-intact-statuses.md) |
| `ledger-sealed-delta-evicted` | Fixed | [unsealed-delta-evicted](unsealed-delta-evicted.md) |
| Leads: a verdict to a deposed leader; obsolete commands in `status` | Fixed | [leadership-leads](leadership-leads.md) |
| New: a damaged etcd head that a snapshot spreads stops the ring | Fixed | [damaged-length-after-power-loss](damaged-length-after-power-loss.md), [damaged-length-after-republished-batch](damaged-length-after-republished-batch.md), [malformed-head-after-power-loss](malformed-head-after-power-loss.md) |
| New, in reading files and resuming `simulate` | Fixed | [interrupted-extension](interrupted-extension.md), [ambiguous-missing-value](ambiguous-missing-value.md), [literal-field-as-offset](literal-field-as-offset.md), [padded-title](padded-title.md), [serial-dates-as-numbers](serial-dates-as-numbers.md), [second-sentinel-in-scale](second-sentinel-in-scale.md), [stray-quotes-with-extra-separators](stray-quotes-with-extra-separators.md), [released-profile-emptied-column](released-profile-emptied-column.md), [old-copy-reread-for-profile](old-copy-reread-for-profile.md) |
| New, in a bank's stored files, data admission and privacy budget | Fixed | [bank-split-payments-hide-edits](bank-split-payments-hide-edits.md), [upgrade-export-stale-local-model](upgrade-export-stale-local-model.md), [bank-second-restore-keeps-old-local-model](bank-second-restore-keeps-old-local-model.md), [bank-restore-compares-with-obsolete-file](bank-restore-compares-with-obsolete-file.md), [bank-appended-sentinel](bank-appended-sentinel.md), [bank-added-cents-hidden-by-reexport](bank-added-cents-hidden-by-reexport.md), [paused-command-blocks-scoring](paused-command-blocks-scoring.md) |
| New: edits of several columns beside split payments, without retained rows | Open | `test_bank_edited_rows.py` |
| New, in reading times, missing values and titles | Fixed | [business-hours-lose-pm](business-hours-lose-pm.md), [minute-directive-as-month](minute-directive-as-month.md), [missing-time-in-parquet](missing-time-in-parquet.md), [utc-date-loses-a-day](utc-date-loses-a-day.md), [literal-offset-spellings](literal-offset-spellings.md), [missing-value-in-integer-column](missing-value-in-integer-column.md), [incomplete-row-above-header](incomplete-row-above-header.md), [column-name-overrides-values](column-name-overrides-values.md) |
| New, in backup, restore and missing times | Fixed | [backup-truncates-itself](backup-truncates-itself.md), [restore-keeps-old-raft-log](restore-keeps-old-raft-log.md), [missing-date-erases-midnight](missing-date-erases-midnight.md) |
| New: emptied cells spend a second budget | Fixed | [bank-emptied-cells-spend-again](bank-emptied-cells-spend-again.md) |
| New: a lost flag of an open turn is not listed | Fixed | [lost-flag-of-open-turn](lost-flag-of-open-turn.md) |
| New, in file reading | Fixed | [dash-for-zero-cents](dash-for-zero-cents.md), [int96-times-clipped](int96-times-clipped.md), [input-replaced-while-read](input-replaced-while-read.md), [transient-absence-never-retried](transient-absence-never-retried.md) |
| New, in reviews, retraining and health | Fixed | [review-dropped-with-standing](review-dropped-with-standing.md), [resume-releases-before-retraining](resume-releases-before-retraining.md), [write-error-shown-as-healthy](write-error-shown-as-healthy.md) |
| New: recomputed columns and text placeholders spend a second budget | Partly fixed | `test_bank_replaced_rows.py`, `test_spent_rows.py`, [bank-four-recomputed-columns-double-spend](bank-four-recomputed-columns-double-spend.md), [bank-text-placeholder-double-spend](bank-text-placeholder-double-spend.md) |
| New: a short rolling window loses new rows | Mostly fixed | `test_bank_replaced_rows.py`, [rolling-window-spends-added-rows](rolling-window-spends-added-rows.md) |
| New: an emptied or recoded column in the added rows | Partly fixed | `test_bank_added_rows.py`, [added-rows-emptied-column](added-rows-emptied-column.md) |
| New, in the operator's tools | Fixed | [idle-bank-misses-recovery](idle-bank-misses-recovery.md), [later-operator-locked-out](later-operator-locked-out.md), [later-operator-unknown-to-old-disk](later-operator-unknown-to-old-disk.md), [simulate-interrupted-untrained-file](simulate-interrupted-untrained-file.md), [simulate-skips-loading-bank](simulate-skips-loading-bank.md) |
| New, in rejoining, backups, enrolment and expiry | Fixed, but for two cases | `test_rejoin_past_silent_peer.py`, `test_repeated_backup.py`, [repeated-backups](../repeated-backups.md), [repaired-ledger-taken-for-restored](repaired-ledger-taken-for-restored.md), [custom-kit-directory](custom-kit-directory.md), [inactive-bank-old-export](inactive-bank-old-export.md), [simulation-after-expiry](simulation-after-expiry.md), [repeated-renewal-expiry](repeated-renewal-expiry.md), [truncated-backup-ledger](truncated-backup-ledger.md), [rejoin-past-one-peer](rejoin-past-one-peer.md) |
| Leads: a resume accepts another `--model`, or a deleted `bank.toml` | Fixed | [resume-unknown-options](resume-unknown-options.md) |
| Leads: `999.000` is not missing; Buddhist-era years; a Parquet INTERVAL column | Fixed, but the first only for Parquet | [missing-code-with-decimals](missing-code-with-decimals.md), [other-calendars](other-calendars.md), [parquet-interval](parquet-interval.md) |
| Lead: an operator's own rotation is not stored | Not a bug | The operator keeps its access: `test_operator_keeps_its_access_when_the_ledger_lacks_its_rotation` |
| New: a ring of 4 pauses after one bank is flagged | Open | Seen twice: without a quarter of the rows, proposals measured 10% below the flagged release. No fix tried, since a ruined model looks the same. `test_release_check.py` shows it. |
| New, on slow links and with an open turn | Fixed | [admission-during-last-turn](admission-during-last-turn.md), [repeated-bank-flag-misses-open-turn](repeated-bank-flag-misses-open-turn.md), [snapshot-livelock-on-slow-link](snapshot-livelock-on-slow-link.md) |
| New: a large state cannot be read over a slow link | Fixed | [state-read-on-slow-link](state-read-on-slow-link.md) |
| New, in witnesses, votes and the queue | Fixed | [rotated-signer-hides-old-disk](rotated-signer-hides-old-disk.md), [returned-bank-never-seated](returned-bank-never-seated.md), [interrupted-turn-hides-deferred-turn](interrupted-turn-hides-deferred-turn.md) |
| New, in custom layers, frames and a bank's jobs | Fixed | [export-reseeds-custom-layers](export-reseeds-custom-layers.md), [vetting-in-training-mode](vetting-in-training-mode.md), [custom-layers-crash-banks](custom-layers-crash-banks.md), [encode-frame-skips-punctuation](encode-frame-skips-punctuation.md), [label-named-like-a-value](label-named-like-a-value.md), [job-loses-its-copy](job-loses-its-copy.md) |
| New, in `simulate`, `status` and `doctor` | Fixed | [resume-undoes-set-laps](resume-undoes-set-laps.md), [signal-keeps-flagged-exports](signal-keeps-flagged-exports.md), [resume-ignores-edited-settings](resume-ignores-edited-settings.md), [simulate-waits-without-cause](simulate-waits-without-cause.md), [status-advises-superseded-command](status-advises-superseded-command.md), [doctor-passes-damaged-settings](doctor-passes-damaged-settings.md) |
| New: a small ring drops a missed turn early | Fixed | [deferral-in-small-ring](deferral-in-small-ring.md) |
| New: no receipts after a write error | Fixed | [receipt-loop-loses-cancellation](receipt-loop-loses-cancellation.md) |
| New: a key deleted from the settings of a 0.3.0 run is ignored | Open | `test_simulate_resume.py`, [resume-ignores-edited-settings](resume-ignores-edited-settings.md) |
| New: padded statuses saturate slow links; a blocked call beside a write error; a failed backup replaces a good one | Fixed | [jumbo-padding-on-slow-links](jumbo-padding-on-slow-links.md), [blocked-call-beside-write-error](blocked-call-beside-write-error.md), [failed-backup-replaces-good-one](failed-backup-replaces-good-one.md) |
| New: jumbo frames dropped on the leader's replica port alone | Fixed | [jumbo-frames-on-replica-port](jumbo-frames-on-replica-port.md) |
| Leads: lost cancellations; a resumed bank repeats a refused turn; a returned bank in a split vote | Fixed | [lost-cancellations](lost-cancellations.md), [resumed-bank-repeats-refused-turn](resumed-bank-repeats-refused-turn.md), [returned-bank-in-split-vote](returned-bank-in-split-vote.md) |
| Lead: an overloaded replica ignored SIGTERM for 30 s | Not reproduced | A possible cause is fixed: [lost-cancellations](lost-cancellations.md) |
| New: a leader's flapping link costs every lap; verdicts go to a frozen leader; a deleted ledger file | Fixed | [flapping-leader-link](flapping-leader-link.md), [verdicts-sent-to-frozen-leader](verdicts-sent-to-frozen-leader.md), [deleted-ledger-file](deleted-ledger-file.md) |
| New, in the operator's procedures | Fixed | [simulate-lost-flag](simulate-lost-flag.md), [abandoned-backup-stops-majority](abandoned-backup-stops-majority.md), [slow-copy-renamed](slow-copy-renamed.md), [recovery-request-dropped](recovery-request-dropped.md), [second-repetition-hides-lost-command](second-repetition-hides-lost-command.md) |
| New, in a bank's stored files | Fixed; open for a bank that has run without its input options | [bank-restore-loses-input-options](bank-restore-loses-input-options.md), [bank-restore-obsolete-local-model](bank-restore-obsolete-local-model.md), [scoring-ignores-witness](scoring-ignores-witness.md), [job-logs-plain-text](job-logs-plain-text.md) |
| New, in reading files | Fixed, but for four ambiguous cases | `test_misread_files.py`, [exponent-in-category-code](exponent-in-category-code.md), [encode-frame-ignores-input-options](encode-frame-ignores-input-options.md), [missing-country-listed-as-namibia](missing-country-listed-as-namibia.md), [utf8-read-as-legacy-encoding](utf8-read-as-legacy-encoding.md), [embedded-unix-milliseconds](embedded-unix-milliseconds.md), [stated-format-bypasses-checks](stated-format-bypasses-checks.md), [letter-codes-read-as-false](letter-codes-read-as-false.md) |
| Lead: a suspended bank lacked 3 turns after a deep rollback | Not a bug | [suspended-bank-after-deep-rollback](suspended-bank-after-deep-rollback.md) |
| New: honest short turns are refused; a regional trigger passes; the rest of K49 | Open | `test_vetting_errors.py`, `test_colluders.py`, [honest-short-turns-refused](honest-short-turns-refused.md), [regional-column-hides-trigger](regional-column-hides-trigger.md), [adjacent-colluders](adjacent-colluders.md) |
| Lead: `%H%M` reads `215` as 21:05 | Fixed; open for an unpadded day | [unpadded-hour-and-minute](unpadded-hour-and-minute.md) |
| New: a malformed term at a majority discards the intact member repeatedly | Open | `test_malformed_term.py`, [malformed-head-after-power-loss](malformed-head-after-power-loss.md) |
| New, at a replica | Fixed | [receipt-after-failed-directory-sync](receipt-after-failed-directory-sync.md), [truncated-wal](truncated-wal.md), [unreadable-ledger-shown-as-ready](unreadable-ledger-shown-as-ready.md), [deleted-lock-file](deleted-lock-file.md) (not for a simulation's replicas) |
| New: slow owed turns starve a release | Partly fixed | `test_owed_turns_after_failed_audit.py`, [slow-banks-starve-release](slow-banks-starve-release.md) |
| New: link outages in a large ring, a moved kit, a frozen deletion | Open | [large-ring-link-outages](large-ring-link-outages.md), [moved-operator-kit](moved-operator-kit.md), [deletion-blocks-event-loop](deletion-blocks-event-loop.md) |
| New, in `simulate` after a recovery, and in its test | Fixed | [simulate-repeats-ended-suspension](simulate-repeats-ended-suspension.md), [simulate-abandoned-export](simulate-abandoned-export.md), [simulation-lock-test-race](simulation-lock-test-race.md) |
| New, in loading files | Fixed, but for the cases that each entry names | [decimal-zero-code](decimal-zero-code.md), [leading-zero-digits-as-unix-time](leading-zero-digits-as-unix-time.md), [currency-dot-as-decimal-point](currency-dot-as-decimal-point.md), [held-file-hides-full-disk](held-file-hides-full-disk.md), [bank-restore-misses-partial-input-table](bank-restore-misses-partial-input-table.md) |
| New: a local model of misread rows | Partly fixed | `test_undetectable_inputs.py`, [bank-local-model-of-misread-rows](bank-local-model-of-misread-rows.md) |
| New: a first turn aborted without a fault; two damaged objects; `enrol install --data` | Fixed | [first-turn-aborted-by-roster](first-turn-aborted-by-roster.md), [unreadable-keyframe](unreadable-keyframe.md), [corrupt-object-on-read-only-volume](corrupt-object-on-read-only-volume.md), [enrol-install-ignored-data](enrol-install-ignored-data.md) |
| New, in `simulate` during and after a recovery, and in a test | Fixed | [simulate-recovery-while-running](simulate-recovery-while-running.md), [simulate-flag-dropped-in-outage](simulate-flag-dropped-in-outage.md), [simulate-refused-repetition](simulate-refused-repetition.md), [simulate-suspension-after-resumption](simulate-suspension-after-resumption.md), [paused-ring-test-race](paused-ring-test-race.md) |
| New: a flag from before the upgrade is undone silently; takeovers delay releases | Open | [flag-from-before-upgrade](flag-from-before-upgrade.md), [takeovers-delay-releases](takeovers-delay-releases.md) |
| Leads, read in the code: `ObjectStore.contains` raises on `EIO` in a ledger observer; a single replica's truncated WAL goes unmarked if a kill comes first; a repair may keep no entries while a backup has the database open; `simulate` may fail at every resume after a lost admission and flag of one bank | Not tried | |
| New: `--output` replaced a budget record in a bank's backup | Fixed | [output-replaces-budget-record](output-replaces-budget-record.md) |
| New: three fixes of file reading caused bugs | Fixed; one by undoing it, so its old bug is open | [second-date-swapped](second-date-swapped.md), [second-date-column](second-date-column.md), [decimal-quantity-dropped](decimal-quantity-dropped.md), [text-codes-as-decimal-zero](text-codes-as-decimal-zero.md) |
| New: six-digit dates; a decimal code as a thousands group | Fixed, but for the cases that each entry names | [six-digit-date-as-day-number](six-digit-date-as-day-number.md), [decimal-code-as-thousands-group](decimal-code-as-thousands-group.md) |
| New: three more fixes of file reading caused bugs | Fixed; one by undoing it, so its old bug is open | [decimal-missing-value-ignored](decimal-missing-value-ignored.md), [dotted-codes-as-decimals](dotted-codes-as-decimals.md), [zero-decimals-match-time-format](zero-decimals-match-time-format.md) |
| Leads: a second date column of plain day numbers, such as `46113`, may match a stated `%y%j`; for decimal codes with a scale of 3, the missing value `1.000` masks 1 and 1000, and `999,000` does not mask 999; `schema infer` takes codes such as `1.9.0000` for dates | Not tried | |
| Lead: `schema infer` takes grouped quantities such as `12,345.000` for account numbers | Not tried | |
| Leads: a stale replica may answer the ledger check of `simulate` after the others have recovered; an unreadable expert counts as present; a `bank.toml` without `data_path` gets the error `state_directory: unknown key` | Not tried | |
| New: an accounting zero, and short unmarked UTF-8 | Open | `test_ambiguous_text.py`, [accounting-zero-read-as-missing](accounting-zero-read-as-missing.md), [utf8-read-as-legacy-encoding](utf8-read-as-legacy-encoding.md) |
| Leads: `encode_frame` keeps placeholders; a stored schema lists `na` | Not a bug | The function takes parsed frames, and a listed level has precedence. Both are documented. |
| Leads, seen once: `demo` printed "Event loop is closed"; a leader with a lossy link to 5 of 8 banks kept its term for 110 s; an operator's own rotation prints a false warning; a bank without `cache/` exits on a full disk; decimals of over 38 digits are refused; `schema infer` does not take `20260101.0` for a date | Not tried | |
| Leads, read in the code: `simulate` may exit at a lost flag whose vote is open again, and may keep an abandoned export if a turn's retrained copy is flagged; a Parquet directory without its last part may pass the truncation check; a release may precede a recovered bank's owed turns; `create_directory` does not sync the parent of an existing directory | Not tried | |
| New: a path that is not UTF-8 gave a traceback | Fixed | [undecodable-paths](undecodable-paths.md), [percent-encoded-partition](percent-encoded-partition.md) |
| Lead: a leader's slow link costs every lap | Fixed | `test_missed_turns.py`, [slow-leader-link](slow-leader-link.md) |
| Lead: a different old entry is damaged at each replica | Fixed, unless all are damaged at once | `test_ledger_recovery.py`, [unnoticed-ledger-corruption](unnoticed-ledger-corruption.md) |
| Lead: a frozen `objects/` volume | Fixed | [frozen-objects-volume](frozen-objects-volume.md) |
| New: the leader stays if a one-way firewall keeps a majority from calling it | Fixed | [one-way-firewall](one-way-firewall.md) |
| New: experts stay pending while the leader cannot call a majority | Fixed | [one-way-experts](one-way-experts.md) |
| New: an expired operator's rotation exits with 0 and changes nothing | Open | `test_enrolment_outputs.py`, [later-operator-locked-out](later-operator-locked-out.md) |
| New: a leader that cannot write experts looks healthy | Fixed | [unwritable-objects](unwritable-objects.md) |
| New: a sparse morning needs `clock` | Not a bug | It is ambiguous: [business-hours-lose-pm](business-hours-lose-pm.md) |
| New: an afternoon alone without AM or PM | Open | `test_misread_files.py`, [business-hours-lose-pm](business-hours-lose-pm.md) |
| New: typographic punctuation in a category | Open for schema versions 1 and 2 | `test_misread_files.py`, [typographic-punctuation](typographic-punctuation.md) |

## The margins of the expected failures

A statistical bug needs a case that fails on every processor. `BROKEN_PROMISE` expects only the assertion of the promise, so a
failed set-up fails the test.

| Case | Measured | The test would pass at |
|---|---|---|
| Heavy poison, 16 and 32 steps | Scores of 0.43 and 0.45 | 1 |
| `hidden_wide`, a poisoned file | Scores of 0.24 and 0.19 | 1 |
| An honest bank with four columns shifted by 3 standard deviations | Scores of 3.0 to 4.1 in three of its four turns | 1 |
| Such a bank's `fraud_score` | PR-AUC 0.47 | 0.76, that of its local model |
| A silenced backbone, flooding experts, a flooding backbone, an evasive trigger | 46, 48, 100 and 100% hidden | 20% |
| Labels, features from known rows, a level from its route | 100, 99.96 and 98% | 50, 50 and 60% |

K70's own case is refused, and is an ordinary test. The expected failure has a seed that
scores 0.45. Splitting generated rows among 6 banks by one column refused no honest turn, on four columns; the highest score was 0.21.

The release cases use written-out audit figures, and the floor's cases set the backbone's logits directly. The vetting cases show
that a poisoned turn is accepted, not how much it hides. Backdoors as strong as the documented ones need rings too long for a test.
