"""After any sequence of port, host and device operations, a device is filtered, and at its own port or none."""

import ctypes
import glob
import os
import platform
import random
import re
import select
import signal
import socket
import struct
import subprocess
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest

from support.api import Json
from support.attachment import wait_for_ping
from support.cluster import Cluster
from support.ethernet import (HAS_TCX, AttachGuest, EthernetGuest, create_bound_port, get_tap_name,
                              list_device_holders, run_adopter, run_ip, wait_for_status)
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork, enter_namespace
from support.vm import Tenant
from support.waiting import DEFAULT_TIMEOUT, wait_until

pytestmark = pytest.mark.usefixtures("module_network")

HOST_ADDRESS, HOST_PORT = "192.0.2.1", 5140
HOST_COUNT = 2
NOBODY_USER_ID = 65534
SYS_BPF = 321 if platform.machine() == "x86_64" else 280
BPF_LINK_GET_FD_BY_ID, BPF_LINK_DETACH = 30, 34


def make_colliding_id(port_id: str) -> str:
    return port_id[:11] + str(uuid.uuid4())[11:]


def run_tc(command: str) -> str:
    return subprocess.run(["tc", *command.split()], capture_output=True, text=True).stdout


def limit_bandwidth(device: str) -> None:
    """As libvirt's virNetDevBandwidthSet, without its policer."""
    for command in ("qdisc del dev {} root", "qdisc del dev {} ingress",
                    "qdisc add dev {} root handle 1: htb default 1",
                    "class add dev {} parent 1: classid 1:1 htb rate 1kbit burst 1", "qdisc add dev {} ingress"):
        run_tc(command.format(device))


@contextmanager
def pause_and_kill_holder(guest: EthernetGuest) -> Iterator[None]:
    """Prolongs the time before the holder of the guest's device reacts to a change."""
    def signal_holder(signal_number: int) -> None:
        for process_id in list_device_holders(f"attach\0{guest.id}"):
            with suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    signal_holder(signal.SIGSTOP)
    try:
        yield
    finally:
        signal_holder(signal.SIGKILL)


def detach_tcx_program(guest: EthernetGuest) -> None:
    """Leaves the holder's filters as they are before Linux 6.6."""
    def call_bpf(command: int, argument: int) -> int:
        result = int(ctypes.CDLL(None, use_errno=True).syscall(SYS_BPF, command, struct.pack("I", argument), 4))
        assert result >= 0, os.strerror(ctypes.get_errno())
        return result

    for process_id in list_device_holders(f"attach\0{guest.id}"):
        for path in glob.glob(f"/proc/{process_id}/fdinfo/*"):
            with suppress(FileNotFoundError, ProcessLookupError):
                if match := re.search(r"link_type:\ttcx\nlink_id:\t(\d+)", Path(path).read_text()):
                    descriptor = call_bpf(BPF_LINK_GET_FD_BY_ID, int(match[1]))
                    call_bpf(BPF_LINK_DETACH, descriptor)
                    os.close(descriptor)


def wait_for_tap_filter() -> None:
    command = ["nft", "list", "table", "inet", "epochwall_adopt"]
    wait_until(lambda: b"drop" in subprocess.run(command, capture_output=True).stdout, "the rules exist")


class HostSocket:
    """A UDP socket of the machine, which accepts any source address."""

    def __init__(self) -> None:
        run_ip("address", "replace", f"{HOST_ADDRESS}/32", "dev", "lo")
        for name in ("all", "default"):
            Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
        self.listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.listener.bind(("", HOST_PORT))

    def is_reachable_from(self, guest: EthernetGuest, timeout: float = 0.05) -> bool:
        with enter_namespace(guest.name), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, guest.device.encode())
            sender.sendto(b"x", ("255.255.255.255", HOST_PORT))
        return bool(select.select([self.listener], [], [], timeout)[0] and self.listener.recv(1))


@pytest.fixture
def host_socket(module_network: PrivateNetwork) -> Iterator[HostSocket]:
    subprocess.run(["nft", "flush", "ruleset"], check=True)  # Of the module's namespace.
    host = HostSocket()
    with host.listener:
        yield host


def boot_guest(port: Json, directory: Path, stack: ExitStack) -> EthernetGuest:
    guest = EthernetGuest(port, directory)
    stack.callback(guest.close)
    guest.run("ip", "address", "add", f"{guest.address}/16", "dev", guest.device)
    run_ip("link", "set", guest.host_device, "up")  # As libvirt does.
    return guest


