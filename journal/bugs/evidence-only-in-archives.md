# Turns waited for vetting evidence in the archives

**Found by** an independent test of archives (`archive-restart-during-outage-stops-turns`), and by a review of restores.

**Symptom.** With `local_entry_count = 128`, a leader that restarted while no target answered accepted no turn. After a deep flag, one lost segment stopped all turns for good.

**Cause.** The evidence of the recent decisions was only in memory. A restart or a flag read it from their entries, and retried a lost segment like an outage.

| Option | Assessment |
|---|---|
| Archive no entry of those decisions | Overrides `local_entry_count`, and does not help after a flag. |
| Skip any evidence that cannot be read | An outage would weaken vetting. |
| Keep all evidence in the fold snapshot | It is most of the ledger, so archiving would free nothing. |
| Keep the recent evidence there, and skip only what is lost | Chosen. |

**Fix.** The snapshot has a row for each decision in the window. `ArchiveSet.fetch` tells "every target answered, and none has it" from an outage. Only then does a replica log `ledger_segment_lost` and go on without those decisions.

**Tests.** `test_restarted_leader_loads_its_vetting_evidence_while_no_archive_answers` and `test_leader_loads_its_vetting_evidence_although_a_segment_is_lost`.

**Cost.** The snapshot grows by the evidence of one window. 0.5.0 ignores those rows, and the first start from its snapshot still reads the entries.
After a flag beside a lost segment, vetting lacks its evidence. At first that [switched the limits off](lost-segment-switches-limits-off.md).
