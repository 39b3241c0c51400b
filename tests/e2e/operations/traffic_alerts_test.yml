# Input for `promtool test rules`, run by test_monitoring.py. Each test has a series that must not fire.
rule_files:
  - ../../../packaging/prometheus/alerts.yml
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - {series: 'epochwall_switch_connections{node="switch-0"}', values: 950+0x30}
      - {series: 'epochwall_switch_max_connections{node="switch-0"}', values: 1000+0x30}
      - {series: 'epochwall_switch_connections{node="switch-1"}', values: 950+0x30}
      - {series: 'epochwall_switch_max_connections{node="switch-1"}', values: 2000+0x30}
      - {series: 'epochwall_switch_drops_total{node="switch-0", reason="table_full"}', values: 0+0x12 5+0x17}
      - {series: 'epochwall_switch_drops_total{node="switch-1", reason="quota_exceeded"}', values: 0+5x30}
    alert_rule_test:
      - eval_time: 2m
        alertname: EpochwallTableNearlyFull
        exp_alerts:
          - exp_labels: {node: switch-0, severity: warning}
            exp_annotations: {summary: "The connection table of switch-0 is over 90% full."}
      - {eval_time: 2m, alertname: EpochwallTableFull}
      - eval_time: 150s
        alertname: EpochwallTableFull
        exp_alerts:
          - exp_labels: {node: switch-0, severity: critical}
            exp_annotations: {summary: "switch-0 refuses new connections, because its table is full."}
      - {eval_time: 4m, alertname: EpochwallTableFull}
  # Steady drops, one burst, and denied connections.
  - interval: 10s
    input_series:
      - {series: 'epochwall_switch_drops_total{node="switch-0", reason="holder_timeout"}', values: 0+1x30}
      - {series: 'epochwall_switch_drops_total{node="switch-1", reason="receive_overflow"}', values: 0+0x11 9000+0x18}
      - {series: 'epochwall_switch_drops_total{node="switch-2", reason="policy_denied"}', values: 0+9000x30}
    alert_rule_test:
      - eval_time: 250s
        alertname: EpochwallPacketsDropped
        exp_alerts:
          - exp_labels: {node: switch-0, reason: holder_timeout, severity: warning}
            exp_annotations: {summary: "switch-0 keeps dropping packets as holder_timeout."}
  - interval: 10s
    input_series:
      - {series: 'epochwall_switch_peer_sent_packets_total{node="switch-0", peer="host-2"}', values: 0+10000x30}
      - {series: 'epochwall_switch_peer_lost_packets_total{node="switch-0", peer="host-2"}', values: 0+100x30}
      - {series: 'epochwall_switch_peer_sent_packets_total{node="switch-1", peer="host-2"}', values: 0+10000x30}
      - {series: 'epochwall_switch_peer_lost_packets_total{node="switch-1", peer="host-2"}', values: 0+100x30}
      - {series: 'epochwall_switch_peer_sent_packets_total{node="switch-0", peer="host-1"}', values: 0+10000x30}
      - {series: 'epochwall_switch_peer_lost_packets_total{node="switch-0", peer="host-1"}', values: 0+1x30}
      - {series: 'epochwall_switch_peer_silent{node="switch-0", peer="host-3"}', values: 1+0x30}
      - {series: 'epochwall_switch_peer_silent{node="switch-1", peer="host-3"}', values: 1+0x30}
      - {series: 'epochwall_switch_peer_silent{node="switch-0", peer="host-1"}', values: 0+0x22 1+0x7}
    alert_rule_test:
      - eval_time: 4m
        alertname: EpochwallTunnelLoss
        exp_alerts:
          - exp_labels: {peer: host-2, severity: warning}
            exp_annotations: {summary: "Over 0.1% of the packets to host-2 are lost in the underlay."}
      - eval_time: 4m
        alertname: EpochwallTunnelSilent
        exp_alerts:
          - exp_labels: {peer: host-3, severity: critical}
            exp_annotations: {summary: "host-3 does not answer 2 of the switches that send it packets."}
  - interval: 1m
    input_series:
      - {series: 'epochwall_switch_missing_backups{node="switch-0"}', values: 1 1 1 1 1}
      - {series: 'epochwall_switch_missing_backups{node="switch-1"}', values: 0 0 0 3 3}
      - {series: 'epochwall_switch_lease_lapses_total{node="switch-0"}', values: 0 1 2 3 4}
      - {series: 'epochwall_switch_lease_lapses_total{node="switch-1"}', values: 0 0 1 1 1}
    alert_rule_test:
      - eval_time: 4m
        alertname: EpochwallReplicasMissing
        exp_alerts:
          - exp_labels: {node: switch-0, severity: warning}
            exp_annotations: {summary: "The connections of switch-0 lack replicas."}
      - eval_time: 4m
        alertname: EpochwallLeasesLapsing
        exp_alerts:
          - exp_labels: {node: switch-0, severity: warning}
            exp_annotations: {summary: "The lease of switch-0 keeps lapsing."}
  # A full disk, and one burst.
  - interval: 1m
    input_series:
      - {series: 'epochwall_switch_omitted_flow_records_total{node="switch-0", reason="write_error"}', values: 0+9x8}
      - {series: 'epochwall_switch_omitted_flow_records_total{node="switch-1", reason="rate_limit"}', values: 0x5 900x3}
    alert_rule_test:
      - eval_time: 7m
        alertname: EpochwallFlowRecordsOmitted
        exp_alerts:
          - exp_labels: {node: switch-0, reason: write_error, severity: warning}
            exp_annotations: {summary: "switch-0 keeps omitting flow records: write_error."}
  # A dead host from the start, and slow live hosts after 10 minutes.
  - interval: 1m
    input_series:
      - {series: 'epochwall_controller_enforcement_seconds_bucket{outcome="fenced", le="0.512"}', values: 0+0x20}
      - {series: 'epochwall_controller_enforcement_seconds_bucket{outcome="fenced", le="+Inf"}', values: 0+10x20}
      - {series: 'epochwall_controller_enforcement_seconds_bucket{outcome="enforced", le="0.032"}', values: 0+50x10 540+40x9}
      - {series: 'epochwall_controller_enforcement_seconds_bucket{outcome="enforced", le="0.512"}', values: 0+50x10 540+40x9}
      - {series: 'epochwall_controller_enforcement_seconds_bucket{outcome="enforced", le="+Inf"}', values: 0+50x20}
      - {series: 'epochwall_controller_enforcement_seconds_bucket{outcome="fenced", le="0.032"}', values: 0+0x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: EpochwallSlowEnforcement}
      - eval_time: 19m
        alertname: EpochwallSlowEnforcement
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The p99 time to enforce an edit is above 500 ms."}