@pytest.fixture
def boot(tmp_path: Path) -> Iterator[Callable[[Json], EthernetGuest]]:
    with ExitStack() as stack:
        yield lambda port: boot_guest(port, tmp_path, stack)


class RandomOperations:
    """Each device name has a port in each of two projects, and at most one device."""

    def __init__(self, cluster: Cluster, seed: int, boot: Callable[[Json], EthernetGuest]) -> None:
        self.cluster, self.random, self.boot = cluster, random.Random(seed), boot
        first, second = Tenant(cluster), Tenant(cluster)
        self.tenants: dict[str, Tenant] = {}
        for port_id in [str(uuid.uuid4()) for _ in range(3)]:
            self.tenants |= {port_id: first, make_colliding_id(port_id): second}
        self.ports: dict[str, Json] = {}
        self.bound_ids: set[str] = set()
        self.guests: dict[str, EthernetGuest] = {}  # By device name.

    def choose_host(self) -> str:
        return f"host-{self.random.randrange(len(self.cluster.get_node_names('switch')))}"

    def bind_port(self, port_id: str) -> None:
        if port_id not in self.ports:
            tenant = self.tenants[port_id]
            self.ports[port_id] = tenant.api.create_resource("port", id=port_id, network_id=tenant.network_id)
        path = f"/v2.0/ports/{port_id}"
        response = self.cluster.admin.request("PUT", path, {"port": {"binding:host_id": self.choose_host()}})
        assert response.status in (200, 409), response.body
        if response.status == 200:
            self.bound_ids.add(port_id)

    def boot_vm(self, port_id: str) -> None:
        self.bind_port(port_id)
        if port_id in self.bound_ids and get_tap_name(self.ports[port_id]) not in self.guests:
            guest = self.boot(self.ports[port_id])
            self.guests[guest.host_device] = guest

    def add_inactive_binding(self, port_id: str) -> None:
        if port_id in self.bound_ids:
            self.cluster.admin.request("POST", f"/v2.0/ports/{port_id}/bindings",
                                       {"binding": {"host": self.choose_host()}})

    def unbind_port(self, port_id: str) -> None:
        if port_id in self.bound_ids:
            self.cluster.admin.update_resource("port", port_id, **{"binding:host_id": ""})
            self.bound_ids.remove(port_id)

    def delete_port(self, port_id: str) -> None:
        if self.ports.pop(port_id, None):
            self.cluster.admin.delete_resource("port", port_id)
            self.bound_ids.discard(port_id)

    def delete_device(self, port_id: str) -> None:
        if guest := self.guests.pop(get_tap_name({"id": port_id}), None):
            run_ip("link", "delete", guest.host_device)

    def limit_bandwidth(self, port_id: str) -> None:
        limit_bandwidth(get_tap_name({"id": port_id}))

    def run_operation(self) -> None:
        operation = self.random.choice([self.boot_vm] * 4 + [self.delete_port] * 2 + [
            self.bind_port, self.add_inactive_binding, self.unbind_port, self.delete_device, self.limit_bandwidth])
        port_id = self.random.choice(list(self.tenants))
        print(operation.__name__, port_id)
        operation(port_id)

    def are_devices_at_own_ports(self) -> bool:
        active_ids = {port_id for port_id in self.ports
                      if self.cluster.admin.get_resource("port", port_id)["status"] == "ACTIVE"}
        return active_ids == self.bound_ids & {guest.id for guest in self.guests.values()}


