# Input of "promtool test rules". In each test, only the instance "faulty" may have an alert.
rule_files: [../../../../deploy/alerts.yml]
evaluation_interval: 5m
tests:
  - interval: 5m
    input_series:
      - {series: 'up{job="petrel", instance="faulty"}', values: 0x12}
      - {series: 'up{job="petrel", instance="healthy"}', values: 1x12}
      - {series: 'petrel_state{instance="faulty", state="halted"}', values: 1x12}
      - {series: 'petrel_state{instance="faulty", state="recovering"}', values: 1x12}
      - {series: 'petrel_state{instance="healthy", state="ready"}', values: 1x12}
      - {series: 'petrel_unpublished_round_age_seconds{instance="faulty"}', values: 181x12}
      - {series: 'petrel_unpublished_round_age_seconds{instance="healthy"}', values: 179x12}
      - {series: 'petrel_quorum_margin{instance="faulty"}', values: -1x12}
      - {series: 'petrel_quorum_margin{instance="healthy"}', values: 1x12}
      - {series: 'petrel_disk_remaining_seconds{instance="faulty"}', values: 1200000x12}
      - {series: 'petrel_disk_remaining_seconds{instance="healthy"}', values: 1300000x12}
      - {series: 'petrel_disk_free_bytes{instance="faulty"}', values: 4000000000x12}
      - {series: 'petrel_disk_free_bytes{instance="healthy"}', values: 6000000000x12}
      - {series: 'petrel_inactive_workers{instance="faulty"}', values: 2x12}
      - {series: 'petrel_inactive_workers{instance="healthy"}', values: 1x2 0x10}
      - {series: 'petrel_peer_suspected{instance="faulty", peer="a"}', values: 1x12}
      - {series: 'petrel_peer_clock_offset_seconds{instance="faulty", peer="a"}', values: -3x12}
      - {series: 'petrel_peer_clock_offset_seconds{instance="healthy", peer="a"}', values: 60x12}
      - {series: 'petrel_peer_clock_offset_seconds{instance="healthy", peer="b"}', values: 0x12}
      - {series: 'petrel_peer_clock_offset_seconds{instance="healthy", peer="c"}', values: 0x12}
      - {series: 'petrel_peer_twin_refusals_total{instance="faulty", peer="a"}', values: 0+1x12}
      - {series: 'petrel_peer_twin_refusals_total{instance="healthy", peer="a"}', values: 1x12}
      - {series: 'petrel_tls_certificate_expiry_timestamp_seconds{instance="faulty"}', values: 86400x12}
      - {series: 'petrel_tls_certificate_expiry_timestamp_seconds{instance="healthy"}', values: 864000x12}
    promql_expr_test:
      - expr: &firing count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: [{labels: '{instance="faulty"}', value: 12}]

  # One operator crashes at each cutoff, and misses no scrape. The other restarts three times.
  - interval: 5m
    input_series:
      - {series: 'petrel_start_time_seconds{instance="faulty"}', values: 0 0 600 600 1200 1200 1800 1800 2400 2400}
      - {series: 'petrel_start_time_seconds{instance="healthy"}', values: 0 0 600 600 1200 1200 1800 1800 1800 1800}
    promql_expr_test:
      - {expr: *firing, eval_time: 45m, exp_samples: [{labels: '{instance="faulty"}', value: 1}]}

  - interval: 5m
    input_series:
      - {series: 'petrel_awaiting_handover{instance="faulty"}', values: 1x2}
      - {series: 'petrel_awaiting_handover{instance="healthy"}', values: 1 0 0}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: [{labels: '{instance="faulty"}', value: 1}]}

  # Evidence fires at once, resolves after a day, and fires again with a second item.
  - interval: 5m
    input_series:
      - {series: 'petrel_evidence{instance="faulty"}', values: 1x400 2x10}
      - {series: 'petrel_evidence{instance="healthy"}', values: 0x410}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: [{labels: '{instance="faulty"}', value: 1}]}
      - {expr: *firing, eval_time: 25h, exp_samples: []}
      - {expr: *firing, eval_time: 34h, exp_samples: [{labels: '{instance="faulty"}', value: 1}]}

  # So do transcripts without any copy.
  - interval: 5m
    input_series:
      - {series: 'petrel_transcripts_missing{instance="faulty"}', values: 5x400 6x10}
      - {series: 'petrel_transcripts_backfilling{instance="faulty"}', values: 0x410}
      - {series: 'petrel_transcripts_missing{instance="healthy"}', values: 0x410}
      - {series: 'petrel_transcripts_backfilling{instance="healthy"}', values: 0x410}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: [{labels: '{instance="faulty"}', value: 1}]}
      - {expr: *firing, eval_time: 25h, exp_samples: []}
      - {expr: *firing, eval_time: 34h, exp_samples: [{labels: '{instance="faulty"}', value: 1}]}

  # Alerts name the reason of their own instance, and say when to replace no disk.
  - interval: 5m
    input_series:
      - {series: 'petrel_state{instance="faulty", state="halted"}', values: 1x3}
      - {series: 'petrel_unready{instance="faulty", reason="disk_full"}', values: 1x3}
      - {series: 'petrel_unready{instance="healthy", reason="catching_up"}', values: 1x3}
      - {series: 'petrel_transcripts_under_replicated{instance="faulty"}', values: 17x3}
      - {series: 'petrel_transcripts_under_replicated{instance="healthy"}', values: 0x3}
      - {series: 'petrel_transcripts_backfilling{instance="faulty"}', values: 20x3}
      - {series: 'petrel_transcripts_backfilling{instance="healthy"}', values: 0 0 1 0}
      - {series: 'petrel_peer_ready{instance="faulty", peer="a"}', values: 0x3}
      - {series: 'petrel_peer_ready{instance="healthy", peer="a"}', values: 1x3}
      - {series: 'petrel_delayed_seals_total{instance="faulty", peer="a"}', values: 0 0 1 1}
      - {series: 'petrel_delayed_seals_total{instance="healthy", peer="a"}', values: 1x3}
    alert_rule_test:
      - alertname: PetrelSealDelayed
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, peer: a, severity: warning}
            exp_annotations: {summary: Peer a delayed a round by naming a batch that it did not supply.}
      - alertname: PetrelPeerSuspected
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, peer: a, severity: warning}
            exp_annotations: {summary: "Peer a is silent, poorly connected or not ready."}
      - alertname: PetrelOperatorHalted
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: faulty, state: halted, severity: critical}
            exp_annotations: {summary: The operator cannot finish a round., reason: disk_full}
      - alertname: PetrelTranscriptsUnderReplicated
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical}
            exp_annotations: {summary: 17 transcripts have too few copies. Replace no disk.}
      - alertname: PetrelBackfillIncomplete
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations: {summary: 20 transcripts are still being fetched. Replace no other disk.}

  - interval: 5m
    input_series:
      - {series: 'petrel_archive_pending_uploads{instance="outage"}', values: 1+1x8}
      - {series: 'petrel_archive_pending_uploads{instance="moving"}', values: 9000-100x8}
      - {series: 'petrel_archive_pending_uploads{instance="healthy"}', values: 1 0 1 0 1 0 1 0 1}
      - {series: 'petrel_archive_pending_copies{instance="full"}', values: 2x8}
    alert_rule_test:
      - alertname: PetrelArchiveUploadsBehind
        eval_time: 40m
        exp_alerts:
          - exp_labels: {instance: outage, severity: warning}
            exp_annotations: {summary: "The bucket is down or too slow: 9 rounds are waiting."}
      - alertname: PetrelArchiveCopiesBehind
        eval_time: 40m
        exp_alerts:
          - exp_labels: {instance: full, severity: warning}
            exp_annotations: {summary: 2 rounds have only one copy on the workers.}

  - name: key epochs
    interval: 1m
    input_series:
      - {series: 'petrel_state{instance="replaced", state="halted"}', values: 1x10}
      - {series: 'petrel_unready{instance="replaced", reason="no_key_share"}', values: 1x10}
      - {series: 'petrel_state{instance="retired", state="halted"}', values: 1x10}
      - {series: 'petrel_unready{instance="retired", reason="retired"}', values: 1x10}
      - {series: 'petrel_roster_change_failed{instance="replaced"}', values: 1x10}
      - {series: 'petrel_key_share_missing{instance="replaced"}', values: 1x10}
      - {series: 'petrel_key_share_files_failed{instance="replaced"}', values: 1x10}
      - {series: 'petrel_key_rotation_blocked{instance="replaced", blocker="a"}', values: 1x10}
      - {series: 'petrel_key_rotation_blocked{instance="replaced", blocker="b"}', values: 0x10}
      - {series: 'petrel_key_epoch_seconds{instance="replaced"}', values: 3600x10}
      - {series: 'petrel_key_age_seconds{instance="replaced"}', values: 6660+60x10}
    alert_rule_test:
      - {alertname: PetrelOperatorHalted, eval_time: 10m, exp_alerts: []}
      - alertname: PetrelRosterChangeBlocked
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: replaced, severity: warning}
            exp_annotations: {summary: The proposed roster has failed to generate its key.}
      - {alertname: PetrelKeyOverdue, eval_time: 9m, exp_alerts: []}
      - alertname: PetrelKeyOverdue
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: replaced, severity: critical}
            exp_annotations: {summary: The encryption key has been in use for 2h 1m 0s.}
      - alertname: PetrelKeyRotationBlocked
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: replaced, blocker: a, severity: warning}
            exp_annotations: {summary: The last attempt to replace the encryption key has failed because of a.}
      - alertname: PetrelKeyShareMissing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: replaced, severity: warning}
            exp_annotations: {summary: "The operator has lost its key share, and counts as down until a new key applies."}
      - alertname: PetrelKeyShareFilesFailed
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: replaced, severity: warning}
            exp_annotations: {summary: The operator cannot copy or erase a key share.}

  - interval: 2m
    input_series:
      - {series: 'petrel_skipped_shuffles_total{peer="unreachable-worker"}', values: 0+0.2x30}
      - {series: 'petrel_skipped_shuffles_total{peer="restarted"}', values: 0x10 2x20}
      - {series: 'petrel_skipped_shuffles_total{peer="down"}', values: 0+0.2x30}
      - {series: 'petrel_peer_suspected{peer="down"}', values: 1x30}
    alert_rule_test:
      - alertname: PetrelShufflesSkipped
        eval_time: 1h
        exp_alerts:
          - exp_labels: {peer: unreachable-worker, severity: warning}
            exp_annotations: {summary: Rounds keep leaving out the shuffle of operator unreachable-worker.}
