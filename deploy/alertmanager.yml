# Delivers the alerts of alerts.yml. Replace the webhook with your own receiver.
route:
  receiver: operator
  group_by: [alertname]
  group_wait: 15s
  group_interval: 1m
  repeat_interval: 12h
  routes:
    - matchers: [severity = critical]
      repeat_interval: 1h

receivers:
  - name: operator
    webhook_configs:
      - url: http://127.0.0.1:5001/
        send_resolved: true
