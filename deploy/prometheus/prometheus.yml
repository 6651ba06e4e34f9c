# Keep the jobs of the processes that you run. The rules and the dashboard select them by name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # List every replica, or RingvetNoLeader fires while another one leads.
  - job_name: ringvet-replica
    static_configs:
      - targets: ["127.0.0.1:9420"]

  - job_name: ringvet-bank
    static_configs:
      - targets: ["127.0.0.1:9421"]

  # With --tls-file and --token-file, add scheme, tls_config and authorization.
  - job_name: ringvet-scorer
    static_configs:
      - targets: ["127.0.0.1:8470"]
