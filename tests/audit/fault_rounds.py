"""Draws the faults of one round, which overlap in time."""
import functools
import random

from .failure_table import STATE_LOSS_KINDS
from .plan import Plan
from .record import Json

Round = list[tuple[str, list[str]]]  # The kind and the nodes of each fault.
# In a round of independent faults: see docs/runbook.md.
MAX_STATE_LOSSES = {"switch": 3, "etcd": 1, "relay": 3, "controller": 3}


def list_node_names(nodes: list[Json], *roles: str) -> list[str]:
    return [node["name"] for node in nodes if node["role"] in roles]


def draw_failures(nodes: list[Json], plan: Plan, generator: random.Random) -> Round:
    list_names = functools.partial(list_node_names, nodes)
    draw = generator.random()
    if draw < 0.25:
        # Both ends of a pair, with more weight on those that have a bulk transfer.
        pair = generator.choice(plan.pairs + 3 * [flow.pair for flow in plan.flows if flow.is_bulk])
        host_ids = {f"host-{generator.choice(vm.hosts)}" for vm in pair.vms}
        kinds = generator.choice((["wipe"], ["wipe", "wipe"], ["wipe", "kill"], ["wipe", "old_files"]))
        return list(zip(kinds, ([node["name"]] for node in nodes
                                if node["role"] == "switch" and node["host_id"] in host_ids)))
    if draw < 0.45:
        first, second, third = ([name] for name in generator.sample(list_names("switch"), 3))
        silence = generator.choice(("kill", "pause", "isolate"))
        return generator.choice([
            [("wipe", first + second + third)],
            [("wipe", first), (silence, second)],
            [("wipe", first), (silence, second + third)],
            [("wipe", first), (silence, second), ("kill", list_names("controller"))],
            [("wipe", first), (silence, generator.sample(list_names("relay"), 2))],
            [(generator.choice(("wipe", "kill")), first), ("cut_off", first)],
        ])
    if draw < 0.7:
        two_switches = generator.sample(list_names("switch"), 2)
        two_relay_fault = (generator.choice(("kill", "pause", "isolate")), generator.sample(list_names("relay"), 2))
        return generator.choice([
            [("kill", list_names("switch"))],
            [("kill", list_names("controller", "etcd"))],
            [("kill", list_names(*MAX_STATE_LOSSES))],
            [(generator.choice(("wipe", "corrupt_files", "old_files")), two_switches)],
            [(generator.choice(("wipe", "wipe", "old_files")), generator.sample(list_names("etcd"), 2))],
            [("isolate", generator.sample(list_names("etcd"), 1))],
            [("cut_off", two_switches)],
            [("cut_off", two_switches), ("kill", list_names("controller"))],
            [two_relay_fault],
            [two_relay_fault, ("pause", generator.sample(list_names("etcd"), 2))],
        ])
    faults = []
    state_losses_left = dict(MAX_STATE_LOSSES)
    candidates = [node for node in nodes if node["role"] in MAX_STATE_LOSSES]
    for node in generator.sample(candidates, generator.randint(1, 4)):
        kinds = ["kill", "pause", "isolate"] + ["cut_off", "cut_off"] * (node["role"] == "switch")
        if state_losses_left[node["role"]]:
            kinds += ["wipe", "old_files"] + ["corrupt_files"] * (node["role"] == "switch")
        kind = generator.choice(kinds)
        state_losses_left[node["role"]] -= kind in STATE_LOSS_KINDS
        faults.append((kind, [node["name"]]))
    return faults


def draw_restarts(nodes: list[Json], plan: Plan, generator: random.Random) -> Round:
    """Hands over or kills some switches, while another switch, a leaf or the control plane may fail."""
    list_names = functools.partial(list_node_names, nodes)
    switches = generator.sample(list_names("switch"), plan.parameters.host_count)
    count = generator.choice((1, 2, len(switches) - 1, len(switches)))
    silence = generator.choice(("kill", "pause", "isolate"))
    others = [("wipe", switches[count:][:1]), ("wipe", switches[count:][:3]), (silence, switches[count:][:1]),
              ("cut_off", switches[:1]), ("kill", list_names("controller")), ("restart", list_names("controller")[:1]),
              (silence, generator.sample(list_names("relay"), generator.randint(1, 2)))]
    leaves = list_names("leaf")
    faults = [(generator.choice(("restart", "restart", "kill")), switches[:count]), generator.choice(others),
              (generator.choice((silence, "cut_off")), generator.sample(leaves, generator.randint(0, len(leaves))))]
    return [(kind, names) for kind, names in faults if names]


def draw_host_failures(nodes: list[Json], plan: Plan, generator: random.Random) -> Round:
    """Spares the controllers and their quorums, because a failover restarts a public address's quarantine."""
    kinds = ("kill", "pause", "isolate", "cut_off", "cut_off", "wipe", "wipe", "old_files", "restart")
    return [(generator.choice(kinds), [name])
            for name in generator.sample(list_node_names(nodes, "switch"), generator.randint(0, 2))]


def draw_worker_pauses(nodes: list[Json], plan: Plan, generator: random.Random) -> Round:
    """Pauses one worker of some switches, while another switch may fail. It needs `--workers` of at least 2."""
    other, *paused = generator.sample(list_node_names(nodes, "switch"), generator.randint(2, 4))
    return [(generator.choice(("pause_worker", "wipe", "kill", "restart", "cut_off")), [other]),
            *(("pause_worker", [name]) for name in paused)]


def draw_gateway_failures(nodes: list[Json], generator: random.Random) -> Round:
    """These join each round of any profile."""
    names = list_node_names(nodes, "gateway")
    kinds = ("kill", "kill", "pause", "pause", "isolate", "cut_off", "wipe", "old_files", "restart")
    count = min(len(names), generator.choice((0, 1, 1, 1, len(names))))
    return [(generator.choice(kinds), [name]) for name in generator.sample(names, count)]


# Each profile's rounds, and the durations of its faults in seconds.
PROFILES = {"failures": (draw_failures, (0.1, 1, 2.5, 4, 7)), "restarts": (draw_restarts, (0.1, 0.5, 1, 1.5, 4)),
            "hosts": (draw_host_failures, (0.1, 1, 2.5, 4, 7)), "workers": (draw_worker_pauses, (0.1, 1, 2.5, 4, 5))}
