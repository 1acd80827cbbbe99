# Scrapes one operator's admin listener, evaluates alerts.yml and sends the alerts to Alertmanager.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]

scrape_configs:
  - job_name: petrel # PetrelOperatorDown selects this name.
    static_configs:
      - targets: ["127.0.0.1:17200"] # admin_listen in config.toml
