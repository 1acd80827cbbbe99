# Prometheus alert rules for "petrel monitor" and "petrel mirror".
# The "Alerts" section of docs/auditing-reference.md says what to do for each.
# One failed scrape would restart the delay of a rule, so those with "for" use last_over_time.
groups:
  - name: petrel-monitor
    rules:
      - alert: PetrelMonitorFork
        expr: petrel_monitor_fork == 1
        labels: {severity: critical}
        annotations:
          summary: A quorum has signed two conflicting headers. Stop paying out.

      - alert: PetrelMonitorInvalidTranscript
        expr: time() - max_over_time(petrel_monitor_last_invalid_timestamp_seconds[1d]) < 86400
        labels: {severity: critical}
        annotations:
          summary: An operator served an invalid transcript {{ $value | humanizeDuration }} ago.

      - alert: PetrelMonitorNewIssuer
        expr: time() - max_over_time(petrel_monitor_last_new_issuer_timestamp_seconds[1d]) < 86400
        labels: {severity: critical}
        annotations:
          summary: The network or its successor admits a new issuer.

      - alert: PetrelMonitorAmendment
        expr: time() - max_over_time(petrel_monitor_last_amendment_timestamp_seconds[1d]) < 86400
        labels: {severity: warning}
        annotations:
          summary: The network has adopted an amendment.

      - alert: PetrelMonitorRoundOverdue
        expr: petrel_monitor_unpublished_round_age_seconds and petrel_monitor_overdue == 1
        labels: {severity: critical}
        annotations:
          summary: A round is unpublished {{ $value | humanizeDuration }} after its cutoff.

      - alert: PetrelMonitorRoundUnverified
        expr: last_over_time(petrel_monitor_unverified_round_age_seconds[3m]) > 600
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: A published round is not verified {{ $value | humanizeDuration }} after its cutoff.

      - alert: PetrelMonitorOperatorsUnreachable
        expr: last_over_time(petrel_monitor_reachable_operators[3m]) < last_over_time(petrel_monitor_quorum[3m]) and last_over_time(petrel_monitor_fork[3m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The monitor reaches only {{ $value }} operators.

      - alert: PetrelMonitorLocalFailure
        expr: last_over_time(petrel_monitor_local_failure[3m]) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A failure of the monitor's machine, such as a full disk, keeps it from checking.

      - alert: PetrelMonitorUpgradeRequired
        expr: petrel_monitor_upgrade_required == 1
        labels: {severity: critical}
        annotations:
          summary: The network has adopted rules that only a later release can verify.

      - alert: PetrelMonitorRestarting
        expr: changes(process_start_time_seconds{job="petrel-monitor"}[15m]) >= 4
        labels: {severity: critical}
        annotations:
          summary: The monitor at {{ $labels.instance }} has restarted {{ $value }} times in 15 minutes.

      - alert: PetrelMonitorDown
        # An average also covers a process that exits soon after each start.
        expr: avg_over_time(up{job="petrel-monitor"}[3m]) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The monitor at {{ $labels.instance }} does not answer.

  - name: petrel-mirror
    rules:
      - alert: PetrelMirrorStale
        expr: last_over_time(petrel_mirror_missing_round_age_seconds[3m]) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The mirror lacks a round that closed {{ $value | humanizeDuration }} ago.

      - alert: PetrelMirrorRejectedTranscript
        expr: time() - max_over_time(petrel_mirror_last_rejection_timestamp_seconds[1d]) < 86400
        labels: {severity: warning}
        annotations:
          summary: The mirror has rejected an invalid transcript within the last day.

      - alert: PetrelMirrorDiskRunningOut
        expr: last_over_time(petrel_mirror_disk_free_bytes[3m]) < 5e9 or predict_linear(petrel_mirror_disk_free_bytes[1d], 14 * 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The mirror's disk has under 5 GB free, or is full within 14 days.

      - alert: PetrelMirrorIncomplete
        expr: max_over_time(petrel_mirror_incomplete_rounds[3m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} rounds between mirrored ones are missing or incomplete."

      - alert: PetrelMirrorRestarting
        expr: changes(process_start_time_seconds{job="petrel-mirror"}[15m]) >= 4
        labels: {severity: critical}
        annotations:
          summary: The mirror process at {{ $labels.instance }} has restarted {{ $value }} times in 15 minutes.

      - alert: PetrelMirrorDown
        expr: avg_over_time(up{job="petrel-mirror"}[3m]) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The mirror process at {{ $labels.instance }} does not answer.
