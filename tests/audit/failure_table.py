"""The failure table of docs/guarantees.md: what the recorded faults excuse, and what they require."""
from collections.abc import Callable, Iterable
from typing import NamedTuple

from .record import Fault, Record
from .report import Allowances

ENFORCEMENT_DEADLINE = 2
QUEUE_SECONDS = 0.5  # A packet sent this long before a fault or an edit may still be in a queue.
BACKUP_DELAY = 0.2  # "About 100 ms".
RESTORE_SECONDS = 1
MAX_START_SECONDS = 0.5  # Between a switch's first message and the recorded end of its fault, in either order.
LARGE_FLEET_HOST_COUNT = 100
STATE_LOSS_KINDS = ("wipe", "old_files", "corrupt_files", "power_loss")
RESTART_KINDS = ("kill", *STATE_LOSS_KINDS)
FILTER_KINDS = ("cut_off", "isolate")
CLOCK_STEP = "clock_step"  # It excuses nothing.
KINDS = ("pause", *RESTART_KINDS, *FILTER_KINDS, CLOCK_STEP)


class Window(NamedTuple):
    start: float
    end: float
    cause: str


class FailureTable:
    def __init__(self, record: Record, allowances: Allowances) -> None:
        self._faults = [fault for fault in record.faults if fault.kind != CLOCK_STEP]
        self._allowances = allowances
        self._backup_count = 3 if record.plan.parameters.host_count >= LARGE_FLEET_HOST_COUNT else 2
        self._nodes = {node["name"]: node for node in record.nodes}
        self._host_faults: dict[int, list[Fault]] = {host: [] for host in range(record.plan.parameters.host_count)}
        for fault in self._faults:
            if fault.kind not in KINDS:
                raise ValueError(f"fault kind {fault.kind!r} is not one of {KINDS}")
            for name in self._list_targets(fault, "switch"):
                self._host_faults[int(self._nodes[name]["host_id"].removeprefix("host-"))].append(fault)
        self.control_faults = [fault for fault in self._faults
                               if self._list_targets(fault, "etcd", "controller", "relay")]
        self._down_windows = {role: self._list_down_windows(role) for role in ("etcd", "controller")}
        self._store_outages = self._find_windows(self._is_store_down, "store outage")
        self._down_windows["relay"] = self._list_down_windows("relay")
        self.edit_outages = self._find_windows(
            lambda time: self._is_store_down(time) or not self._has_majority("relay", time), "edit outage")
        self._lease_outages = self._find_windows(self._is_lease_outage, "lease outage")

    def covers(self, window: Window | Fault, start: float, end: float) -> bool:
        """Returns whether `window`, with the allowances around it, overlaps the period from `start` to `end`."""
        error = self._allowances.clock_error
        return (window.start - QUEUE_SECONDS - error <= end
                and start <= window.end + self._allowances.recovery_limit + error)

    def list_down_windows(self, hosts: Iterable[int]) -> list[Window]:
        """Returns the periods in which a connection between `hosts` may lose packets."""
        windows = list(self._lease_outages)
        for fault in self._list_host_faults(hosts):
            if fault.kind != "cut_off":
                windows.append(Window(fault.start, fault.end, f"switch {fault.kind}"))
            if fault.kind in STATE_LOSS_KINDS:
                # The switch resumes "once it has reached a relay and its backups".
                windows += [Window(fault.start, other.end, "switch state loss with another switch down")
                            for other in self._list_concurrent_switch_faults(fault) if other.end > fault.end]
        return windows

    def list_cut_off_windows(self, host: int) -> list[Window]:
        return [Window(fault.start, fault.end, "switch cut_off") for fault in self._host_faults[host]
                if fault.kind == "cut_off"]

    def must_refuse(self, host: int, first_send_time: float, receive_time: float) -> bool:
        """Returns whether `host` was cut off from 2 s before a connection began until its packet was received."""
        error = self._allowances.clock_error
        return any(fault.kind in FILTER_KINDS and receive_time < fault.end - fault.slack - error
                   and fault.start + fault.slack + ENFORCEMENT_DEADLINE + error < first_send_time
                   for fault in self._host_faults[host])

    def is_unreachable(self, host: int, start: float, end: float) -> bool:
        windows = self.list_down_windows([host]) + self.list_cut_off_windows(host)
        return any(self.covers(window, start, end) for window in windows)

    def is_restore_delayed(self, hosts: set[int], open_time: float, time: float) -> bool:
        """Returns whether, at `time`, each of `hosts` may still wait for the backup of a connection that it has lost.

        That needs a fault of another switch since the restart. The record does not show which switches hold the
        backups, so any switch outside `hosts` counts.
        """
        error = self._allowances.clock_error
        holder_faults = [fault for fault in self._list_host_faults(self._host_faults.keys() - hosts)
                         if fault.kind != "cut_off" and fault.start - error < time]

        def is_delayed(fault: Fault) -> bool:
            earliest_restart_time = fault.end - fault.slack - MAX_START_SECONDS
            return (fault.kind in STATE_LOSS_KINDS and open_time - error < fault.end
                    and fault.start < time < fault.end + RESTORE_SECONDS + error
                    and any(other.end > earliest_restart_time for other in holder_faults))

        return all(any(map(is_delayed, self._host_faults[host])) for host in hosts)

    def get_copy_loss_time(self, hosts: set[int], open_time: float) -> float:
        """Returns when a connection between `hosts` may first have lost every copy, or infinity."""
        loss_times = [float("inf")]
        for fault in self._list_host_faults(hosts):
            if fault.kind not in STATE_LOSS_KINDS or fault.end < open_time:
                continue
            concurrent = self._list_concurrent_switch_faults(fault)
            if not all(any(other.kind in STATE_LOSS_KINDS and other in concurrent for other in self._host_faults[host])
                       for host in hosts):
                continue
            is_unreplicated = open_time + BACKUP_DELAY + self._allowances.clock_error > fault.start
            if is_unreplicated or self._count_failure_domains(concurrent) > self._backup_count:
                loss_times.append(fault.start)
        return min(loss_times)

    def _list_targets(self, fault: Fault, *roles: str) -> list[str]:
        return [name for name in fault.nodes if self._nodes[name]["role"] in roles]

    def _list_host_faults(self, hosts: Iterable[int]) -> list[Fault]:
        return [fault for host in hosts for fault in self._host_faults[host]]

    def _list_concurrent_switch_faults(self, fault: Fault) -> list[Fault]:
        return [other for other in self._faults if other.kind != "cut_off" and self._list_targets(other, "switch")
                and self.covers(fault, other.start, other.end + self._allowances.recovery_limit)]

    def _count_failure_domains(self, faults: list[Fault]) -> int:
        key = "machine" if len({node["machine"] for node in self._nodes.values()}) > 1 else "name"
        return len({self._nodes[name][key] for fault in faults for name in self._list_targets(fault, "switch")})

    def _list_down_windows(self, role: str) -> list[Window]:
        """Returns when each node of `role`, named by `cause`, counts as down."""
        windows = []
        role_faults = [fault for fault in self._faults if self._list_targets(fault, role)]
        for fault in role_faults:
            end = fault.end
            if role == "etcd" and fault.kind in STATE_LOSS_KINDS:
                # It waits for a quorum of the others (docs/storage.md), and is a learner until it has caught up.
                end = max(other.end for other in role_faults if self.covers(fault, other.start, other.end))
                end += self._allowances.recovery_limit
            if role == "relay" and fault.kind in RESTART_KINDS:
                # It votes only once a controller has confirmed its state.
                end = max([end] + [outage.end for outage in self._store_outages if self.covers(outage, end, end)])
            windows += [Window(fault.start, end, name) for name in self._list_targets(fault, role)]
        return windows

    def _count_up(self, role: str, time: float) -> int:
        down = {window.cause for window in self._down_windows[role] if window.start <= time < window.end}
        return sum(node["role"] == role for node in self._nodes.values()) - len(down)

    def _has_majority(self, role: str, time: float) -> bool:
        return 2 * self._count_up(role, time) > self._count_up(role, float("-inf"))

    def _is_store_down(self, time: float) -> bool:
        return not self._has_majority("etcd", time) or not self._count_up("controller", time)

    def _is_lease_outage(self, time: float) -> bool:
        if self._has_majority("relay", time):
            return False
        return self._is_store_down(time) or not self._count_up("relay", time)

    def _find_windows(self, predicate: Callable[[float], bool], cause: str) -> list[Window]:
        times = sorted({time for windows in self._down_windows.values() for window in windows for time in window[:2]})
        found: list[Window] = []
        for start, end in zip(times, times[1:]):
            if predicate(start):
                found.append(Window(found.pop().start if found and found[-1].end == start else start, end, cause))
        return found