@pytest.mark.parametrize("seed", [1, 2])
def test_random_operations(start_cluster: Callable[..., Cluster], host_socket: HostSocket,
                           boot: Callable[[Json], EthernetGuest], seed: int) -> None:
    cluster = start_cluster(HOST_COUNT)
    operations = RandomOperations(cluster, seed, boot)

    def run_operations() -> None:
        for _ in range(6):
            operations.run_operation()
            assert not any(host_socket.is_reachable_from(guest, timeout=0.01) for guest in operations.guests.values())

    with run_adopter(cluster) as adopter:
        wait_for_tap_filter()
        for fault in ("none", "pause", "kill", "add host", "kill holders", "pause adopter", "kill", "none"):
            switch = f"switch-{operations.random.randrange(HOST_COUNT)}"
            print("fault:", fault, switch)
            with ExitStack() as stack:
                if fault == "pause":
                    stack.enter_context(cluster.keep_paused(switch))
                elif fault == "kill":
                    cluster.kill_nodes(switch)
                    stack.callback(cluster.start_nodes, switch)
                elif fault == "add host":
                    cluster.run_command("node", "add", "switch")
                elif fault == "kill holders":
                    for holder in set(list_device_holders(f"adopt\0--state-dir\0{cluster.directory}")) - {adopter.pid}:
                        with suppress(ProcessLookupError):
                            os.kill(holder, signal.SIGKILL)
                elif fault == "pause adopter":
                    adopter.send_signal(signal.SIGSTOP)
                    stack.callback(adopter.send_signal, signal.SIGCONT)
                run_operations()
            wait_until(operations.are_devices_at_own_ports, "exactly the bound ports with their own device are ACTIVE")


def test_only_the_devices_of_guests_are_filtered(tenant: Tenant, host_socket: HostSocket,
                                                 boot: Callable[[Json], EthernetGuest]) -> None:
    def boot_unbound(name: str = "") -> EthernetGuest:
        port = create_bound_port(tenant, 0, [], **{"binding:host_id": ""})
        return boot(port | {"id": name or port["id"]})

    early_guest = boot_unbound()
    assert host_socket.is_reachable_from(early_guest, timeout=10)
    with run_adopter(tenant.cluster):
        wait_for_tap_filter()
        vpn_peer, routed_guest = boot_unbound("vpn"), boot_unbound()
        run_ip("route", "add", "198.51.100.1", "dev", routed_guest.host_device)
        for other in (vpn_peer, routed_guest):
            wait_until(lambda: host_socket.is_reachable_from(other), f"{other.host_device} is exempt")
        assert not host_socket.is_reachable_from(early_guest)
        for target in ("ruleset", "table inet epochwall_adopt"):
            subprocess.run(["nft", "flush", *target.split()], check=True)
            wait_for_tap_filter()
    late_guest = boot_unbound()
    assert not host_socket.is_reachable_from(late_guest)
    arping = late_guest.run("busybox", "arping", "-c", 1, "-w", 1, "-I", "eth0", HOST_ADDRESS, check=False)
    assert "Received 0 response" in arping.stdout


