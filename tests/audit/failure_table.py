"""The failure table of docs/guarantees.md: what the recorded faults excuse, and what they require."""
import itertools
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

from .record import Fault, Record, parse_host_id
from .report import Allowances

INFINITY = float("inf")
ENFORCEMENT_DEADLINE = 2
QUEUE_SECONDS = 0.5  # A packet sent this long before a fault or an edit may still be in a queue.
KEEPER_SECONDS = 2  # A killed switch's packets wait this long for its next start.
MAX_FAILOVER_SECONDS = 0.8  # By then a switch without a grant has tried every relay.
STATE_LOSS_KINDS = ("wipe", "old_files", "corrupt_files", "power_loss")
RESTART_KINDS = ("kill", "stop", "restart", *STATE_LOSS_KINDS)
FILTER_KINDS = ("cut_off", "isolate")
CLOCK_STEP = "clock_step"  # It excuses nothing.
KINDS = ("pause", "pause_worker", *RESTART_KINDS, *FILTER_KINDS, CLOCK_STEP)


class Window(NamedTuple):
    start: float
    end: float
    cause: str


class Outage(NamedTuple):
    """A fault of one switch. A wipe lasts until the switch can reach a working relay."""
    start: float
    end: float
    slack: float
    host: int
    kind: str

    @property
    def is_wipe(self) -> bool:
        return self.kind in STATE_LOSS_KINDS

    @property
    def is_cut_off(self) -> bool:
        return self.kind == "cut_off"

    @property
    def keeps_packets(self) -> bool:
        return self.kind == "kill" and self.end - self.start < KEEPER_SECONDS


