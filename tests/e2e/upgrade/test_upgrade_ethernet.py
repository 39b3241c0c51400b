"""Ethernet ports on a network that the previous release created."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.ethernet import SWITCH_MAC_ADDRESS, AttachGuest
from support.programs import BUILD_DIRECTORY
from support.upgrade import wait_until_upgraded
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("module_network")


def test_an_older_port_gets_an_ethernet_device_after_the_upgrade_and_one_update(
        start_cluster: Callable[..., Cluster], previous_build_directory: Path, attach_guest: AttachGuest) -> None:
    cluster = start_cluster(4, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    link_vm, guest = tenant.create_vm(1, [group_id]), attach_guest(tenant, 0, [group_id], attaches=False)
    unbound_port = tenant.api.create_resource("port", network_id=tenant.network_id)

    def attach_device() -> str:
        return cluster.run_command("port", "attach", guest.id, "--device", guest.host_device, check=False).stderr

    cluster.run_command("backup", cluster.directory / "backup")
    cluster.build_directory = BUILD_DIRECTORY
    for arguments in (["--role", "relay"], ["--role", "controller"], ["switch-0"]):
        cluster.run_command("node", "restart", *arguments)
    options = [{"opt_name": "domain-name", "opt_value": "example"}]
    assert tenant.api.request("PUT", f"/v2.0/ports/{guest.id}", {"port": {"extra_dhcp_opts": options}}).status == 409
    # The switches of the previous release would refuse a subnet in their policy.
    tenant.api.update_resource("subnet", tenant.subnet_id, dns_nameservers=["192.0.2.53"])
    assert tenant.api.update_resource("port", guest.id, name="guest")["binding:vif_type"] == "other"
    assert not tenant.api.wait_until_enforced()["fenced_hosts"]

    cluster.run_command("node", "restart", "--role", "switch")
    wait_until_upgraded(cluster)
    cluster.wait_until_switches_recovered()
    assert "update it once" in attach_device()
    binding = cluster.admin.call("POST", f"/v2.0/ports/{unbound_port['id']}/bindings", {"binding": {"host": "host-0"}})
    assert binding["binding"]["vif_type"] == "tap"
    assert tenant.api.update_resource("port", guest.id, admin_state_up=True)["binding:vif_type"] == "tap"
    tenant.api.wait_until_enforced()
    assert attach_device() == ""
    assert guest.run_dhclient()["new_domain_name_servers"] == "192.0.2.53"
    guest.can_ping(link_vm.address)
    packet = link_vm.receive()
    assert packet and packet.source == guest.address
    assert guest.get_neighbor(link_vm.address) == SWITCH_MAC_ADDRESS

    cluster.run_command("restore", cluster.directory / "backup")
    wait_until(lambda: "new_domain_name_servers" not in guest.run_dhclient(), "the restored subnet is announced")
