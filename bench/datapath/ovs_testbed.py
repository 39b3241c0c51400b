"""Two Open vSwitch instances with conntrack and Geneve: the userspace datapath, and AF_XDP ports.

    this namespace --veth-- switch 0 ==veth== switch 1 --veth-- this namespace

Each has one PMD thread, and one queue on each port, for each worker. Switch 1 has the tunnel addresses of all peers.
With cheap peers there is only switch 0, whose uplink ends in this namespace.
"""

import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from guests import (OVERLAY_MTU, SERVICE_PORTS, Guest, GuestPair, add_namespace, configure_guest, disable_offloads,
                    run_command)
from load_driver import Layout, Testbed, get_vm_address
from support.waiting import wait_until

FLOWS = f"""
table=0,priority=1,arp,actions=resubmit(,2)
table=0,priority=1,ip,actions=ct(table=1,zone=1)
table=0,priority=0,actions=drop
table=1,priority=1,ct_state=+trk+est,ip,actions=resubmit(,2)
table=1,priority=1,ct_state=+trk+new,tcp,nw_src=10.0.0.0/8,tp_dst=80,actions=ct(commit,zone=1),resubmit(,2)
table=1,priority=1,ct_state=+trk+new,tcp,nw_src=10.0.0.0/8,tp_dst={SERVICE_PORTS[0]}/{2**16 - len(SERVICE_PORTS)},\
actions=ct(commit,zone=1),resubmit(,2)
table=1,priority=0,actions=drop
table=2,in_port=tunnel,actions=vm
"""


def get_tunnel_address(host_index: int) -> str:
    return f"172.30.{host_index // 256}.{host_index % 256}" if host_index else "172.31.0.1"


class OvsSwitch:
    def __init__(self, stack: ExitStack, directory: Path, index: int) -> None:
        self.namespace, self.index, self._directory = add_namespace(stack), index, directory
        directory.mkdir()
        self._environment = " ".join(f"OVS_{kind}DIR={directory}" for kind in ("RUN", "DB", "LOG"))

    def start(self, pmd_cores: list[int], peer_count: int) -> None:
        """The namespace must have the interfaces `vm` and `uplink`."""
        for interface in ("vm", "uplink"):
            self.run(f"ip link set {interface} up")
            self.run(f"ethtool -K {interface} tx off")
        self.run(f"ovsdb-tool create {self._directory}/conf.db")
        self._start_daemon(f"ovsdb-server {self._directory}/conf.db --remote=punix:{self._directory}/db.sock")
        pmd_mask = sum(1 << core for core in pmd_cores)
        self.run(f"ovs-vsctl --retry --no-wait init -- set Open_vSwitch . other_config:pmd-cpu-mask={pmd_mask:x}")
        self.process_id = self._start_daemon("ovs-vswitchd --pidfile")
        affinity = ",".join(f"{queue}:{core}" for queue, core in enumerate(pmd_cores))
        for bridge, port in (("br-phy", "uplink"), ("br-int", "vm")):
            self.run(f"ovs-vsctl add-br {bridge} -- set bridge {bridge} datapath_type=netdev "
                     f"-- add-port {bridge} {port} -- set interface {port} type=afxdp "
                     f'options:n_rxq={len(pmd_cores)} other_config:pmd-rxq-affinity="{affinity}"')
        self.run("ovs-vsctl add-port br-int tunnel -- set interface tunnel type=geneve options:key=1 "
                 "options:remote_ip=flow options:local_ip=flow")
        self.run(f"ip address add 172.31.0.{1 + self.index}/24 dev br-phy")
        self.run(f"ovs-vsctl set bridge br-phy other_config:hwaddr=02:00:00:00:00:0{1 + self.index}")
        self.run("ip link set br-phy up")
        peer_indexes = range(1, peer_count + 1)
        if self.index == 0:
            self.run("ip route add 172.30.0.0/16 via 172.31.0.2")
        else:
            self.run("ip -batch -", "".join(f"address add {get_tunnel_address(index)}/32 dev br-phy\n"
                                            for index in peer_indexes))
        self.run("ovs-ofctl -O OpenFlow13 replace-flows br-int -", FLOWS + "".join(
            self._format_tunnel_flow(protocol, index) for protocol in ("arp", "ip") for index in peer_indexes))

    def run(self, command: str, input_text: str | None = None) -> str:
        return run_command(f"ip netns exec {self.namespace.name} env {self._environment} {command}", input_text)

    def _format_tunnel_flow(self, protocol: str, peer_index: int) -> str:
        field, source, destination = ("nw_dst", 0, peer_index) if self.index == 0 else ("nw_src", peer_index, 0)
        return (f"table=2,in_port=vm,{protocol},{field}={get_vm_address(peer_index, 0)}/24,"
                f"actions=set_field:{get_tunnel_address(source)}->tun_src,"
                f"set_field:{get_tunnel_address(destination)}->tun_dst,tunnel\n")

    def _start_daemon(self, command: str) -> int:
        return self.namespace.start("sh", "-c", f"exec env {self._environment} {command} --log-file 2>/dev/null").pid


