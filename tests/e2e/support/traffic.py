"""Background load whose every packet and edit is accounted for."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from types import TracebackType
from typing import Self

from .connection import Connection
from .vm import Tenant


class BackgroundTask:
    """Inside a `with` block, calls `step` every `interval` seconds on a thread. Its failure fails the test."""

    def __init__(self, step: Callable[[], object], interval: float) -> None:
        self.step_count = 0
        self._step, self._interval = step, interval
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(1)

    def __enter__(self) -> Self:
        self._future = self._executor.submit(self._run)
        return self

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None,
                 traceback: TracebackType | None) -> None:
        self._stop_event.set()
        self._executor.shutdown()
        if error is None:
            self._future.result()

    def _run(self) -> None:
        while self.step_count == 0 or not self._stop_event.wait(self._interval):
            self._step()
            self.step_count += 1


class Traffic(BackgroundTask):
    """Sends both ways on open `connections`. Nothing else may receive on their VMs meanwhile."""

    def __init__(self, connections: Sequence[Connection], interval: float = 0.005) -> None:
        super().__init__(self._exchange_packets, interval)
        self._connections = connections
        self._vms = {vm for connection in connections for vm in connection.get_ends(True)}
        self._outstanding_packets: set[tuple[str, bytes]] = set()
        self.sent_count = 0

    def count_lost_packets(self) -> int:
        """After the `with` block, wait for the packets in flight and return how many never arrived."""
        for timeout in (0.05, 2):
            if self._outstanding_packets:
                self._receive_packets(timeout)
        return len(self._outstanding_packets)

    def _exchange_packets(self) -> None:
        for connection in self._connections:
            for from_client in (False, True):
                sender, receiver = connection.get_ends(from_client)
                packet = connection.build_packet(from_client)
                self._outstanding_packets.add((receiver.id, packet))
                sender.send(packet)
                self.sent_count += 1
        self._receive_packets(0)

    def _receive_packets(self, timeout: float) -> None:
        for vm in self._vms:
            self._outstanding_packets.difference_update((vm.id, packet.data) for packet in vm.receive_all(timeout))


def edit_continuously(tenant: Tenant, group_id: str, interval: float = 0.01) -> BackgroundTask:
    """Return a task that adds and deletes a rule for an unused port in `group_id`."""
    def add_and_delete_rule() -> None:
        rule = tenant.api.create_resource("security_group_rule", security_group_id=group_id, direction="ingress",
                                          protocol="tcp", port_range_min=9, port_range_max=9)
        tenant.api.delete_resource("security_group_rule", rule["id"])

    return BackgroundTask(add_and_delete_rule, interval)
