"""Holders in the hosts API, and their delisting by the controller."""

from collections.abc import Callable

import pytest

from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant
from support.waiting import wait_until


@pytest.mark.parametrize("command", ["delist", "remove"])
def test_operator_ends_the_wait_for_a_dead_holder(start_cluster: Callable[..., Cluster], command: str) -> None:
    cluster = start_cluster(2)
    cli = Cli(cluster)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(0, [group_id]) for _ in range(2))
    wait_until(lambda: [(host["holders"], host["listing_count"]) for host in cli.run_json("host", "list")["hosts"]]
               == [(["host-1"], 1), (["host-0"], 1)], "each host is the other's holder")
    assert cli.run("host", "list").splitlines()[1].split()[-1] == "host-1"

    cluster.kill_nodes("switch-1")
    cluster.restart_nodes("switch-0", wipe=True)
    wait_until(lambda: "being restored" in cluster.run_command("node", "list", check=False).stdout,
               "switch-0 waits for its holder")
    Connection(client, server).assert_refused()
    cli.run("host", command, "host-1")
    cluster.wait_until_healthy("switch-0")
    Connection(client, server).open()
    assert cli.run_json("host", "list")["hosts"][0]["holders"] == []
