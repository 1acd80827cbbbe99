# Unit tests of deploy/payout-alerts.yml, for "promtool test rules".
rule_files:
  - ../../../../deploy/payout-alerts.yml
tests:
  - name: a healthy wallet whose standby worker lags
    interval: 1m
    input_series:
      - {series: 'petrel_payout_rounds_behind{job="wallet", instance="a"}', values: 0 1 0x20}
      - {series: 'petrel_payout_rounds_behind{job="wallet", instance="b"}', values: 3x22}
      - {series: 'petrel_payout_cutoff_to_settlement_seconds{job="wallet"}', values: 12x22}
      - {series: 'petrel_payout_outbox_oldest_seconds{job="wallet"}', values: 0 20 0x20}
      - {series: 'petrel_payout_outbox_refused_payments{job="wallet"}', values: 0x10 4 0x10}
      - {series: 'petrel_payout_charge_duration_seconds_bucket{job="wallet", le="0.05"}', values: 0+1000x22}
      - {series: 'petrel_payout_charge_duration_seconds_bucket{job="wallet", le="+Inf"}', values: 0+1001x22}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}

  - name: each fault, and then the end of the worker
    interval: 1m
    input_series:
      - {series: 'petrel_payout_rounds_behind{job="wallet"}', values: 2x12}
      - {series: 'petrel_payout_cutoff_to_settlement_seconds{job="wallet"}', values: 300x12}
      - {series: 'petrel_payout_outbox_oldest_seconds{job="wallet"}', values: 0+60x12}
      - {series: 'petrel_payout_outbox_refused_payments{job="wallet"}', values: 1x12}
      - {series: 'petrel_payout_charge_duration_seconds_bucket{job="wallet", le="0.5"}', values: 0+900x12}
      - {series: 'petrel_payout_charge_duration_seconds_bucket{job="wallet", le="1"}', values: 0+1000x12}
      - {series: 'petrel_payout_charge_duration_seconds_bucket{job="wallet", le="+Inf"}', values: 0+1000x12}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="PetrelPayoutBehind"}', value: 1}
          - {labels: '{alertname="PetrelPayoutSlow"}', value: 1}
          - {labels: '{alertname="PetrelPayoutOutboxStalled"}', value: 1}
          - {labels: '{alertname="PetrelPayoutRefused"}', value: 1}
          - {labels: '{alertname="PetrelChargesSlow"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="PetrelPayoutWorkerAbsent"}', value: 1}
