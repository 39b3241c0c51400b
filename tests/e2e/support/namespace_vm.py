"""VMs that are network namespaces with the kernel's own stack, attached with `epochwall port attach`."""

import subprocess
import sys
import time
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path

from . import tcp_peer, tcp_stream
from .packets import is_ipv6
from .vm import Tenant
from .waiting import wait_until

STREAM_PORT = 7001


class Namespace:
    """Raises CalledProcessError if namespaces cannot be created."""

    def __init__(self) -> None:
        self.name = f"epochwall-test-{uuid.uuid4().hex[:12]}"
        self._processes: list[subprocess.Popen[str]] = []
        subprocess.run(["ip", "netns", "add", self.name], check=True)

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.wait()
        subprocess.run(["ip", "netns", "delete", self.name], capture_output=True)

    def run(self, *command: object, check: bool = True, timeout: float = 120) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(self._wrap_command(command), capture_output=True, text=True, timeout=timeout)
        assert not check or result.returncode == 0, f"{command} failed:\n{result.stdout}{result.stderr}"
        return result

    def start(self, *command: object) -> subprocess.Popen[str]:
        """The process has pipes for stdin and stdout, and is killed by `close`."""
        self._processes.append(
            subprocess.Popen(self._wrap_command(command), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        return self._processes[-1]

    def start_server(self, tcp_port: int, *command: object) -> subprocess.Popen[str]:
        process = self.start(*command)
        wait_until(lambda: self.run("ss", "-Hltn", f"sport = :{tcp_port}").stdout, f"{command} listens")
        return process

    def count_out_of_order_segments(self) -> int:
        return int(self.run("nstat", "--ignore", "--noupdate", "--zeros", "TcpExtTCPOFOQueue").stdout.split()[-2])

    def _wrap_command(self, command: Sequence[object]) -> list[str]:
        return ["ip", "netns", "exec", self.name, *map(str, command)]


class NamespaceVm(Namespace):
    def __init__(self, tenant: Tenant, host_index: int, security_groups: Sequence[str],
                 address: str | None = None) -> None:
        self.port = tenant.cluster.admin.create_resource("port", **{
            "project_id": tenant.api.project_id, "network_id": tenant.network_id,
            "security_groups": list(security_groups), "binding:host_id": f"host-{host_index}",
            "fixed_ips": tenant.build_fixed_ips(address)})
        tenant.cluster.admin.wait_until_enforced()
        self.id: str = self.port["id"]
        self.device = f"ew{self.port['binding:vif_details']['port_number']}"
        self.address, self.address6 = sorted((ip["ip_address"] for ip in self.port["fixed_ips"]), key=is_ipv6)
        super().__init__()

    def run_tcp_peer(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run(sys.executable, tcp_peer.__file__, *arguments, check=check)

    def start_tcp_peer_server(self) -> None:
        # A later timestamp would let any SYN replace a socket in TIME_WAIT.
        self.run("sh", "-c", "echo 0 > /proc/sys/net/ipv4/tcp_timestamps")
        self.start_server(tcp_peer.SERVER_PORT, sys.executable, tcp_peer.__file__, "serve")

    def wait_for_socket(self, tcp_state: str) -> None:
        wait_until(lambda: self.run("ss", "-Htn", "state", tcp_state).stdout, f"a socket is in state {tcp_state}")


class Stream:
    def __init__(self, client: Namespace, server: Namespace, port: int = STREAM_PORT, address: str = "") -> None:
        """`address` is the server's, by default that of its port."""
        if isinstance(server, NamespaceVm):
            address = address or server.address
        self._sender = server.start_server(port, sys.executable, tcp_stream.__file__, "serve", port)
        self._receiver = client.start(sys.executable, tcp_stream.__file__, "receive", address, port)
        assert self._receiver.stdout
        self._receiver_output = self._receiver.stdout

    def get_progress(self) -> tuple[float, int]:
        """Return when the last byte arrived, and the byte count."""
        print(file=self._receiver.stdin, flush=True)
        last_receive_time, byte_count = self._receiver_output.readline().split()
        return float(last_receive_time), int(byte_count)

    def wait_for_more(self, byte_count: int) -> None:
        start_count = self.get_progress()[1]
        while (count := self.get_progress()[1]) < start_count + byte_count:
            wait_until(lambda: self.get_progress()[1] > count, f"the stream advances past {count} bytes")
            time.sleep(0.02)

    def finish_and_verify(self) -> None:
        sent_digest = self._sender.communicate(timeout=120)[0]
        assert self._sender.returncode == 0 and self._receiver_output.readline() == sent_digest


def list_holder_processes(vm: NamespaceVm) -> list[int]:
    def is_holder(directory: Path) -> bool:
        try:
            return f"attach\0{vm.id}\0" in (directory / "cmdline").read_text(errors="replace")
        except OSError:
            return False

    return [int(directory.name) for directory in Path("/proc").glob("[0-9]*") if is_holder(directory)]


AttachVm = Callable[..., NamespaceVm]
