# For one consortium. The age limits suit daily imports and a continuous ring.
groups:
  - name: ringvet-replicas
    rules:
      - alert: RingvetReplicaDown
        expr: up{job="ringvet-replica"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} does not answer. Check its process and `ringvet status`.
      - alert: RingvetNoLeader
        expr: (max(ringvet_is_leader) or 0 * max(up{job="ringvet-replica"})) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No replica leads, so the ring has stopped. `ringvet status` says what it awaits.
      - alert: RingvetReplicaNotReady
        expr: ringvet_is_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} is behind or lacks files. Restart no other replica.
      - alert: RingvetPaused
        expr: max(ringvet_is_paused) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The ring is paused. `ringvet status` has the reason.
      - alert: RingvetDeltaLost
        expr: max(ringvet_lost_deltas) > max(ringvet_lost_deltas offset 1h)
        labels: {severity: critical}
        annotations:
          summary: The delta of a checkpoint is on no replica. Restore it from a backup.
      - alert: RingvetExpertLost
        expr: max(ringvet_lost_experts) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: An expert is on no replica. `ringvet status` names its bank.
      - alert: RingvetArchiveProblem
        expr: ringvet_archive_problems > 0 or ringvet_archive_is_deleting == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: An archive of replica {{ $labels.instance }} fails or is incomplete. See `ringvet status`.
      - alert: RingvetBanksDisconnected
        expr: max(ringvet_connected_banks) < 0.9 * max(ringvet_active_banks)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Over a tenth of the banks are disconnected. `ringvet status` names them.
      - alert: RingvetTurnsRefused
        expr: >-
          sum(max by (outcome) (increase(ringvet_attempts_total{kind="train", outcome!="accepted"}[1h])))
          > 5 + (max(increase(ringvet_attempts_total{kind="train", outcome="accepted"}[1h])) or vector(0))
        labels: {severity: warning}
        annotations:
          summary: Most turns of the last hour were refused. `ringvet dashboard` lists the reasons.
      - alert: RingvetCheckpointFlagged
        expr: max(ringvet_last_flag_index) > max(ringvet_last_flag_index offset 1h)
        labels: {severity: critical}
        annotations:
          summary: Vetting, a review or an operator flagged a checkpoint. Have the banks run `ringvet model check` on their exports.
      - alert: RingvetRetraining
        expr: max(ringvet_retraining_turns) > 0
        labels: {severity: warning}
        annotations:
          summary: Turns were rolled back, and the next release waits until they are trained again.
      - alert: RingvetAuditsFailing
        expr: max(ringvet_failed_audits) >= 3
        labels: {severity: warning}
        annotations:
          summary: The next release has failed {{ $value }} audits. `ringvet dashboard` shows why.
      - alert: RingvetDuplicateBankProcess
        expr: sum(increase(ringvet_refused_bank_processes_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: A second process used the keys of a bank. If it is not that bank's own, rotate its keys.
      - alert: RingvetCertificateExpiring
        expr: min by (role) (ringvet_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate of the role {{ $labels.role }} expires within 30 days. See `ringvet member list`.

  - name: ringvet-banks
    rules:
      - alert: RingvetBankDown
        expr: up{job="ringvet-bank"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Bank {{ $labels.instance }} does not answer. Check its process.
      - alert: RingvetBankDisconnected
        expr: >-
          ringvet_bank_connected_replicas == 0
          or time() - ringvet_bank_ring_contact_timestamp_seconds > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Bank {{ $labels.instance }} is not in the ring, or the ring has no majority. Run `ringvet doctor`.
      - alert: RingvetBankImportHeld
        expr: ringvet_bank_held_imports > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Bank {{ $labels.instance }} has not imported a file. `ringvet doctor` has the reason.
      - alert: RingvetBankDataStale
        expr: time() - ringvet_bank_newest_row_timestamp_seconds > 4 * 86400
        labels: {severity: warning}
        annotations:
          summary: The newest row of bank {{ $labels.instance }} is {{ $value | humanizeDuration }} old. Check the delivery of files.
      - alert: RingvetBankLocalModelStale
        expr: time() - ringvet_bank_local_model_timestamp_seconds > 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: The local model of bank {{ $labels.instance }} is over a week old. Look for idle_training_failed in its log.
      - alert: RingvetBankReleaseStale
        expr: time() - ringvet_bank_release_timestamp_seconds > 7 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The ring of bank {{ $labels.instance }} has no release, or none of the last week. See `ringvet status`.
      - alert: RingvetBankTurnsRefused
        expr: >-
          sum without (outcome)
          (increase(ringvet_bank_turns_total{outcome!~"accepted|interrupted|candidate_lost"}[1d]))
          > 1.5 + sum without (outcome) (increase(ringvet_bank_turns_total{outcome="accepted"}[1d]))
        labels: {severity: warning}
        annotations:
          summary: Most turns of bank {{ $labels.instance }} were refused in the last day. See turn_refused in its log.
      - alert: RingvetBankBudgetSpent
        expr: >-
          ringvet_bank_privacy_unspent_share == 0
          and time() - ringvet_bank_import_timestamp_seconds < 2 * 86400
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: Bank {{ $labels.instance }} imports rows, but none has privacy budget, so its expert stays as it is. Check id_columns.
      - alert: RingvetBankCertificateExpiring
        expr: ringvet_bank_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of bank {{ $labels.instance }} expires within 30 days. Run `ringvet enrol request`.

  - name: ringvet-scorers
    rules:
      - alert: RingvetScorerDown
        expr: up{job="ringvet-scorer"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Scorer {{ $labels.instance }} does not answer. Check its process.
      - alert: RingvetScorerHasNoModel
        expr: ringvet_model_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Scorer {{ $labels.instance }} refuses every request. /healthz has the cause.
      - alert: RingvetScorerHasNoBackbone
        expr: ringvet_model_has_backbone == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Scorer {{ $labels.instance }} scores with the experts and the local model only.
      - alert: RingvetScorerNotFollowing
        expr: ringvet_knowledge_age_seconds > 60 or ringvet_follower_problem == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Scorer {{ $labels.instance }} cannot learn of flags, or cannot assemble a new model. See its log.
      - alert: RingvetScorerRequestsFailing
        expr: >-
          sum without (status) (rate(ringvet_score_requests_total{status!="200"}[10m]))
          > 0.01 * sum without (status) (rate(ringvet_score_requests_total[10m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the requests to scorer {{ $labels.instance }} fail.
      - alert: RingvetScorerSlow
        expr: histogram_quantile(0.99, rate(ringvet_score_duration_seconds_bucket[10m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of scorer {{ $labels.instance }} is over 100 ms. Add workers.
      - alert: RingvetScorerInputMismatch
        expr: ringvet_input_errors > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The rows sent to scorer {{ $labels.instance }} differ from its training rows. See input_mismatch in its log.
      - alert: RingvetScorerAlertFlood
        expr: ringvet_flooding_parts > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A part of the model of scorer {{ $labels.instance }} raises far too many alerts. See alert_flood in its log.
