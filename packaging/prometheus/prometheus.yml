# Copy this file, alerts.yml and the operator directory's prometheus-targets.json into one directory.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: epochwall
    # Each target has the labels node, role and machine. Prometheus rereads the file when it changes.
    file_sd_configs:
      - files: [prometheus-targets.json]
