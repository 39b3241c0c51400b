#!/usr/bin/python3
"""Measures Ethernet ports on a local cluster, in a network namespace of its own. Run it as root.

    bench/ethernet_ports.py migration    # how long a QEMU guest is unreachable, beside the same on a Linux bridge
    bench/ethernet_ports.py throughput   # TCP between two namespaces on veth pairs, beside TUN devices

The first needs tools/build_guest.sh. The variants take turns, and each run is printed.
"""

import argparse
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / name) for name in ("tests/e2e", "bench/datapath")]

from applications import measure_tcp_streams  # noqa: E402
from guests import SERVICE_PORTS, Guest  # noqa: E402
from support.attachment import wait_for_ping  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.ethernet import EthernetGuest, create_bound_port, run_ip  # noqa: E402
from support.namespace_vm import NamespaceVm  # noqa: E402
from support.network import PrivateNetwork  # noqa: E402
from support.qemu import QemuGuest, create_tap_device  # noqa: E402
from support.vm import Tenant  # noqa: E402

# Sends an echo request every 2 ms until stdin closes, whatever comes back. Prints the longest time without a reply.
PROBE = """import select, socket, sys, time
probe = socket.socket(socket.AF_INET, socket.SOCK_DGRAM, socket.IPPROTO_ICMP)
send_time, reply_time, longest_gap = time.monotonic(), None, 0
while sys.stdin not in (ready := select.select([probe, sys.stdin], [], [], max(0, send_time - time.monotonic()))[0]):
    now = time.monotonic()
    if ready:
        probe.recv(100)
        longest_gap, reply_time = max(longest_gap, now - (reply_time or now)), now
    if now >= send_time:
        probe.sendto(bytes([8]) + bytes(7), (sys.argv[1], 0))
        send_time += 0.002
print(max(longest_gap, time.monotonic() - reply_time))
"""


class Testbed:
    def __init__(self, stack: ExitStack, worker_count: int) -> None:
        self.stack = stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="epochwall-ethernet-")))
        self.cluster = Cluster(self.directory / "cluster")
        stack.callback(self.cluster.destroy)
        self.cluster.start("--hosts", 4, "--workers", worker_count)
        self.tenant = Tenant(self.cluster)
        self.group_id = self.tenant.create_open_security_group()

    def create_guest(self, host_index: int) -> EthernetGuest:
        guest = EthernetGuest(create_bound_port(self.tenant, host_index, [self.group_id]), self.directory)
        self.stack.callback(guest.close)
        guest.run("sysctl", "-q", "net.ipv4.ping_group_range=0 0")
        guest.run("ip", "address", "add", f"{guest.address}/16", "dev", guest.device)
        guest.run("ip", "link", "set", guest.device, "mtu", 1400)
        return guest

    def attach_guest(self, host_index: int) -> EthernetGuest:
        guest = self.create_guest(host_index)
        self.cluster.run_command("port", "attach", guest.id, "--device", guest.host_device)
        return guest

    def attach_tun_vm(self, host_index: int) -> NamespaceVm:
        vm = NamespaceVm(self.tenant, host_index, [self.group_id])
        self.stack.callback(vm.close)
        self.cluster.run_command("port", "attach", vm.id, "--netns", vm.name)
        return vm


