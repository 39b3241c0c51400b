"""The verdicts and bindings that the acknowledged edits establish over time."""
from collections import defaultdict
from typing import NamedTuple

from .failure_table import ENFORCEMENT_DEADLINE, INFINITY
from .plan import CLIENT, Flow, Mechanism
from .record import Json


class Phase(NamedTuple):
    """The state of a gate from one edit to the next."""
    submit_time: float
    exclusive_time: float  # From then on, no packet may pass under an earlier state.
    effective_time: float  # From then on, every reachable host has this state.
    allowed: bool
    replicas: list[int]


def merge_phases(phases: list[Phase]) -> list[Phase]:
    """Omits the edits that change neither the verdict nor a binding: by P2 they excuse no loss."""
    return phases[:1] + [later for earlier, later in zip(phases, phases[1:])
                         if (earlier.allowed, earlier.replicas) != (later.allowed, later.replicas)]


def list_phases(calls: list[Json]) -> defaultdict[int, list[Phase]]:
    waits = {call["epoch"]: call for call in calls if call["type"] == "wait" and call["status"] == 200}
    initial_phase = Phase(-INFINITY, -INFINITY, -INFINITY, True, [0, 0])
    phases: defaultdict[int, list[Phase]] = defaultdict(lambda: [initial_phase])
    for edit in (call for call in calls if call["type"] == "edit"):
        exclusive_time = effective_time = edit["end"] + ENFORCEMENT_DEADLINE if edit["status"] == 200 else INFINITY
        if wait := waits.get(edit.get("epoch")):
            exclusive_time = min(exclusive_time, wait["end"])
            if not wait["response"]["fenced_hosts"]:
                effective_time = exclusive_time
        phases[edit["gate"]].append(Phase(edit["start"], exclusive_time, effective_time, **edit["state"]))
    for gate in phases:
        phases[gate] = merge_phases(phases[gate])
    return phases


def orient_phases(flow: Flow, phases: list[Phase], initiator: int) -> list[Phase]:
    """Returns the verdicts of `flow` if `initiator` opened it: rule edits concern only what the client opens."""
    if initiator != CLIENT:
        denies_both = flow.pair.mechanism is Mechanism.REPLACEMENT or flow.pair.is_routed
        phases = [phase._replace(allowed=flow.pair.allows_opposite_direction and (phase.allowed or not denies_both))
                  for phase in phases]
    return merge_phases(phases)
