# Input for `promtool test rules`, run by test_monitoring.py. Each problem starts after a minute.
rule_files:
  - ../../../packaging/prometheus/alerts.yml
evaluation_interval: 10s
tests:
  - interval: 1m
    input_series:
      - {series: 'epochwall_healthy{node="a"}', values: 1 0x9}
      - {series: 'epochwall_relay_lease_remaining_seconds{node="a"}', values: 1 0x9}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="epochwall", node="a"}', values: 79 81x9}
      - {series: 'etcd_server_quota_backend_bytes{job="epochwall", node="a"}', values: 100x10}
      - {series: 'epochwall_controller_out_of_space', values: 0 1x9}
      - {series: 'epochwall_controller_edit_seconds_bucket{le="0.256"}', values: 0+90x10}
      - {series: 'epochwall_controller_edit_seconds_bucket{le="+Inf"}', values: 0+100x10}
      - {series: 'epochwall_certificate_expiry_timestamp_seconds{node="a"}', values: 2592060x10}
      - {series: 'epochwall_controller_etcd_certificate_expiry_timestamp_seconds{member="a"}', values: 2592060x10}
      - {series: 'epochwall_reload_failures_total{node="a"}', values: 0 1x9}
      - {series: 'epochwall_gateway_has_device{node="a"}', values: 1 0x9}
    alert_rule_test:
      - {eval_time: 30s, alertname: EpochwallNodeUnhealthy}
      - eval_time: 9m
        alertname: EpochwallNodeUnhealthy
        exp_alerts:
          - exp_labels: {node: a, severity: warning}
            exp_annotations: {summary: "a reports a problem at /healthz."}
      - {eval_time: 30s, alertname: EpochwallRelayWithoutLease}
      - eval_time: 9m
        alertname: EpochwallRelayWithoutLease
        exp_alerts:
          - exp_labels: {node: a, severity: critical}
            exp_annotations: {summary: "a cannot grant leases."}
      - {eval_time: 30s, alertname: EpochwallEtcdNearQuota}
      - eval_time: 9m
        alertname: EpochwallEtcdNearQuota
        exp_alerts:
          - exp_labels: {job: epochwall, node: a, severity: warning}
            exp_annotations: {summary: "The database of a is above 80% of its quota."}
      - {eval_time: 30s, alertname: EpochwallEtcdOutOfSpace}
      - eval_time: 9m
        alertname: EpochwallEtcdOutOfSpace
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "etcd is out of space, so edits are refused."}
      - {eval_time: 30s, alertname: EpochwallSlowEdits}
      - eval_time: 9m
        alertname: EpochwallSlowEdits
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The p99 time to acknowledge an edit is above 250 ms."}
      - {eval_time: 30s, alertname: EpochwallCertificateExpiring}
      - eval_time: 9m
        alertname: EpochwallCertificateExpiring
        exp_alerts:
          - exp_labels: {node: a, severity: warning}
            exp_annotations: {summary: "The certificate of a expires within 30 days."}
      - {eval_time: 30s, alertname: EpochwallEtcdCertificateExpiring}
      - eval_time: 9m
        alertname: EpochwallEtcdCertificateExpiring
        exp_alerts:
          - exp_labels: {member: a, severity: warning}
            exp_annotations: {summary: "The certificate of a expires within 30 days."}
      - {eval_time: 30s, alertname: EpochwallReloadFailed}
      - eval_time: 9m
        alertname: EpochwallReloadFailed
        exp_alerts:
          - exp_labels: {node: a, severity: warning}
            exp_annotations: {summary: "a found an invalid key or certificate file."}
      - {eval_time: 30s, alertname: EpochwallGatewayWithoutDevice}
      - eval_time: 9m
        alertname: EpochwallGatewayWithoutDevice
        exp_alerts:
          - exp_labels: {node: a, severity: warning}
            exp_annotations: {summary: "a has no external device, so it carries no traffic."}
