"""Debian's keepalived moves a virtual IP between VMs, with no API call."""

import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.attachment import wait_for_ping
from support.cli import Cli
from support.namespace_vm import AttachVm, NamespaceVm
from support.packets import is_ipv6
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(not shutil.which("keepalived"), reason="keepalived is not installed")

StartKeepalived = Callable[[NamespaceVm, str, int, int, NamespaceVm | None], subprocess.Popen[str]]


@pytest.fixture
def start_keepalived(attach_vm: AttachVm, tmp_path: Path) -> Iterator[StartKeepalived]:
    """Depends on `attach_vm`, so that each keepalived stops its child process before the namespaces go."""
    processes = []

    def start(vm: NamespaceVm, address: str, version: int, priority: int,
              peer: NamespaceVm | None) -> subprocess.Popen[str]:
        def get_address(each: NamespaceVm) -> str:
            return each.address6 if is_ipv6(address) else each.address

        unicast = f"unicast_src_ip {get_address(vm)}\nunicast_peer {{\n{get_address(peer)}\n}}\n" if peer else ""
        path = tmp_path / vm.name
        path.write_text(f"vrrp_instance test {{\ninterface {vm.device}\nversion {version}\nvirtual_router_id 5\n"
                        f"priority {priority}\nadvert_int {1 if version == 2 else 0.5}\n{unicast}"
                        f"virtual_ipaddress {{\n{address}\n}}\n}}\n")
        processes.append(vm.start("keepalived", "--dont-fork", "--log-console", "--no-syslog", "--vrrp", "--use-file",
                                  path, "--pid", f"{path}.pid", "--vrrp_pid", f"{path}.vrrp.pid"))
        return processes[-1]

    yield start
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


def attach_client_and_owners(tenant: Tenant, attach_vm: AttachVm, address: str) -> list[NamespaceVm]:
    group_id = tenant.create_open_security_group()
    vms = [attach_vm(index, [group_id]) for index in range(3)]
    tenant.api.create_resource("port", network_id=tenant.network_id, fixed_ips=[{"ip_address": address}])
    for vm in vms[1:]:
        tenant.api.update_resource("port", vm.id, allowed_address_pairs=[{"ip_address": address}])
    tenant.api.wait_until_enforced()
    return vms


def has_address(vm: NamespaceVm, address: str) -> bool:
    return bool(vm.run("ip", "address", "show", "to", address).stdout)


@pytest.mark.parametrize("version, address", [(2, "10.0.200.1"), (3, "10.0.200.1"), (3, "fd00::200")])
def test_a_failover_and_a_failback_move_the_virtual_ip(tenant: Tenant, cli: Cli, attach_vm: AttachVm,
                                                       start_keepalived: StartKeepalived, version: int,
                                                       address: str) -> None:
    client, primary, standby = attach_client_and_owners(tenant, attach_vm, address)

    def assert_becomes_master(master: NamespaceVm, backup: NamespaceVm) -> None:
        wait_until(lambda: has_address(master, address) and not has_address(backup, address),
                   f"only {master.id} has {address}")
        wait_for_ping(client, address)
        assert cli.run_json("trace", client.id, address, "--dst-port", 80)["destination"]["port_id"] == master.id

    primary_process = start_keepalived(primary, address, version, 150, standby)
    start_keepalived(standby, address, version, 100, primary)
    assert_becomes_master(primary, standby)
    primary_process.terminate()
    assert_becomes_master(standby, primary)
    primary_process.wait()
    start_keepalived(primary, address, version, 150, standby)
    assert_becomes_master(primary, standby)
    entry = cli.run_json("history")["history"][0]
    assert (entry["actor"], entry["request"]) == ("vm", f"PUT /v2.0/ports/{primary.id}/claim_addresses")


def test_a_dropped_multicast_advertisement_claims_the_address(tenant: Tenant, attach_vm: AttachVm,
                                                              start_keepalived: StartKeepalived) -> None:
    client, _, standby = attach_client_and_owners(tenant, attach_vm, "10.0.200.1")
    start_keepalived(standby, "10.0.200.1", 3, 100, None)
    wait_for_ping(client, "10.0.200.1")


def test_traffic_returns_to_a_master_that_never_noticed_the_takeover(tenant: Tenant, attach_vm: AttachVm,
                                                                     start_keepalived: StartKeepalived) -> None:
    def is_active(vm: NamespaceVm) -> bool:
        return bool(tenant.api.call("GET", f"/v2.0/ports/{vm.id}/shared_addresses")["shared_addresses"][0]["active"])

    address = "10.0.200.1"
    client, master, backup = attach_client_and_owners(tenant, attach_vm, address)
    start_keepalived(master, address, 3, 150, backup)
    wait_for_ping(client, address)
    for vm in (master, backup):
        vm.run("nft", "add table ip loss; add chain ip loss input { type filter hook input priority 0; }; "
               "add rule ip loss input ip protocol 112 drop")
    start_keepalived(backup, address, 3, 100, master)
    wait_until(lambda: is_active(backup), "the backup has claimed the address")
    backup.run("nft", "delete table ip loss")
    wait_until(lambda: not has_address(backup, address), "the backup has stepped down")
    wait_for_ping(client, address)
    assert is_active(master) and has_address(master, address)
