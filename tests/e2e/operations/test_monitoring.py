"""Metrics, logs, alert rules and systemd units, checked with Prometheus's and systemd's own tools."""

import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.programs import BUILD_DIRECTORY, REPOSITORY
from support.vm import Tenant
from support.waiting import wait_until

PROMETHEUS_FILES = REPOSITORY / "packaging" / "prometheus"
DAEMON_ROLES = ["controller", "relay", "switch", "host"]


def run_checker(*command: object, input_text: str | None = None) -> None:
    result = subprocess.run(list(map(str, command)), input=input_text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.fixture(scope="module", autouse=True)
def generate_activity(cluster: Cluster) -> None:
    """Some series appear only after their first event."""
    tenant = Tenant(cluster)
    group = tenant.create_security_group()
    tenant.create_rule(group, protocol="tcp")
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    Connection(client, server).open()
    Connection(client, server, "udp").assert_refused()


@pytest.mark.parametrize("role", DAEMON_ROLES)
def test_promtool_accepts_the_metrics(cluster: Cluster, role: str) -> None:
    for name in cluster.get_node_names(role):
        assert cluster.fetch_metrics(name)["epochwall_healthy"] == 1
        run_checker("promtool", "check", "metrics", input_text=cluster.fetch_monitoring_page(name, "/metrics"))


@pytest.mark.parametrize("role", DAEMON_ROLES)
def test_each_log_line_is_a_json_object(cluster: Cluster, role: str) -> None:
    records = [json.loads(line) for line in cluster.read_log(f"{role}-0").splitlines()]
    assert records and all(record["node"] == f"{role}-0" for record in records)


def test_promtool_accepts_the_configuration_and_the_alerts_fire(cluster: Cluster, tmp_path: Path) -> None:
    shutil.copytree(PROMETHEUS_FILES, tmp_path, dirs_exist_ok=True)
    shutil.copy(cluster.directory / "prometheus-targets.json", tmp_path)
    run_checker("promtool", "check", "config", tmp_path / "prometheus.yml")
    run_checker("promtool", "test", "rules", *Path(__file__).parent.glob("*alerts_test.yml"))


def test_alerts_use_only_exported_metrics_and_are_in_the_runbook(cluster: Cluster,
                                                                 start_cluster: Callable[..., Cluster]) -> None:
    rules = (PROMETHEUS_FILES / "alerts.yml").read_text()
    wait_until(lambda: "etcd_certificate_expiry" in cluster.fetch_monitoring_page("controller-0", "/metrics"),
               "controller-0 has seen a member's certificate")
    exported_names = {sample.partition("{")[0] for node in cluster.manifest["nodes"]
                      for sample in cluster.fetch_metrics(node["name"])}
    exported_names.update(start_cluster(1, "--gateways", 1).fetch_metrics("gateway-0"))
    assert set(re.findall(r"\b(?:epochwall|etcd)_\w+", rules)) - exported_names == set()
    [reasons] = re.findall(r'reason=~"([^"]+)"', rules)
    drop_counts = cluster.fetch_metrics("switch-0")
    assert all(f'epochwall_switch_drops_total{{reason="{reason}"}}' in drop_counts for reason in reasons.split("|"))
    runbook = (REPOSITORY / "docs" / "runbook.md").read_text()
    assert [alert for alert in re.findall(r"alert: (\w+)", rules) if alert not in runbook] == []


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_units(tmp_path: Path) -> None:
    for unit in (REPOSITORY / "packaging" / "systemd").glob("epochwall*"):
        (tmp_path / unit.name).write_text(unit.read_text().replace("=epochwall ", f"={BUILD_DIRECTORY}/bin/epochwall "))
    run_checker("systemd-analyze", "verify", "--recursive-errors=no", tmp_path / "epochwall@switch-0.service",
                tmp_path / "epochwall-external@gateway-0.service", tmp_path / "epochwall.target",
                *([tmp_path / "epochwall-bird@gateway-0.service"] if shutil.which("bird") else []))


def test_node_runs_in_the_foreground_as_the_unit_starts_it(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    cluster.run_command("node", "stop", "switch-0")
    with subprocess.Popen([BUILD_DIRECTORY / "bin" / "epochwall", "node", "run", "switch-0"],
                          env={**os.environ, "EPOCHWALL_STATE_DIR": str(cluster.directory)}) as process:
        try:
            cluster.wait_until_healthy("switch-0")
            assert cluster.get_process_id("switch-0") == process.pid
            cluster.run_command("node", "reload", "switch-0")
            assert cluster.fetch_metrics("switch-0")["epochwall_reloads_total"] == 1
        finally:
            process.send_signal(signal.SIGTERM)
    assert process.returncode == 0