class FailureTable:
    def __init__(self, record: Record, allowances: Allowances) -> None:
        self._faults = [fault for fault in record.faults if fault.kind != CLOCK_STEP]
        self._allowances = allowances
        self.clock_error = allowances.clock_error
        self._nodes = {node["name"]: node for node in record.nodes}
        self._host_faults: dict[int, list[Fault]] = {host: [] for host in range(record.plan.parameters.host_count)}
        # A handover excuses nothing.
        self.handovers: dict[int, list[Fault]] = {host: [] for host in self._host_faults}
        for fault in self._faults:
            if fault.kind not in KINDS:
                raise ValueError(f"fault kind {fault.kind!r} is not one of {KINDS}")
            for name in self._list_targets(fault, "switch"):
                faults_by_host = self.handovers if fault.kind == "restart" else self._host_faults
                faults_by_host[parse_host_id(self._nodes[name]["host_id"])].append(fault)
        self.control_faults = [fault for fault in self._faults
                               if self._list_targets(fault, "etcd", "controller", "relay")]
        self._down_windows = {role: self._list_down_windows(role) for role in ("etcd", "controller")}
        self._store_outages = self._find_windows(self._is_store_down, "store outage")
        self._down_windows["relay"] = self._list_down_windows("relay")
        self.edit_outages = self._find_windows(
            lambda time: self._is_store_down(time) or not self._has_majority("relay", time), "edit outage")
        self._lease_outages = self._find_windows(self._is_lease_outage, "lease outage")
        self.outages = {host: sorted(
            Outage(fault.start, self.get_contact_time(host, fault.end) if fault.kind in STATE_LOSS_KINDS else fault.end,
                   fault.slack, host, fault.kind) for fault in faults) for host, faults in self._host_faults.items()}
        self.gateway_faults = {
            name: [fault for fault in self._faults if name in fault.nodes and fault.kind != "restart"]
            for name, node in self._nodes.items() if node["role"] == "gateway"}
        # The periods in which no gateway that runs reaches a relay.
        self.gateway_cut_offs = self._find_gateway_windows(KINDS, "no gateway reaches a relay")
        self.gateway_outages = self._find_gateway_windows(set(KINDS) - {"cut_off"}, "every gateway is down") + [
            Window(fault.start, fault.start + fault.slack, f"failover after a gateway's {fault.kind}")
            for faults in self.gateway_faults.values() for fault in faults if fault.kind != "cut_off"]

    def covers(self, window: Window | Fault | Outage, start: float, end: float) -> bool:
        """Returns whether `window`, with the allowances around it, overlaps the period from `start` to `end`."""
        error = self._allowances.clock_error
        return (window.start - QUEUE_SECONDS - error <= end
                and start <= window.end + self._allowances.recovery_limit + error)

    def list_down_windows(self, hosts: Iterable[int]) -> list[Window]:
        """Returns the periods in which a connection between `hosts` may lose packets."""
        return self._lease_outages + [Window(outage.start, outage.end, f"switch {outage.kind}")
                                      for host in hosts for outage in self.outages[host]
                                      if not outage.is_cut_off and not outage.keeps_packets]

    def list_peer_shortages(self, host: int, required_count: int) -> list[Window]:
        """Returns the periods in which fewer than `required_count` switches besides that of `host` are up."""
        peers = [[outage for outage in outages if not outage.is_cut_off]
                 for other, outages in self.outages.items() if other != host]
        times = sorted({time for outages in peers for outage in outages for time in outage[:2]})
        return [Window(start, end, "too few switches to hold a replica") for start, end in zip(times, times[1:])
                if sum(not any(outage.start <= start < outage.end for outage in outages)
                       for outages in peers) < required_count]

    def list_short_kills(self, hosts: Iterable[int]) -> list[Outage]:
        return sorted(outage for host in hosts for outage in self.outages[host] if outage.keeps_packets)

    def get_read_time(self, hosts: Iterable[int], time: float) -> float:
        """Returns when `hosts` have read a packet that was sent by `time`, if their keepers hold it."""
        for outage in self.list_short_kills(hosts):
            if self.covers(outage, time, time):
                time = max(time, outage.end)
        return time

    def get_first_lease_time(self, hosts: Iterable[int], time: float) -> float:
        """Returns by when `hosts` have judged a packet that was read at `time`, if it waits for a new process's lease.

        That lease is late only while a relay or a leaf has a fault, and then by a failover.
        """
        return max([time] + [min(fault.end, outage.end + MAX_FAILOVER_SECONDS)
                             for outage in self.list_short_kills(hosts) if outage.end <= time
                             for fault in self._faults
                             if self._list_targets(fault, "relay", "leaf") and fault.start < outage.end])

    def list_crash_windows(self, hosts: Iterable[int], start: float) -> list[Window]:
        """Returns the kills before which one of `hosts` may have read a packet that was sent at `start`."""
        return [Window(outage.start, outage.start + outage.slack, "read by a switch before its kill")
                for outage in self.list_short_kills(hosts) if start < outage.start + outage.slack + self.clock_error]

    def list_cut_off_windows(self, host: int) -> list[Window]:
        return [Window(fault.start, fault.end, "switch cut_off") for fault in self._host_faults[host]
                if fault.kind == "cut_off"]

    def must_refuse(self, host: int, first_send_time: float, receive_time: float) -> bool:
        """Returns whether `host` was cut off from 2 s before a connection began until its packet was received."""
        error = self._allowances.clock_error
        return any(fault.kind in FILTER_KINDS and receive_time < fault.end - fault.slack - error
                   and fault.start + fault.slack + ENFORCEMENT_DEADLINE + error < first_send_time
                   for fault in self._host_faults[host])

    def is_gateway_unreachable(self, name: str, start: float, end: float) -> bool:
        windows: list[Window | Fault] = [*self._lease_outages, *self.gateway_faults[name]]
        return any(self.covers(window, start, end) for window in windows)

    def is_unreachable(self, host: int, start: float, end: float) -> bool:
        windows: list[Window | Outage] = [*self._lease_outages, *self.outages[host]]
        return any(self.covers(window, start, end) for window in windows)

    def get_contact_time(self, host: int, time: float) -> float:
        """Returns the first time from `time` on at which `host` can reach a working relay."""
        return self._skip_windows([*self._host_faults[host], *self._lease_outages], time)

    def get_commit_time(self, time: float) -> float:
        """Returns the first time from `time` on at which an edit can commit."""
        return self._skip_windows(self.edit_outages, time)

    def _find_gateway_windows(self, kinds: Collection[str], cause: str) -> list[Window]:
        """Returns the periods in which every gateway has a fault of one of `kinds`, or is recovering from it."""
        combinations = itertools.product(*([fault for fault in faults if fault.kind in kinds]
                                           for faults in self.gateway_faults.values()))
        windows = [Window(max(fault.start for fault in faults), min(fault.end for fault in faults), cause)
                   for faults in combinations if faults]
        return [window for window in windows if window.start < window.end + self._allowances.recovery_limit]

    def _skip_windows(self, windows: Iterable[Window | Fault], time: float) -> float:
        for window in sorted(windows, key=lambda window: window.start):
            if self.covers(window, time, time):
                time = max(time, window.end)
        return time

    def _list_targets(self, fault: Fault, *roles: str) -> list[str]:
        return [name for name in fault.nodes if self._nodes[name]["role"] in roles]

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
        return 2 * self._count_up(role, time) > self._count_up(role, -INFINITY)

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