class MigratingVm:
    """Boots on host 1, where it gets its address. With `is_bridged`, it then moves to a bridge."""

    def __init__(self, testbed: Testbed, is_bridged: bool) -> None:
        self._testbed, self._is_bridged = testbed, is_bridged
        self._port = create_bound_port(testbed.tenant, 1, [testbed.group_id],
                                       fixed_ips=[{"subnet_id": testbed.tenant.subnet_id}])
        self._address = self._port["fixed_ips"][0]["ip_address"]
        self._host_index, self._device_count = 1, 0
        self._guest = self._start_qemu(self._attach_device)
        self._guest.wait_until_booted()
        # The device's holder would otherwise keep itself and the namespace alive.
        testbed.stack.callback(lambda: run_ip("link", "delete", self._guest.device))
        self._client = testbed.create_guest(0) if is_bridged else testbed.attach_guest(0)
        if is_bridged:
            run_ip("link", "add", "bridge0", "up", "type", "bridge", "forward_delay", 0)
            self._add_to_bridge(self._client.host_device)
            self._migrate(self._start_qemu(self._add_to_bridge))
        wait_for_ping(self._client, self._address)

    def measure_migration(self) -> str:
        if not self._is_bridged:
            self._host_index = 3 - self._host_index
            self._testbed.cluster.admin.update_resource(
                "port", self._port["id"], **{"binding:profile": {"migrating_to": f"host-{self._host_index}"}})
        destination = self._start_qemu(self._add_to_bridge if self._is_bridged else self._attach_device)
        probe = self._client.start(sys.executable, "-c", PROBE, self._address)
        time.sleep(1)
        pause = self._migrate(destination, settle_time=1.5)
        gap = float(probe.communicate()[0])
        return f"QEMU paused {pause * 1000:.0f} ms, no reply for {gap * 1000:.0f} ms, {(gap - pause) * 1000:+.0f} ms"

    def _migrate(self, destination: QemuGuest, settle_time: float = 0) -> float:
        """Return the time between QEMU's events STOP and RESUME."""
        def get_event_time(guest: QemuGuest, name: str) -> float:
            guest.call_monitor("query-status")
            timestamp = [event for event in guest.events if event.get("event") == name][-1]["timestamp"]
            return timestamp["seconds"] + timestamp["microseconds"] / 1e6

        source, self._guest = self._guest, destination
        source.migrate_to(destination)
        time.sleep(settle_time)
        pause = get_event_time(destination, "RESUME") - get_event_time(source, "STOP")
        source.close()
        run_ip("link", "delete", source.device)
        return pause

    def _start_qemu(self, connect_device: Callable[[str], None]) -> QemuGuest:
        self._device_count += 1
        device = f"vm{self._port['binding:vif_details']['port_number']}-{self._device_count}"
        create_tap_device(device)
        connect_device(device)
        guest = QemuGuest(device, self._port["mac_address"], self._testbed.directory, self._device_count > 1)
        self._testbed.stack.callback(guest.close)
        return guest

    def _attach_device(self, device: str) -> None:
        self._testbed.cluster.run_command("port", "attach", self._port["id"], "--device", device, "--host",
                                          f"host-{self._host_index}")

    def _add_to_bridge(self, device: str) -> None:
        run_ip("link", "set", device, "master", "bridge0", "up")


def prepare_transfer(client: NamespaceVm, server: NamespaceVm, stream_count: int) -> Callable[[], str]:
    pair = Guest(client, client.device, client.address), Guest(server, server.device, server.address)
    return lambda: f"{measure_tcp_streams([pair], stream_count)['Gbit/s']:.2f} Gbit/s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurement", choices=["migration", "throughput"])
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--streams", type=int, choices=range(1, len(SERVICE_PORTS) + 1), metavar="COUNT", default=1)
    arguments = parser.parse_args()
    PrivateNetwork()
    with ExitStack() as stack:
        testbed = Testbed(stack, arguments.workers)
        variants: dict[str, Callable[[], str]]
        if arguments.measurement == "migration":
            variants = {name: MigratingVm(testbed, name == "bridge").measure_migration
                        for name in ("bridge", "epochwall")}
        else:
            variants = {"tun": prepare_transfer(testbed.attach_tun_vm(0), testbed.attach_tun_vm(1), arguments.streams),
                        "veth": prepare_transfer(testbed.attach_guest(0), testbed.attach_guest(1), arguments.streams)}
        for _ in range(arguments.repeats):
            for name, measure in variants.items():
                print(f"{name}: {measure()}", flush=True)


if __name__ == "__main__":
    main()
