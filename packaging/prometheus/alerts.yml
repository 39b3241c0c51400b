# docs/runbook.md says what to do about each alert.
groups:
  - name: epochwall
    rules:
      - alert: EpochwallNodeDown
        expr: up{job="epochwall"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.machine }} does not answer."
      - alert: EpochwallNodeUnhealthy
        expr: epochwall_healthy == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reports a problem at /healthz."
      - alert: EpochwallSwitchesUnhealthy
        expr: (sum(epochwall_healthy{role="switch"}) or vector(0)) / count(up{job="epochwall", role="switch"}) < 0.95
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "More than 5% of the switches are unhealthy."
      - alert: EpochwallEtcdQuorumLost
        expr: (sum(etcd_server_has_leader{job="epochwall"}) or vector(0)) / count(up{job="epochwall", role="etcd"}) <= 0.5
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No majority of etcd members has a leader, so edits are refused."
      - alert: EpochwallEtcdMemberWithoutLeader
        expr: etcd_server_has_leader{job="epochwall"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has no etcd leader, so it does not count toward the quorum."
      - alert: EpochwallRelayQuorumLost
        expr: avg(up{job="epochwall", role="relay"}) <= 0.5 or avg(epochwall_controller_relay_up) <= 0.5
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No majority of relays is up, so edits wait."
      - alert: EpochwallNoActiveController
        expr: (sum(epochwall_controller_active unless epochwall_controller_ready == 0) or vector(0)) == 0
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "No controller is active, so edits are refused."
      - alert: EpochwallRelayWithoutLease
        expr: epochwall_relay_lease_remaining_seconds <= 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} cannot grant leases."
      - alert: EpochwallEtcdNearQuota
        expr: etcd_mvcc_db_total_size_in_bytes{job="epochwall"} / etcd_server_quota_backend_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The database of {{ $labels.node }} is above 80% of its quota."
      - alert: EpochwallEtcdOutOfSpace
        expr: epochwall_controller_out_of_space == 1
        labels: {severity: critical}
        annotations:
          summary: "etcd is out of space, so edits are refused."
      - alert: EpochwallSlowEdits
        expr: histogram_quantile(0.99, sum by (le) (rate(epochwall_controller_edit_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 time to acknowledge an edit is above 250 ms."
      - alert: EpochwallCertificateExpiring
        expr: epochwall_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days."
      - alert: EpochwallEtcdCertificateExpiring
        expr: max by (member) (epochwall_controller_etcd_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.member }} expires within 30 days."
      - alert: EpochwallReloadFailed
        expr: increase(epochwall_reload_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} found an invalid key or certificate file."
