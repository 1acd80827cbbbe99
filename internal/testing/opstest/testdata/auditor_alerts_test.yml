# The rules whose delay is too long for TestAuditorAlertsFireInPrometheus.
rule_files:
  - ../../../../deploy/auditor-alerts.yml

tests:
  # Every series is healthy for an hour, and then fails.
  - interval: 1m
    input_series:
      - {series: 'up{job="petrel-monitor"}', values: 1x60 0x60}
      - {series: 'up{job="petrel-mirror"}', values: 1x60 0x60}
      - {series: petrel_monitor_unverified_round_age_seconds, values: 20x60 700x60}
      - {series: petrel_monitor_reachable_operators, values: 5x60 4x60}
      - {series: petrel_monitor_quorum, values: 5x121}
      - {series: petrel_monitor_fork, values: 0x121}
      - {series: petrel_monitor_local_failure, values: 0x60 1x60}
      - {series: petrel_monitor_upgrade_required, values: 0x60 1x60}
      - {series: petrel_mirror_missing_round_age_seconds, values: 20x60 700x60}
      - {series: petrel_mirror_disk_free_bytes, values: 900000000000x60 4000000000x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 60m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 100m
        exp_samples:
          - {labels: '{alertname="PetrelMonitorDown"}', value: 1}
          - {labels: '{alertname="PetrelMonitorRoundUnverified"}', value: 1}
          - {labels: '{alertname="PetrelMonitorOperatorsUnreachable"}', value: 1}
          - {labels: '{alertname="PetrelMonitorLocalFailure"}', value: 1}
          - {labels: '{alertname="PetrelMonitorUpgradeRequired"}', value: 1}
          - {labels: '{alertname="PetrelMirrorDown"}', value: 1}
          - {labels: '{alertname="PetrelMirrorStale"}', value: 1}
          - {labels: '{alertname="PetrelMirrorDiskRunningOut"}', value: 1}

  # Both processes restart every three minutes, and miss one scrape each time.
  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="petrel-monitor"}', values: &starts 0 0 stale 180 180 stale 360 360 stale 540 540 stale 720 720 stale 900 900 stale 1080 1080 stale}
      - {series: 'process_start_time_seconds{job="petrel-mirror"}', values: *starts}
      - {series: petrel_monitor_unverified_round_age_seconds, values: &interrupted 700 700 stale 700 700 stale 700 700 stale 700 700 stale 700 700 stale 700 700 stale 700 700 stale}
      - {series: petrel_mirror_missing_round_age_seconds, values: *interrupted}
      - {series: petrel_mirror_incomplete_rounds, values: *interrupted}
      - {series: petrel_mirror_last_rejection_timestamp_seconds, values: *interrupted}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PetrelMonitorRestarting"}', value: 1}
          - {labels: '{alertname="PetrelMonitorRoundUnverified"}', value: 1}
          - {labels: '{alertname="PetrelMirrorRestarting"}', value: 1}
          - {labels: '{alertname="PetrelMirrorStale"}', value: 1}
          - {labels: '{alertname="PetrelMirrorIncomplete"}', value: 1}
          - {labels: '{alertname="PetrelMirrorRejectedTranscript"}', value: 1}
