"""Sets a port's IPv4 addresses in a network with a SLAAC subnet. With --control the requests also name that subnet."""

from harness.openstack import IS_CONTROL, run_repro, start_cluster
from support.connection import Connection
from support.vm import Tenant


def check(stack):
    tenant = Tenant(start_cluster(stack, "--hosts", 2))
    api = tenant.api
    api.delete_resource("subnet", tenant.subnet6_id)
    tenant.subnet6_id = api.create_resource(
        "subnet",
        network_id=tenant.network_id,
        cidr="fd00::/64",
        ip_version=6,
        ipv6_address_mode="slaac",
        ipv6_ra_mode="slaac",
    )["id"]
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(index, [group_id]) for index in range(2))
    connection = Connection(client, server, ipv6=True).open()
    slaac_requests = [{"subnet_id": tenant.subnet6_id}] if IS_CONTROL else []

    def has_slaac_address(port):
        return any(fixed_ip["subnet_id"] == tenant.subnet6_id for fixed_ip in port["fixed_ips"])

    failures = []
    if not has_slaac_address(
        api.create_resource(
            "port", network_id=tenant.network_id, fixed_ips=[{"ip_address": "10.0.0.50"}, *slaac_requests]
        )
    ):
        failures.append("a new port with a chosen IPv4 address has none")
    port = api.update_resource(
        "port", server.id, fixed_ips=[{"ip_address": server.address}, {"ip_address": "10.0.0.51"}, *slaac_requests]
    )
    api.wait_until_enforced()
    if not has_slaac_address(port):
        failures.append(f"a port that got a second IPv4 address has lost {server.address6}")
    if not connection.try_send(True, timeout=2):
        failures.append("its IPv6 connection is cut")
    if failures:
        return "expected each port to have its SLAAC address, as in Neutron; " + "; ".join(failures)


run_repro(check)
