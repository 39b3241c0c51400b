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
  - name: epochwall-traffic
    rules:
      - alert: EpochwallTableNearlyFull
        expr: epochwall_switch_connections / epochwall_switch_max_connections > 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The connection table of {{ $labels.node }} is over 90% full."
      - alert: EpochwallTableFull
        expr: sum by (node) (increase(epochwall_switch_drops_total{reason="table_full"}[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} refuses new connections, because its table is full."
      # Without the reasons that a tenant's rules, quota or VMs explain.
      - alert: EpochwallPacketsDropped
        expr: >-
          sum by (node, reason) (rate(epochwall_switch_drops_total{reason=~"admission_closed|lease_expired|restore_timeout|holder_timeout|queue_full|classification_limit|receive_overflow|send_failed|authentication_failed"}[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps dropping packets as {{ $labels.reason }}."
      # By peer, so that one failing host raises one alert.
      - alert: EpochwallTunnelLoss
        expr: >-
          sum by (peer) (rate(epochwall_switch_peer_lost_packets_total[2m]))
          / sum by (peer) (rate(epochwall_switch_peer_sent_packets_total[2m])) > 0.001
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Over 0.1% of the packets to {{ $labels.peer }} are lost in the underlay."
      - alert: EpochwallTunnelSilent
        expr: sum by (peer) (epochwall_switch_peer_silent) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.peer }} does not answer {{ $value }} of the switches that send it packets."
      - alert: EpochwallGatewayWithoutDevice
        expr: epochwall_gateway_has_device == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has no external device, so it carries no traffic."
      - alert: EpochwallReplicasMissing
        expr: epochwall_switch_missing_backups > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The connections of {{ $labels.node }} lack replicas."
      - alert: EpochwallLeasesLapsing
        expr: increase(epochwall_switch_lease_lapses_total[10m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "The lease of {{ $labels.node }} keeps lapsing."
      - alert: EpochwallFlowRecordsOmitted
        expr: rate(epochwall_switch_omitted_flow_records_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps omitting flow records: {{ $labels.reason }}."
      - alert: EpochwallSlowEnforcement
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(epochwall_controller_enforcement_seconds_bucket{outcome="enforced"}[5m]))) > 0.5
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: "The p99 time to enforce an edit is above 500 ms."
