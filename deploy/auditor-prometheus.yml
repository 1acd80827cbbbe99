# Scrapes a monitor and a mirror, evaluates auditor-alerts.yml and sends the alerts to Alertmanager.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - auditor-alerts.yml

alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]

# The rules select these job names. Remove the job of a service that you do not run.
scrape_configs:
  - job_name: petrel-monitor
    static_configs:
      - targets: ["127.0.0.1:17300"]
  - job_name: petrel-mirror
    static_configs:
      - targets: ["127.0.0.1:17301"]
