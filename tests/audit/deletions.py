"""What a tenant's deletions of connections establish (docs/cli.md)."""
from collections import defaultdict

from .failure_table import INFINITY, FailureTable
from .plan import BURST_INTERVAL, REUSED_UDP_CLIENT_PORT, UDP_DELETION_LEAD, UDP_END_LEAD, Flow, Variant
from .record import Json, Record


def is_complete(deletion: Json) -> bool:
    return bool(deletion["status"] == 200 and not deletion["response"]["unanswered_hosts"])


class DeletionLog:
    def __init__(self, record: Record, table: FailureTable) -> None:
        self._table = table
        self._calls: defaultdict[tuple[int, int], list[Json]] = defaultdict(list)
        for call in record.calls:
            if call["type"] == "deletion":
                self._calls[call["tenant"], call["client_port"]].append(call)

    def get_period(self, flow: Flow) -> tuple[float, float]:
        """Returns from when the live `flow` may be deleted, and from when it certainly is."""
        calls = self._calls[flow.pair.tenant, flow.client_port]
        if flow.variant is not Variant.DELETED or not calls:
            return INFINITY, INFINITY
        return calls[0]["start"], calls[0]["end"] if is_complete(calls[0]) else INFINITY

    def get_reuse_time(self, flow: Flow) -> float:
        """Returns the start of the deletion that frees the UDP tuple of `flow` for its successor."""
        if flow.client_port != REUSED_UDP_CLIENT_PORT:
            return INFINITY
        return min((call["start"] for call in self._calls[flow.pair.tenant, flow.client_port]
                    if call["start"] > flow.end_time), default=INFINITY)

    def may_continue_predecessor(self, flow: Flow) -> bool:
        """Returns whether an entry or a queued datagram of the tuple's last UDP flow may have outlived its deletion."""
        if flow.client_port != REUSED_UDP_CLIENT_PORT:
            return False
        hosts = {host for vm in flow.pair.vms for host in vm.hosts}
        return not any(
            is_complete(call) and not call["failed_attempts"]  # A failed attempt may take effect at any later time.
            and flow.start_time - BURST_INTERVAL / 2 < call["start"]
            and call["end"] + self._table.clock_error < flow.start_time
            and not any(self._table.is_unreachable(host, call["start"] + UDP_DELETION_LEAD - UDP_END_LEAD, call["end"])
                        for host in hosts)
            for call in self._calls[flow.pair.tenant, flow.client_port])
