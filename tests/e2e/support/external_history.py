"""What an ExternalRecord has seen, and the verdict that the edits give each packet. All times are Unix times."""

import json
import math
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import NamedTuple

ALLOWED_PORT, TOGGLED_PORT, FORBIDDEN_PORT = 80, 81, 82
DENIAL_DEADLINE = 2
# A packet that is sent this long before a fault or an edit may still be in transit.
MAX_TRANSIT_TIME = 1
# The defects that the loss of every copy of an entry can cause.
REUSED_TUPLE, WRONG_TRANSLATION = "took a live flow's public tuple", "wrongly translated to"


class Observation(NamedTuple):
    protocol: str
    client: str  # The name of an End.
    server: str  # For a moving address, the End that got the opening packet, or "".
    moving_address: str  # The flow's destination if that is a floating IP that moves, and otherwise "".
    dst_port: int
    open_time: float  # When the flow's first packet was sent.
    accept_time: float | None  # When it was received.
    from_client: bool
    is_opening: bool  # The flow's first packet in its direction.
    send_time: float
    receive_time: float | None
    defect: str  # What was wrong with its delivery, or "".

    def __str__(self) -> str:
        return (f"{'opening ' * self.is_opening}packet of {self.protocol} {self.client}>"
                f"{self.server or self.moving_address}:{self.dst_port} from its "
                f"{'client' if self.from_client else 'server'}")


class Edit(NamedTuple):
    """For TOGGLED_PORT, `state` is "allowed" or "". For a moving address, it is the name of its End or ""."""
    state: str
    submit_time: float
    exclusive_time: float = math.inf  # From then on, no packet may pass under an earlier state.
    effective_time: float = math.inf  # From then on, every reachable node has this state.


def list_possible_edits(edits: list[Edit], start_time: float, end_time: float) -> list[Edit]:
    """Return those under which a packet may pass between `start_time` and `end_time`."""
    expiry_times = [later.exclusive_time for later in edits[1:]] + [math.inf]
    return [edit for edit, expiry_time in zip(edits, expiry_times)
            if edit.submit_time <= end_time and start_time <= expiry_time]


def find_certain_edit(edits: list[Edit], start_time: float, end_time: float) -> Edit | None:
    """Return the one that every reachable node enforces from `start_time` to `end_time`."""
    last = next((edit for edit in reversed(edits) if edit.submit_time <= end_time), None)
    return last if last and last.effective_time <= start_time else None


@dataclass
class ExternalHistory:
    packets: list[Observation] = field(default_factory=list)
    unsent_packets: list[tuple[float, str]] = field(default_factory=list)  # Each one's receive time and description.
    toggles: list[Edit] = field(default_factory=list)
    assignments: dict[str, list[Edit]] = field(default_factory=dict)  # By moving address.
    projects: dict[str, str] = field(default_factory=dict)  # By End.
    ports: dict[str, str] = field(default_factory=dict)  # By End, except the outside.
    bindings: dict[str, list[Edit]] = field(default_factory=dict)  # By port. `state` is a host ID.

    def write_file(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @classmethod
    def read_file(cls, path: Path) -> "ExternalHistory":
        fields = json.loads(path.read_text())
        history = cls(**fields)
        history.packets = [Observation(*packet) for packet in fields["packets"]]
        history.toggles = [Edit(*edit) for edit in fields["toggles"]]
        history.assignments, history.bindings = (
            {key: [Edit(*edit) for edit in edits] for key, edits in fields[name].items()}
            for name in ("assignments", "bindings"))
        return history

    def is_denied(self, packet: Observation) -> bool:
        end_time = packet.receive_time or packet.send_time + MAX_TRANSIT_TIME
        if packet.dst_port == FORBIDDEN_PORT:
            return True
        if packet.dst_port == TOGGLED_PORT:
            return not any(edit.state for edit in list_possible_edits(self.toggles, packet.send_time, end_time))
        if not packet.moving_address:
            return False
        # A connection ends with the assignment that it was opened under.
        edits = self.assignments[packet.moving_address]
        opening_edits = list_possible_edits(edits, packet.open_time, packet.accept_time or end_time)
        return not any(edit.state and packet.server in ("", edit.state) and edit in opening_edits
                       for edit in list_possible_edits(edits, packet.send_time, end_time))

    def is_allowed(self, packet: Observation, read_time: float = 0) -> bool:
        """`read_time` is when the nodes have read `packet`, if a fault delays that."""
        end_time = max(packet.send_time, read_time) + MAX_TRANSIT_TIME
        if packet.dst_port == TOGGLED_PORT:
            edit = find_certain_edit(self.toggles, packet.send_time, end_time)
        elif packet.moving_address:
            edit = find_certain_edit(self.assignments[packet.moving_address], packet.open_time, end_time)
        else:
            return packet.dst_port == ALLOWED_PORT
        return bool(edit and edit.state)

    def find_delivery_violation(self, packet: Observation) -> str | None:
        if packet.defect or not packet.receive_time:
            return packet.defect or None
        if packet.moving_address and packet.server:
            # However long the packet was delayed, it belongs to the project that had the address when it was sent.
            owner = find_certain_edit(self.assignments[packet.moving_address], packet.open_time,
                                      packet.open_time + MAX_TRANSIT_TIME)
            if owner and owner.state and self.projects[owner.state] != self.projects[packet.server]:
                return "delivered to another project"
        return "delivered although denied" if self.is_denied(packet) else None
