# Prometheus alert rules for a wallet's back end and payout worker.
# The "Metrics and alerts" section of docs/payouts.md says what to do for each.
# One failed scrape would restart the delay of a rule, so those with "for" use last_over_time.
groups:
  - name: petrel-payout
    rules:
      # Several workers can share a store, and only the one that is furthest ahead counts.
      - alert: PetrelPayoutBehind
        expr: min by (job) (last_over_time(petrel_payout_rounds_behind[2m])) >= 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} rounds are past their cutoff and not settled."

      - alert: PetrelPayoutWorkerAbsent
        expr: absent_over_time(petrel_payout_rounds_behind[5m])
        labels: {severity: critical}
        annotations:
          summary: No payout worker has reported its progress for five minutes.

      - alert: PetrelPayoutSlow
        expr: min by (job) (petrel_payout_cutoff_to_settlement_seconds) > 240
        labels: {severity: warning}
        annotations:
          summary: The last round was settled {{ $value | humanizeDuration }} after its cutoff.

      - alert: PetrelPayoutOutboxStalled
        expr: max by (job) (petrel_payout_outbox_oldest_seconds) > 600
        labels: {severity: critical}
        annotations:
          summary: A payment has waited in the outbox for {{ $value | humanizeDuration }}.

      - alert: PetrelPayoutRefused
        expr: max by (job) (last_over_time(petrel_payout_outbox_refused_payments[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The wallet refuses {{ $value }} payments, which stay in the outbox.

      - alert: PetrelChargesSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(petrel_payout_charge_duration_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One charge in a hundred takes longer than half a second.
