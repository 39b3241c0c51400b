"""Null forwarders: the switch's I/O without its logic."""

import ipaddress
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from load_driver import CHEAP_PEER_PORT, Layout, Testbed
from support.programs import BUILD_DIRECTORY

FIRST_ADDRESS = ipaddress.ip_address("127.200.0.1")


def stop_process(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


@contextmanager
def run_null_forwarders(layout: Layout) -> Iterator[Testbed]:
    shard_addresses = layout.list_shard_addresses()
    with ExitStack() as stack:
        # Linux shares the CPU by session. Each switch has its own, so each forwarder gets one too.
        processes, hosts = [], []
        for host_index in range(1 if layout.has_cheap_peers else layout.peer_count + 1):
            processes.append(subprocess.Popen([
                BUILD_DIRECTORY / "bin" / "null-forwarder", f"--first-address={FIRST_ADDRESS}",
                f"--host-index={host_index}", f"--workers={layout.get_worker_count(host_index)}",
                *([f"--peer-port={CHEAP_PEER_PORT}"] if layout.has_cheap_peers else []),
                "--vm-address", *shard_addresses], start_new_session=True))
            stack.callback(stop_process, processes[-1])
            addresses = layout.list_vm_addresses(host_index)
            hosts.append({"vm_link": f"{FIRST_ADDRESS + host_index}:7000", "vms": [
                {"address": address, "port_number": int(ipaddress.ip_address(address))} for address in addresses]})
        peers = None
        if layout.has_cheap_peers:
            hosts += layout.group_cheap_peers(layout.list_cheap_peers(str(FIRST_ADDRESS + 1)))
            peers = {"format": "null", "switch_address": f"{FIRST_ADDRESS}:6081", "port": CHEAP_PEER_PORT}
        time.sleep(0.5)
        yield Testbed(Path(stack.enter_context(tempfile.TemporaryDirectory())), hosts, layout,
                      lambda: processes[0].pid, peers, default_options={"denied_share": 0})


@contextmanager
def run_without_switch(layout: Layout) -> Iterator[Testbed]:
    """Each shard sends to itself, which shows the load generator's own limit."""
    hosts = [{"vms": [{"address": address, "port_number": 0} for address in layout.list_vm_addresses(host_index)]}
             for host_index in range(layout.peer_count + 1)]
    with tempfile.TemporaryDirectory() as directory:
        yield Testbed(Path(directory), hosts, layout, lambda: 0, default_options={"denied_share": 0})
