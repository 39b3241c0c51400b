"""The policy that both systems are given, and what a system under test must offer."""

import ipaddress
from dataclasses import dataclass
from typing import Protocol

PORTS_PER_HOST = 40
WIDE_PORTS_PER_HOST = 4
PORTS_PER_SMALL_TENANT = 18
RULE_PORTS = range(1000, 1020, 2)


@dataclass(frozen=True)
class TenantLayout:
    """One network and one security group, whose rules each allow a TCP port from the tenant's one address group."""

    port_hosts: list[int]
    addresses: list[str]


class Testbed(Protocol):
    """The edit methods are thread-safe."""

    def add_address(self, tenant_index: int, address: str) -> None:
        """Return once the edit is acknowledged."""

    def add_address_and_wait(self, tenant_index: int, address: str) -> None:
        """Return once every host has enforced the edit."""

    def list_process_ids(self) -> list[int]:
        """Return the control plane's processes and the hosts' agents and switches."""


def get_member_address(index: int) -> str:
    """Return an address that is adjacent to no other, so that none can be merged."""
    return str(ipaddress.ip_address("100.64.0.0") + 2 * index)


def get_port_address(index: int) -> str:
    return str(ipaddress.ip_address("10.0.0.10") + index)


def build_layout(host_count: int, wide_address_count: int) -> list[TenantLayout]:
    """Tenant 0 is on every host and has the large address group. Small tenants fill the remaining ports."""
    wide = TenantLayout(list(range(host_count)) * WIDE_PORTS_PER_HOST,
                        [get_member_address(index) for index in range(wide_address_count)])
    hosts = list(range(host_count)) * (PORTS_PER_HOST - WIDE_PORTS_PER_HOST)
    small_addresses = [get_member_address(index) for index in range(20)]
    return [wide] + [TenantLayout(hosts[start:start + PORTS_PER_SMALL_TENANT], small_addresses)
                     for start in range(0, len(hosts), PORTS_PER_SMALL_TENANT)]