def test_a_bandwidth_limit_neither_removes_the_filter_nor_queues_frames(tenant: Tenant, host_socket: HostSocket,
                                                                        attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    guest, peer = attach_guest(tenant, 0, [group_id]), attach_guest(tenant, 1, [group_id])
    limit_bandwidth(guest.host_device)
    assert not host_socket.is_reachable_from(guest)
    wait_until(lambda: "htb" not in run_tc(f"qdisc show dev {guest.host_device}"), "the qdisc is removed")
    wait_for_ping(peer, guest.address)


def test_each_filter_replaces_the_other(tenant: Tenant, host_socket: HostSocket, attach_guest: AttachGuest) -> None:
    guest = attach_guest(tenant, 0, [])
    for _ in range(2):
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        assert not host_socket.is_reachable_from(guest)
        limit_bandwidth(guest.host_device)
        wait_until(lambda: "bpf" in run_tc(f"filter show dev {guest.host_device} ingress"), "the filter is restored")
        assert b"drop" in subprocess.check_output(["nft", "list", "ruleset"])


@pytest.mark.skipif(not HAS_TCX, reason="needs Linux 6.6")
def test_a_guest_is_filtered_while_neither_nft_nor_tc_does(tenant: Tenant, host_socket: HostSocket,
                                                           attach_guest: AttachGuest) -> None:
    guest = attach_guest(tenant, 0, [])
    with pause_and_kill_holder(guest):
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        limit_bandwidth(guest.host_device)
        assert not host_socket.is_reachable_from(guest, timeout=0.5)
    wait_until(lambda: host_socket.is_reachable_from(guest), "nothing filters the device without its holder")


@known_issue
def test_a_guest_is_filtered_without_nft_tc_and_tcx(tenant: Tenant, host_socket: HostSocket,
                                                    attach_guest: AttachGuest) -> None:
    guest = attach_guest(tenant, 0, [])
    with pause_and_kill_holder(guest):
        detach_tcx_program(guest)
        assert not host_socket.is_reachable_from(guest)
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        limit_bandwidth(guest.host_device)
        check_promise(not host_socket.is_reachable_from(guest, timeout=10), "the guest has reached its machine")


@known_issue
def test_no_frame_leaves_a_new_bandwidth_limit_after_its_rule_is_deleted(tenant: Tenant,
                                                                         attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    guest, peer = attach_guest(tenant, 0, [group_id]), attach_guest(tenant, 1, [group_id])
    wait_for_ping(peer, guest.address)
    with ExitStack() as stack:
        with enter_namespace(guest.name):
            receiver = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        with enter_namespace(peer.name):
            sender = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        receiver.bind(("", HOST_PORT))
        stack.enter_context(pause_and_kill_holder(guest))
        limit_bandwidth(guest.host_device)
        for _ in range(100):  # They take 34 s at that limit.
            sender.sendto(b"x", (guest.address, HOST_PORT))
        assert select.select([receiver], [], [], DEFAULT_TIMEOUT)[0]
        tenant.api.update_resource("port", guest.id, security_groups=[])
        tenant.api.wait_until_enforced()
        while select.select([receiver], [], [], 0)[0]:
            receiver.recv(1)
        check_promise(not select.select([receiver], [], [], 10)[0], "a frame has arrived after the edit's enforcement")


def test_another_users_socket_does_not_keep_a_device_from_its_port(tenant: Tenant,
                                                                   boot: Callable[[Json], EthernetGuest]) -> None:
    guest = boot(create_bound_port(tenant, 0, []))
    lock_name = f"epochwall/ethernet/{socket.if_nametoindex(guest.host_device)}"
    other_command = ("port", "attach", create_bound_port(tenant, 0, [])["id"], "--device", guest.host_device)
    with socket.socket(socket.AF_UNIX) as listener:
        os.fchown(listener.fileno(), NOBODY_USER_ID, -1)
        listener.bind("\0" + lock_name)
        listener.listen()
        with run_adopter(tenant.cluster):
            wait_for_status(tenant, guest.id, "ACTIVE")
        assert "has served another port" in tenant.cluster.run_command(*other_command, check=False).stderr
    wait_until(lambda: "already attached" in tenant.cluster.run_command(*other_command, check=False).stderr
               if f"@{lock_name}\n" in Path("/proc/thread-self/net/unix").read_text() else False,
               "the holder has its lock")


@known_issue
def test_a_lagging_switch_gives_no_device_to_another_port_of_its_name(start_cluster: Callable[..., Cluster],
                                                                      boot: Callable[[Json], EthernetGuest]) -> None:
    cluster = start_cluster(HOST_COUNT)
    tenant = Tenant(cluster)
    other_port, later_port = create_bound_port(tenant, 0, []), create_bound_port(tenant, 0, [])
    with cluster.keep_paused("switch-1"), run_adopter(cluster):
        guest = boot(create_bound_port(tenant, 1, [], id=make_colliding_id(other_port["id"])))
        wait_for_status(tenant, boot(later_port).id, "ACTIVE")  # So a later scan has run.
        alias = run_ip("link", "show", guest.host_device).partition("alias")[2]
        check_promise(not alias or "ambiguous" in alias, "the device serves the other port")


def test_a_migrating_vm_link_port_has_no_device_name(tenant: Tenant, boot: Callable[[Json], EthernetGuest]) -> None:
    port = create_bound_port(tenant, 0, [])
    fields: dict[str, Any] = {"binding:profile": {"udp_address": "127.0.0.1:9", "migrating_to": "host-0"}}
    create_bound_port(Tenant(tenant.cluster), 1, [], id=make_colliding_id(port["id"]),
                      allowed_address_pairs=[{"ip_address": "10.0.200.1"}], **fields)
    with run_adopter(tenant.cluster):
        wait_for_status(tenant, boot(port).id, "ACTIVE")


def test_a_device_whose_name_two_ports_had_joins_neither(tenant: Tenant, boot: Callable[[Json], EthernetGuest]) -> None:
    other_port = create_bound_port(tenant, 0, [])
    guest = boot(create_bound_port(tenant, 0, [], id=make_colliding_id(other_port["id"])))
    with run_adopter(tenant.cluster):
        wait_until(lambda: "ambiguous" in run_ip("link", "show", guest.host_device), "the device is marked")
        tenant.api.delete_resource("port", guest.id)
        wait_for_status(tenant, boot(create_bound_port(tenant, 0, [])).id, "ACTIVE")  # So a later scan has run.
        assert tenant.api.get_resource("port", other_port["id"])["status"] == "DOWN"


@pytest.mark.parametrize("names_binding", [False, True])
def test_attach_with_a_host_needs_the_whole_id(tenant: Tenant, attach_guest: AttachGuest, names_binding: bool) -> None:
    cluster, guest = tenant.cluster, attach_guest(tenant, 0, [], attaches=False)

    def attach_device(port_id: str, host_id: str) -> int:
        return cluster.run_command("port", "attach", port_id, "--device", guest.host_device, "--host", host_id,
                                   check=False).returncode

    assert attach_device(make_colliding_id(guest.id), "host-0") == 1
    assert attach_device(guest.id, "host-1") == 1
    assert "alias" not in run_ip("link", "show", guest.host_device)
    if names_binding:
        cluster.admin.call("POST", f"/v2.0/ports/{guest.id}/bindings", {"binding": {"host": "host-1"}})
    else:
        profile: dict[str, Any] = {"binding:profile": {"migrating_to": "host-1"}}
        cluster.admin.update_resource("port", guest.id, **profile)
    assert attach_device(guest.id, "host-1") == 0
    cluster.admin.update_resource("port", guest.id, **{"binding:host_id": "host-1"})
    wait_for_status(tenant, guest.id, "ACTIVE")


def test_a_replaced_device_serves_its_port_only_after_the_newer_one(tenant: Tenant, attach_guest: AttachGuest,
                                                                    boot: Callable[[Json], EthernetGuest]) -> None:
    group_id = tenant.create_open_security_group()
    peer = attach_guest(tenant, 1, [group_id])
    with run_adopter(tenant.cluster):
        old_guest = boot(create_bound_port(tenant, 0, [group_id]))
        wait_for_ping(old_guest, peer.address)
        new_guest = boot(old_guest.port | {"id": "rescue"})
        tenant.cluster.run_command("port", "attach", old_guest.id, "--device", new_guest.host_device)
        for _ in range(2):  # Each takes a scan.
            wait_for_status(tenant, boot(create_bound_port(tenant, 0, [])).id, "ACTIVE")
        wait_for_ping(new_guest, peer.address)
        assert not old_guest.can_ping(peer.address)
        run_ip("link", "delete", new_guest.host_device)
        wait_for_ping(old_guest, peer.address)


def test_attach_takes_a_device_only_from_a_port_that_has_left(tenant: Tenant, attach_guest: AttachGuest) -> None:
    cluster, guest = tenant.cluster, attach_guest(tenant, 0, [])
    command = ("port", "attach", create_bound_port(tenant, 0, [])["id"], "--device", guest.host_device)
    assert "already attached" in cluster.run_command(*command, check=False).stderr
    tenant.api.delete_resource("port", guest.id)
    tenant.api.wait_until_enforced()
    wait_until(lambda: cluster.run_command(*command, check=False).returncode == 0, "the holder releases the device")
    wait_for_status(tenant, command[2], "ACTIVE")


def test_a_guest_returns_when_its_host_has_a_new_tunnel_address(start_cluster: Callable[..., Cluster],
                                                                attach_guest: AttachGuest) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    peer, guest = attach_guest(tenant, 0, [group_id]), attach_guest(tenant, 1, [group_id])
    node = cluster.get_node("switch-1")
    with run_adopter(cluster):
        cluster.run_command("node", "stop", "switch-1")
        address = node["tunnel_address"].replace(":6081", ":6082")
        for path in (Path(node["config_file"]), cluster.directory / "cluster.json"):
            path.write_text(path.read_text().replace(node["tunnel_address"], address))
        cluster.admin.call("PUT", "/v1/hosts/host-1", {"host": {"tunnel_address": address}})
        cluster.start_nodes("switch-1")
        wait_for_ping(peer, guest.address)


def test_adoption_opens_only_the_queues_that_the_switch_reads(start_cluster: Callable[..., Cluster],
                                                              boot: Callable[[Json], EthernetGuest]) -> None:
    """Closing the others would take an RCU grace period for each."""
    tenant = Tenant(start_cluster(1, "--workers", 2))
    with run_adopter(tenant.cluster):
        port_id = boot(create_bound_port(tenant, 0, [])).id
        wait_for_status(tenant, port_id, "ACTIVE")
    assert "queue count: 2 of 2 offered" in tenant.cluster.read_log("switch-0")
