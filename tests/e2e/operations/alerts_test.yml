# Input for `promtool test rules`, run by test_monitoring.py.
rule_files:
  - ../../../packaging/prometheus/alerts.yml
evaluation_interval: 10s
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="epochwall", role="relay", node="relay-0", machine="a"}', values: 1 0 0 0 0}
      - {series: 'up{job="epochwall", role="relay", node="relay-1", machine="b"}', values: 1 1 1 0 0}
      - {series: 'up{job="epochwall", role="relay", node="relay-2", machine="c"}', values: 1 1 1 1 1}
      - {series: 'epochwall_controller_active{node="controller-0"}', values: 1 1 1 stale}
    alert_rule_test:
      - eval_time: 2m
        alertname: EpochwallNodeDown
        exp_alerts:
          - exp_labels: {job: epochwall, role: relay, node: relay-0, machine: a, severity: warning}
            exp_annotations: {summary: relay-0 on a does not answer.}
      - {eval_time: 2m, alertname: EpochwallRelayQuorumLost}
      - {eval_time: 2m, alertname: EpochwallNoActiveController}
      - eval_time: 4m
        alertname: EpochwallRelayQuorumLost
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No majority of relays is up, so edits wait."}
      - eval_time: 4m
        alertname: EpochwallNoActiveController
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No controller is active, so edits are refused."}
  # A partition among running nodes, and a dead switch.
  - interval: 1m
    input_series:
      - {series: 'up{job="epochwall", role="relay", node="relay-0"}', values: 1 1 1}
      - {series: 'epochwall_controller_relay_up{relay="relay-0"}', values: 1 0 0}
      - {series: 'up{job="epochwall", role="etcd", node="etcd-0"}', values: 1 1 1}
      - {series: 'etcd_server_has_leader{job="epochwall", node="etcd-0"}', values: 1 0 0}
      - {series: 'up{job="epochwall", role="switch", node="switch-0"}', values: 1 0 0}
      - {series: 'epochwall_healthy{role="switch", node="switch-0"}', values: 1 stale}
    alert_rule_test:
      - {eval_time: 30s, alertname: EpochwallRelayQuorumLost}
      - eval_time: 2m
        alertname: EpochwallRelayQuorumLost
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No majority of relays is up, so edits wait."}
      - {eval_time: 30s, alertname: EpochwallEtcdQuorumLost}
      - eval_time: 2m
        alertname: EpochwallEtcdQuorumLost
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No majority of etcd members has a leader, so edits are refused."}
      - {eval_time: 30s, alertname: EpochwallSwitchesUnhealthy}
      - eval_time: 2m
        alertname: EpochwallSwitchesUnhealthy
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "More than 5% of the switches are unhealthy."}
  # One etcd member of three is cut off from its peers.
  - interval: 1m
    input_series:
      - {series: 'etcd_server_has_leader{job="epochwall", node="etcd-0"}', values: 1 1 1}
      - {series: 'etcd_server_has_leader{job="epochwall", node="etcd-1"}', values: 1 1 1}
      - {series: 'etcd_server_has_leader{job="epochwall", node="etcd-2"}', values: 1 0 0}
    alert_rule_test:
      - {eval_time: 30s, alertname: EpochwallEtcdMemberWithoutLeader}
      - eval_time: 2m
        alertname: EpochwallEtcdMemberWithoutLeader
        exp_alerts:
          - exp_labels: {job: epochwall, node: etcd-2, severity: warning}
            exp_annotations: {summary: "etcd-2 has no etcd leader, so it does not count toward the quorum."}
  # The active controller is cut off, and no other takes over.
  - interval: 1m
    input_series:
      - {series: 'epochwall_controller_active{node="controller-0"}', values: 1 1 1}
      - {series: 'epochwall_controller_ready{node="controller-0"}', values: 1 0 0}
    alert_rule_test:
      - {eval_time: 50s, alertname: EpochwallNoActiveController}
      - eval_time: 2m
        alertname: EpochwallNoActiveController
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No controller is active, so edits are refused."}
