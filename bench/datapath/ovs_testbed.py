"""Two Open vSwitch instances with conntrack and Geneve: the userspace datapath, AF_XDP ports, one PMD thread each.

    vm0 (this namespace) --veth-- switch 0 ==veth== switch 1 --veth-- vm1 (this namespace)
"""

import os
import subprocess
import tempfile
import time
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from load_driver import SHARD_COUNT, VMS_PER_HOST, Testbed, get_vm_address
from null_testbed import stop_process
from support.waiting import wait_until

FLOWS = """
table=0,priority=1,arp,actions=resubmit(,2)
table=0,priority=1,ip,actions=ct(table=1,zone=1)
table=0,priority=0,actions=drop
table=1,priority=1,ct_state=+trk+est,ip,actions=resubmit(,2)
table=1,priority=1,ct_state=+trk+new,tcp,nw_src=10.0.0.0/8,tp_dst=80,actions=ct(commit,zone=1),resubmit(,2)
table=1,priority=0,actions=drop
table=2,in_port=vm,actions=tunnel
table=2,in_port=tunnel,actions=vm
"""


def run_command(command: str, environment: dict[str, str] | None = None, input_text: str | None = None) -> str:
    """`command` is split at spaces."""
    result = subprocess.run(command.split(), env=environment, input=input_text, capture_output=True, text=True)
    assert result.returncode == 0, f"{command}: {result.stderr}"
    return result.stdout


def add_namespace(stack: ExitStack) -> str:
    name = f"epochwall-ovs-{uuid.uuid4().hex[:8]}"
    run_command(f"ip netns add {name}")
    stack.callback(run_command, f"ip netns delete {name}")
    return name


class OvsSwitch:
    def __init__(self, stack: ExitStack, directory: Path, index: int) -> None:
        self.namespace, self.index, self._stack, self._directory = add_namespace(stack), index, stack, directory
        directory.mkdir()
        self._environment = {**os.environ, **{f"OVS_{kind}DIR": str(directory) for kind in ("RUN", "DB", "LOG")}}

    def start(self) -> None:
        """The namespace must have the interfaces `vm` and `uplink`."""
        for interface in ("vm", "uplink"):
            self.run(f"ip link set {interface} up")
            self.run(f"ethtool -K {interface} tx off")
        self.run(f"ovsdb-tool create {self._directory}/conf.db")
        self._start_daemon(f"ovsdb-server {self._directory}/conf.db --remote=punix:{self._directory}/db.sock")
        pmd_core = sorted(os.sched_getaffinity(0))[-1 - 2 * self.index]
        self.run(f"ovs-vsctl --retry --no-wait init -- set Open_vSwitch . other_config:pmd-cpu-mask={1 << pmd_core:x}")
        self.process = self._start_daemon("ovs-vswitchd --pidfile")
        for bridge, port in (("br-phy", "uplink"), ("br-int", "vm")):
            self.run(f"ovs-vsctl add-br {bridge} -- set bridge {bridge} datapath_type=netdev "
                     f"-- add-port {bridge} {port} -- set interface {port} type=afxdp")
        self.run(f"ovs-vsctl add-port br-int tunnel -- set interface tunnel type=geneve options:key=1 "
                 f"options:remote_ip=172.31.0.{2 - self.index}")
        self.run(f"ip address add 172.31.0.{1 + self.index}/24 dev br-phy")
        self.run("ip link set br-phy up")
        self.run("ovs-ofctl -O OpenFlow13 replace-flows br-int -", FLOWS)

    def run(self, command: str, input_text: str | None = None) -> str:
        return run_command(f"ip netns exec {self.namespace} {command}", self._environment, input_text)

    def _start_daemon(self, command: str) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(f"ip netns exec {self.namespace} {command} --log-file".split(),
                                   env=self._environment, stderr=subprocess.DEVNULL)
        self._stack.callback(stop_process, process)
        return process


@contextmanager
def run_open_vswitch() -> Iterator[Testbed]:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="epochwall-ovs-")))
        switches = [OvsSwitch(stack, directory / str(index), index) for index in range(2)]
        run_command(f"ip link add uplink netns {switches[0].namespace} type veth "
                    f"peer uplink netns {switches[1].namespace}")
        hosts = []
        for switch in switches:
            interface = switch.namespace[-12:]
            run_command(f"ip link add {interface} up type veth peer vm netns {switch.namespace}")
            switch.start()
            hosts.append({"interface": interface, "vms": [
                {"address": get_vm_address(switch.index, index), "port_number": 0} for index in range(VMS_PER_HOST)]})
        testbed = Testbed(directory, hosts, ["127.0.0.1:1"] * SHARD_COUNT, lambda: switches[0].process.pid,
                          open_rate=30_000)
        time.sleep(1)
        # The first packets are lost while the tunnel's neighbour is resolved.
        for phase in ("syn", "syn-ack"):
            wait_until(lambda: testbed.run_load(phase=phase, connection_count=100, rate=1000)["lost"] == 0,
                       "Open vSwitch forwards")
        yield testbed


@contextmanager
def attach_namespaces(testbed: Testbed) -> Iterator[list[str]]:
    """Move each host's interface into a new namespace, with the address of its first VM, and yield their names."""
    with ExitStack() as stack:
        namespaces = [add_namespace(stack) for _ in testbed.hosts]
        for namespace, host in zip(namespaces, testbed.hosts):
            run_command(f"ip link set {host['interface']} netns {namespace} mtu 1400 up")
            run_command(f"ip -n {namespace} address add {host['vms'][0]['address']}/8 dev {host['interface']}")
            # Open vSwitch's AF_XDP ports support neither checksum nor segmentation offload.
            run_command(f"ip netns exec {namespace} ethtool -K {host['interface']} tx off")
        yield namespaces
