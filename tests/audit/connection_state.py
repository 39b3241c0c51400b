"""When the record allows a connection to wait (docs/connections.md), or to lose its entries (docs/guarantees.md)."""
import bisect
from typing import NamedTuple

from .failure_table import INFINITY, QUEUE_SECONDS, FailureTable, Outage, Window
from .packets import Kind
from .phases import Phase
from .plan import CLIENT, SERVER, TCP, Flow
from .record import Packet, Record, parse_host_id

HOLDER_COUNT = 3
SAME_HOST_REPLICA_COUNT = 2
REPLICATION_DELAY = 0.2  # "Within about 100 ms".
DELISTING_DELAY = 0.3
MIN_BINDING_AGE = 1.8  # At the delisting of an unread holder.
MIN_UDP_TIMEOUT = 60


class HolderLog:
    """Each host's holders, as the API showed them during the run."""

    def __init__(self, record: Record) -> None:
        self._polls = [call for call in record.calls if call["type"] == "hosts" and call["status"] == 200]

    def list_holders(self, host: int, start: float, end: float) -> set[int]:
        """Includes the last poll before `start` and the first after `end`."""
        first = max(0, bisect.bisect_left(self._polls, start, key=lambda poll: poll["end"]) - 1)
        last = bisect.bisect_right(self._polls, end, key=lambda poll: poll["start"])
        return {parse_host_id(holder) for poll in self._polls[first:last + 1]
                for holder in poll["response"]["holders"][f"host-{host}"]}


class Restore(NamedTuple):
    """A wipe or migration, after which a port's host reads its holders."""
    start: float
    last_open_time: float  # The previous table created no entry after this.
    end: float  # From then on the host can read.
    is_table_lost: bool  # The previous table is wiped, or its host is silent.
    holder_outages: list[Outage]


def count_hosts(outages: list[Outage]) -> int:
    return len({outage.host for outage in outages})


def list_holder_shortages(table: FailureTable, host: int) -> list[Window]:
    """A host keeps its silent holders until it reaches two other switches, or one in a cluster of up to four hosts."""
    is_small_cluster = len(table.outages) <= HOLDER_COUNT + 1
    return table.list_peer_shortages(host, 1 if is_small_cluster else SAME_HOST_REPLICA_COUNT)


class PortHistory:
    def __init__(self, hosts: tuple[int, ...], side: int, phases: list[Phase], table: FailureTable,
                 holders: HolderLog) -> None:
        self._hosts = hosts
        self._table = table
        self._holders = holders
        self.restores: list[Restore] = []
        moves = phases[:1] + [later for earlier, later in zip(phases, phases[1:])
                              if earlier.replicas[side] != later.replicas[side]]
        for move, departure in zip(moves, [later.effective_time for later in moves[1:]] + [INFINITY]):
            host = self._hosts[move.replicas[side]]
            if move is not moves[0]:
                end = table.get_contact_time(host, move.effective_time)
                outages = self._list_holder_outages(host, move.submit_time, end)
                self.restores.append(Restore(move.submit_time, move.effective_time, end,
                                             any(outage.host in self._hosts for outage in outages), outages))
            self.restores += [Restore(wipe.start, wipe.start + wipe.slack + QUEUE_SECONDS, wipe.end, True,
                                      self._list_holder_outages(host, wipe.start, wipe.end))
                              for wipe in table.outages[host]
                              if wipe.is_wipe and move.submit_time < wipe.end and wipe.start < departure]
        self.restores.sort()
        # By the number of silent holders that it takes to block an open.
        self.blocked_open_windows = {count: self._list_blocked_open_windows(count) for count in (1, 2)}

    def get_wait_window(self, restore: Restore) -> Window:
        """Returns the period until the silent holders have returned, or the only one is delisted."""
        outages = restore.holder_outages
        end = max(outage.end for outage in outages)
        if count_hosts(outages) == 1:
            request_time = max(restore.end, restore.start + MIN_BINDING_AGE, outages[-1].start) + DELISTING_DELAY
            end = min(end, self._table.get_commit_time(request_time))
        return Window(restore.start, max(end, restore.end), "restore with a silent holder")

    def _list_holder_outages(self, host: int | None, start: float, end: float) -> list[Outage]:
        """A migrating port may list both of its hosts and their holders. One that is cut off misses its binding."""
        holders = set(self._hosts).union(*(self._holders.list_holders(own, start, end) for own in self._hosts))
        return [outage for holder in holders - {host} for outage in self._table.outages[holder]
                if (len(self._hosts) > 1 or not outage.is_cut_off) and self._table.covers(outage, start, end)]

    def _list_blocked_open_windows(self, silent_count: int) -> list[Window]:
        """While edits commit and enough other switches are up, a delisting takes less time than a packet may wait."""
        windows = [window for host in self._hosts for window in list_holder_shortages(self._table, host)]
        for start, end, _ in self._table.edit_outages:
            outages = self._list_holder_outages(None, start, end)
            if count_hosts(outages) >= silent_count:
                windows.append(Window(max(start, min(outage.start for outage in outages)),
                                      min(end, max(outage.end for outage in outages)),
                                      "silent holder that no controller can delist"))
        return windows


