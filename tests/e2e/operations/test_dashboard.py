"""The Grafana dashboard's queries, against a real Prometheus, and the histogram of enforcement time."""

import json
import math
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.programs import REPOSITORY
from support.qos import create_bandwidth_policy
from support.vm import Tenant
from support.waiting import wait_until


@pytest.fixture
def prometheus_url(cluster: Cluster, tmp_path: Path) -> Iterator[str]:
    shutil.copytree(REPOSITORY / "packaging" / "prometheus", tmp_path, dirs_exist_ok=True)
    shutil.copy(cluster.directory / "prometheus-targets.json", tmp_path)
    config_file = tmp_path / "prometheus.yml"
    config_file.write_text(config_file.read_text().replace("scrape_interval: 10s", "scrape_interval: 1s"))
    # The cluster's address block is this test's own.
    address = cluster.admin.urls[0].removeprefix("https://").partition(":")[0] + ":9090"
    with subprocess.Popen(["prometheus", "--config.file", config_file, "--storage.tsdb.path", tmp_path / "data",
                           "--web.listen-address", address, "--log.level", "warn"]) as process:
        try:
            yield f"http://{address}"
        finally:
            process.kill()


def has_values(prometheus_url: str, expression: str) -> bool:
    expression = expression.replace("$__rate_interval", "1m").replace("$node", ".*")
    result = subprocess.run(["promtool", "query", "instant", "--format", "json", prometheus_url, expression],
                            capture_output=True, text=True)
    assert result.returncode == 0 or "connection refused" in result.stderr or "503" in result.stderr, result.stderr
    return any(math.isfinite(float(series["value"][1])) for series in json.loads(result.stdout or "[]"))


def test_every_panel_shows_data(cluster: Cluster, prometheus_url: str) -> None:
    dashboard = json.loads((REPOSITORY / "packaging" / "grafana" / "dashboard.json").read_text())
    expressions = [target["expr"] for panel in dashboard["panels"] for target in panel.get("targets", [])]
    assert len(expressions) > 10
    tenant = Tenant(cluster)
    group_id = tenant.create_security_group()
    tenant.create_rule(group_id, protocol="tcp")
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    limited_vm = tenant.create_vm(2, [group_id], qos_policy_id=create_bandwidth_policy(cluster.admin, max_kbps=1))
    ports = iter(range(1000, 2000))

    def is_complete() -> bool:
        """A rate needs activity between two scrapes."""
        tenant.create_rule(group_id, protocol="udp", port_range_min=(port := next(ports)), port_range_max=port)
        Connection(client, server).open()
        Connection(client, server, "udp").assert_refused()
        limited_vm.send_burst([Connection(limited_vm, server, "udp").build_packet(True)] * 10)
        expressions[:] = [expression for expression in expressions if not has_values(prometheus_url, expression)]
        print(expressions)
        return not expressions

    wait_until(is_complete, "every query has a finite value", timeout=90, interval=0.5)


def test_an_edit_that_waits_for_a_paused_host_counts_as_fenced(cluster: Cluster) -> None:
    tenant = Tenant(cluster)
    group_id = tenant.create_security_group()
    tenant.create_vm(0, [group_id])
    ports = iter(range(1000, 2000))

    def sum_samples(suffix: str, outcome: str) -> float:
        sample = f'epochwall_controller_enforcement_seconds_{suffix}{{outcome="{outcome}"}}'
        return sum(cluster.fetch_metrics(name)[sample] for name in cluster.get_node_names("controller"))

    def edit_until_sampled(outcome: str) -> None:
        count = sum_samples("count", outcome)

        def is_sampled() -> bool:
            port = next(ports)
            tenant.api.create_resource("security_group_rule", security_group_id=group_id, direction="ingress",
                                       protocol="udp", port_range_min=port, port_range_max=port)
            return sum_samples("count", outcome) > count

        wait_until(is_sampled, f"an edit counts as {outcome}", interval=0.5)

    edit_until_sampled("enforced")
    with cluster.keep_paused("switch-0"):
        edit_until_sampled("fenced")
    assert sum_samples("sum", "fenced") >= 2 * sum_samples("count", "fenced"), "a host is fenced only after 2 s"