@contextmanager
def run_open_vswitch(layout: Layout) -> Iterator[Testbed]:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="epochwall-ovs-")))
        switches = [OvsSwitch(stack, directory / str(index), index) for index in range(2 - layout.has_cheap_peers)]
        queues = f"numtxqueues {layout.worker_count} numrxqueues {layout.worker_count}"
        peer_interface = f"up{switches[0].namespace.name[-12:]}"
        uplink_peer = f"{peer_interface} up" if layout.has_cheap_peers else f"uplink netns {switches[1].namespace.name}"
        run_command(f"ip link add {uplink_peer} {queues} type veth "
                    f"peer uplink netns {switches[0].namespace.name} {queues}")
        cores = sorted(os.sched_getaffinity(0))
        interfaces = [f"vm{switch.namespace.name[-12:]}" for switch in switches]
        for switch, interface in zip(switches, interfaces):
            run_command(f"ip link add {interface} up {queues} type veth peer vm netns {switch.namespace.name} {queues}")
            switch.start([cores.pop() for _ in range(layout.worker_count)], layout.peer_count)
        hosts = layout.list_ethernet_hosts(interfaces)
        testbed = Testbed(directory, hosts, layout, lambda: switches[0].process_id, open_rate=30_000)
        if layout.has_cheap_peers:
            hosts += layout.group_cheap_peers(layout.list_cheap_peers(get_tunnel_address(1)), interface=peer_interface)
            testbed.peers = {"format": "geneve", "switch_address": f"{get_tunnel_address(0)}:6081", "port": 6081}
            switches[0].run("ovs-appctl tnl/neigh/set br-phy 172.31.0.2 02:00:00:00:00:02")
        time.sleep(1)
        # The first packets are lost while the tunnel's neighbour is resolved.
        wait_until(lambda: testbed.run_load(phase="handshake", connection_count=80, rate=1000)["lost"] == 0,
                   "Open vSwitch forwards")
        yield testbed


@contextmanager
def connect_ovs_guests(worker_count: int, pair_count: int) -> Iterator[list[GuestPair]]:
    with run_open_vswitch(Layout(worker_count, peer_count=1)) as testbed, ExitStack() as stack:
        def attach_guest(host_index: int, vm_index: int) -> Guest:
            namespace = add_namespace(stack)
            run_command(f"ip link add eth0 netns {namespace.name} link {testbed.hosts[host_index]['interface']} "
                        f"mtu {OVERLAY_MTU} type macvlan")
            guest = configure_guest(namespace, get_vm_address(host_index, vm_index), prefix_length=8)
            disable_offloads(guest)  # AF_XDP ports support neither checksum nor segmentation offload.
            return guest

        for host in testbed.hosts:
            run_command(f"ethtool -K {host['interface']} tx off")
        yield [(attach_guest(0, index), attach_guest(1, index)) for index in range(pair_count)]
