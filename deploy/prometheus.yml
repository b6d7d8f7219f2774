# A Prometheus config for one network. docs/operating/monitor.md describes the metrics.
#   promtool check config deploy/prometheus.yml
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # Every node's monitor port. The network file gives each node's `monitor_port`. Other machines reach it only if the
  # deployment has `expose = ["monitor"]`. Each series names its own `group` and `node`.
  - job_name: superbuilder
    static_configs:
      - targets: ["192.0.2.11:7002", "192.0.2.11:7006", "192.0.2.12:7002"]

  # Each indexer's `--listen`.
  - job_name: superbuilder-indexer
    static_configs:
      - targets: ["127.0.0.1:8645"]