class ConnectionHistory:
    """`loss_time` is when neither end may retain an entry (limits 1 and 4), or infinity."""

    def __init__(self, flow: Flow, sent: list[Packet], received: list[Packet], ports: list[PortHistory],
                 table: FailureTable) -> None:
        self._table = table
        # A SYN creates no entry.
        self._received = sorted(packet for packet in received
                                if flow.protocol != TCP or packet.marker.kind != Kind.OPEN)
        self.open_time = self._received[0].time if self._received else INFINITY
        self.first_receive_times = [next((packet.time for packet in self._received if packet.marker.side != side),
                                         INFINITY) for side in (CLIENT, SERVER)]
        self.new_waits: list[Window] = []
        self.established_waits: list[Window] = []
        loss_times = [self._apply_restores(side, port) for side, port in enumerate(ports)]
        if flow.protocol != TCP and min(loss_times) < INFINITY:
            loss_times = [min(loss_times[side], self._find_expiry_time(side, sent)) for side in (CLIENT, SERVER)]
        self.loss_time = max(loss_times)

    def _apply_restores(self, side: int, port: PortHistory) -> float:
        """Adds the waits of one end, and returns when it may first have lost every copy of its entry."""
        loss_time = INFINITY
        for restore in port.restores:
            replica_count = self._count_certain_replicas(side, restore)
            # A holder that has been silent since the open may never have got the entry.
            empty_count = count_hosts([outage for outage in restore.holder_outages
                                       if outage.is_wipe or self._precedes_replication(outage.start)])
            was_open = bool(self._received) and (
                self._received[0].marker.send_time - self._table.clock_error < restore.last_open_time)
            if was_open and restore.is_table_lost and empty_count >= replica_count:
                loss_time = min(loss_time, restore.start)
            if restore.holder_outages:
                self.new_waits.append(port.get_wait_window(restore))
                if loss_time < INFINITY or count_hosts(restore.holder_outages) >= replica_count:
                    self.established_waits.append(self.new_waits[-1])
        return loss_time

    def _precedes_replication(self, time: float) -> bool:
        return time < self.open_time + REPLICATION_DELAY + self._table.clock_error

    def _count_certain_replicas(self, side: int, restore: Restore) -> int:
        if not self._received:
            return 0
        first = self._received[0]
        host = first.marker.host if first.marker.side == side else first.host
        if not self._precedes_replication(restore.start) and not any(
                self._precedes_replication(outage.start) and self._table.covers(outage, restore.start, restore.start)
                for outage in self._table.outages[host] if not outage.is_cut_off):
            return HOLDER_COUNT
        has_waited = first.host == first.marker.host and self.first_receive_times[side] < restore.last_open_time
        return SAME_HOST_REPLICA_COUNT if has_waited else 0

    def _find_expiry_time(self, side: int, sent: list[Packet]) -> float:
        times = sorted([self.open_time, INFINITY] + [packet.time for packet in sent if packet.marker.side == side])
        return next((time + MIN_UDP_TIMEOUT for time, next_time in zip(times, times[1:])
                     if next_time - time > MIN_UDP_TIMEOUT), INFINITY)
