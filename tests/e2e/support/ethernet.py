"""Guests on Ethernet ports that are network namespaces behind a veth pair, and that configure themselves."""

import json
import os
import re
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from .api import Json
from .cluster import Cluster
from .namespace_vm import Namespace, NamespaceVm
from .packets import is_ipv6
from .programs import BUILD_DIRECTORY
from .vm import Tenant
from .waiting import wait_until

SWITCH_MAC_ADDRESS = "0e:45:57:00:00:01"
HAS_TCX = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (6, 6)
# Debian's own script would also rewrite the machine's resolv.conf and host name.
DHCLIENT_SCRIPT = """#!/bin/sh
case $reason in
  BOUND | REBOOT)
    ip address replace "$new_ip_address/$new_subnet_mask" dev "$interface"
    ip link set "$interface" mtu "$new_interface_mtu"
    [ -z "$new_routers" ] || ip route replace default via "$new_routers" ;;
  BOUND6 | REBIND6) ip address replace "$new_ip6_address/128" dev "$interface" nodad ;;
esac
env | grep -E '^(new_|reason=)' > "$0.environment"
"""
DHCLIENT_CONFIGURATION = """option rfc3442-classless-static-routes code 121 = array of unsigned integer 8;
initial-interval 1;
"""


def run_ip(*arguments: object) -> str:
    return subprocess.run(["ip", *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def create_bound_port(tenant: Tenant, host_index: int, security_groups: Sequence[str], **fields: Any) -> Json:
    port = tenant.cluster.admin.create_resource("port", **{
        "project_id": tenant.api.project_id, "network_id": tenant.network_id,
        "security_groups": list(security_groups), "binding:host_id": f"host-{host_index}", **fields})
    tenant.cluster.admin.wait_until_enforced()
    return port


def get_tap_name(port: Json) -> str:
    return f"tap{port['id'][:11]}"


class EthernetGuest(NamespaceVm):
    """`device` is the guest's end of the pair. The other end, `host_device`, has the name that Nova would give it."""

    def __init__(self, port: Json, directory: Path) -> None:
        Namespace.__init__(self)
        self.port, self.id, self.mac_address = port, port["id"], port["mac_address"]
        self.device, self.host_device = "eth0", get_tap_name(port)
        addresses = [fixed_ip["ip_address"] for fixed_ip in port["fixed_ips"]]
        self.address = next((each for each in addresses if not is_ipv6(each)), "")
        self.address6 = next(filter(is_ipv6, addresses), "")
        self._directory = directory / self.name
        self._directory.mkdir()
        self.run("sysctl", "-q", "net.ipv6.conf.default.accept_dad=0",
                 "net.ipv6.conf.default.router_solicitation_delay=0")
        run_ip("link", "add", self.host_device, "type", "veth", "peer", "name", self.device, "address",
               self.mac_address, "netns", self.name)
        self.run("ip", "link", "set", "lo", "up")
        self.run("ip", "link", "set", self.device, "up")

    def close(self) -> None:
        subprocess.run(["ip", "link", "delete", self.host_device], capture_output=True)
        super().close()

    def run_dhclient(self, *options: str) -> dict[str, str]:
        """Run ISC's client until it has a lease, and return the variables that it gave its script."""
        script, configuration = self._directory / "script", self._directory / "dhclient.conf"
        script.write_text(DHCLIENT_SCRIPT)
        script.chmod(0o755)
        configuration.write_text(DHCLIENT_CONFIGURATION + (
            "request dhcp6.name-servers, dhcp6.domain-search;" if "-6" in options else
            "also request interface-mtu, rfc3442-classless-static-routes, ntp-servers, domain-search, bootfile-name;"))
        environment = script.with_suffix(".environment")
        environment.unlink(missing_ok=True)
        if "-6" in options:
            wait_until(lambda: self.run("ip", "-6", "address", "show", "scope", "link", "-tentative").stdout,
                       "the guest has a link-local address")
        lease_file = self._directory / f"leases{''.join(options)}"
        process = self.start("dhclient", "-d", "-q", *options, "--no-pid", "-sf", script, "-cf", configuration, "-lf",
                             lease_file, self.device)

        def read_lease() -> dict[str, str] | None:
            with suppress(FileNotFoundError):
                variables = dict(line.split("=", 1) for line in environment.read_text().splitlines())
                # dhclient stores a lease only after its script has run, and the next run needs it.
                address = variables.get("new_ip_address")
                if len(variables) > 1 and (not address or f"fixed-address {address};" in lease_file.read_text()):
                    return variables
            return None

        try:
            return wait_until(read_lease, f"dhclient {options} has a lease")
        finally:
            process.kill()
            process.wait()

    def configure_ipv4(self) -> None:
        self.run("busybox", "udhcpc", "-i", self.device, "-fnq", "-t", 30, "-T", 1, "-s", "/bin/true")
        self.run("ip", "address", "add", f"{self.address}/16", "dev", self.device)
        self.run("ip", "link", "set", self.device, "mtu", 1400)

    def configure_ipv6(self) -> None:
        """Skip DHCPv6, whose client first waits for up to a second."""
        self.run("ip", "address", "add", f"{self.address6}/64", "dev", self.device, "nodad")

    def get_neighbor(self, address: str) -> str | None:
        entries = json.loads(self.run("ip", "-json", "neighbor", "show", address).stdout)
        return entries[0].get("lladdr") if entries else None

    def send_frames(self, frame: bytes, count: int = 1) -> None:
        self.run(sys.executable, "-c", "from socket import *\nsender = socket(AF_PACKET, SOCK_RAW)\n"
                 f"for _ in range({count}): sender.sendto({frame!r}, ({self.device!r}, 0))")

    def count_received_segments(self) -> int:
        return int(self.run("nstat", "--ignore", "--noupdate", "--zeros", "TcpInSegs").stdout.split()[-2])

    def can_ping(self, address: str, timeout: float = 0.3) -> bool:
        return self.run("ping", "-c", 1, "-W", timeout, address, check=False).returncode == 0


def list_device_holders(marker: str) -> list[int]:
    """The processes of this network namespace that have `marker` in their command line."""
    process_ids, namespace = [], os.readlink("/proc/thread-self/ns/net")
    for directory in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            has_marker = marker.encode() in (directory / "cmdline").read_bytes()
            if has_marker and os.readlink(directory / "ns/net") == namespace:
                process_ids.append(int(directory.name))
    return process_ids


@contextmanager
def run_adopter(cluster: Cluster) -> Iterator[subprocess.Popen[bytes]]:
    adopter = subprocess.Popen([BUILD_DIRECTORY / "bin/epochwall", "port", "adopt", "--state-dir", cluster.directory])
    try:
        yield adopter
    finally:
        adopter.terminate()
        adopter.wait()


def count_drops(tenant: Tenant, host_index: int, reason: str) -> float:
    return tenant.cluster.fetch_metrics(f"switch-{host_index}")[f'epochwall_switch_drops_total{{reason="{reason}"}}']


def wait_for_status(tenant: Tenant, port_id: str, status: str) -> None:
    wait_until(lambda: tenant.api.get_resource("port", port_id)["status"] == status, f"port {port_id} is {status}")


AttachGuest = Callable[..., EthernetGuest]
