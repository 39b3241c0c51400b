"""A seeded fault schedule for a local cluster. The caller must be in a private network namespace."""
import os
import random
import re
import select
import shutil
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .failure_table import CLOCK_STEP, STATE_LOSS_KINDS
from .plan import BURST_SECONDS, Plan
from .record import Fault, Json

# In a round of independent faults: see docs/runbook.md.
MAX_STATE_LOSSES = {"switch": 3, "etcd": 1, "relay": 3, "controller": 3}
MIN_QUIET_SECONDS = 4
MAX_START_SPREAD = 2
DURATIONS = (0.1, 1, 2.5, 4, 7)
CORRUPT_BYTE_COUNTS = (1, 30, 1000)
# Seconds. Certificates are valid from a day before their creation, keys last an hour, and history lasts 30 days.
CLOCK_OFFSETS = (0, -7200, -3, 3, 7200, 40 * 86400)
FIRST_ETCD_GROUP_ID = 61000


def draw_round(nodes: list[Json], plan: Plan, generator: random.Random) -> list[tuple[str, list[str]]]:
    """Returns the kinds and nodes of faults that overlap in time."""
    def list_names(*roles: str) -> list[str]:
        return [node["name"] for node in nodes if node["role"] in roles]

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


def corrupt_files(directory: Path, generator: random.Random) -> None:
    """Flips bits in bytes that are in use, which are taken to be those that are not zero."""
    for path in sorted(path for path in directory.rglob("*") if path.is_file()):
        content = path.read_bytes()
        offsets = [match.start() for match in re.finditer(b"[^\0]", content)]
        with path.open("r+b") as file:
            for offset in generator.sample(offsets, min(len(offsets), generator.choice(CORRUPT_BYTE_COUNTS))):
                os.pwrite(file.fileno(), bytes([content[offset] ^ 1 << generator.randrange(8)]), offset)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def can_change_group() -> bool:
    """Returns False in a user namespace that maps a single group ID."""
    mappings = Path("/proc/self/gid_map").read_text().splitlines()
    return any(int(mapping.split()[2]) > FIRST_ETCD_GROUP_ID for mapping in mappings)


class FaultInjector:
    def __init__(self, program: Path, state_directory: Path, nodes: list[Json], clock_library: Path | None) -> None:
        self._program = program
        self._clock_library = clock_library
        self._state_directory = state_directory
        self._nodes = {node["name"]: node for node in nodes}
        # etcd does not bind the sockets that it opens to its peers, so only their group ID tells the members apart.
        self._group_ids = {node["name"]: FIRST_ETCD_GROUP_ID + index for index, node in enumerate(nodes)
                           if node["role"] == "etcd" and can_change_group()}

    def prepare_nodes(self) -> None:
        """Restarts the nodes with their group IDs and clock files."""
        names = [name for name, node in self._nodes.items() if node["role"] in MAX_STATE_LOSSES]
        for name in names:
            self._get_clock_file(name).write_bytes(bytes(8))
        self._restart_nodes("kill", names, 0)

    def run(self, plan: Plan) -> list[Fault]:
        generator = random.Random(f"{plan.parameters.seed}/faults")
        faults: list[Fault] = []
        round_times = [start for start in plan.burst_times
                       if start + MAX_START_SPREAD + max(DURATIONS) + MIN_QUIET_SECONDS < plan.end_time]
        for round_time in round_times:
            drawn = draw_round(list(self._nodes.values()), plan, generator)
            if round_time == round_times[-1] and generator.random() < 0.25:
                # No copy remains. P2 ends for open connections, so this comes last.
                drawn = [("wipe", self._list_names("switch"))]
            stepped_names = [name for name, node in self._nodes.items()
                             if node["role"] in ("controller", "relay", "switch") and generator.random() < 0.4]
            offsets = {name: generator.choice(CLOCK_OFFSETS) for name in stepped_names}
            spread = generator.choice((BURST_SECONDS, BURST_SECONDS, MAX_START_SPREAD))
            schedule = [(kind, names, round_time + generator.uniform(BURST_SECONDS / 4, spread),
                         generator.choice(DURATIONS)) for kind, names in drawn]
            step_time = round_time + generator.uniform(-MIN_QUIET_SECONDS, MAX_START_SPREAD)
            if time.time() + MIN_QUIET_SECONDS > round_time:
                continue
            with ThreadPoolExecutor(len(drawn)) as executor:
                futures = [executor.submit(self._inject, *fault) for fault in schedule]
                sleep_until(step_time)
                if self._clock_library:
                    faults.append(self._step_clocks(offsets))
            faults += [future.result() for future in futures]
        return faults

    def upgrade_nodes(self, program: Path, plan: Plan) -> list[Fault]:
        """Follows CHANGELOG.md. The switches restart during a burst of opens."""
        def restart_nodes(names: list[str]) -> Fault:
            start = time.time()
            self._run_node_command(names[0], "restart", *names, "--batch-size", str(len(names)))
            return Fault("kill", names, start, time.time())

        self._program = program
        sleep_until(plan.burst_times[0])
        faults = [restart_nodes([name]) for role in ("etcd", "relay", "controller") for name in self._list_names(role)]
        sleep_until(next((start for start in plan.burst_times if start > time.time()), 0))
        return [*faults, restart_nodes(self._list_names("switch"))]

    def list_exited_nodes(self) -> list[str]:
        def is_running(name: str) -> bool:
            command_line = Path(f"/proc/{self._read_pid(name)}/cmdline")
            return command_line.exists() and bool(command_line.read_bytes())

        return [name for name in self._nodes if not is_running(name)]

    def _list_names(self, role: str) -> list[str]:
        return [name for name, node in self._nodes.items() if node["role"] == role]

    def _inject(self, kind: str, names: list[str], start_time: float, duration: float) -> Fault:
        if kind == "old_files":
            for name in names:
                directory = self._nodes[name]["state_dir"]
                # Files may vanish during the copy, as they may under any backup tool.
                subprocess.run(["cp", "-aL", "--sparse=always", directory, directory + ".old"], check=False)
        sleep_until(start_time)
        if kind in ("isolate", "cut_off"):
            return self._filter_packets(kind, names, duration)
        start = time.time()
        if kind == "pause":
            self._send_signal(names, signal.SIGSTOP)
            time.sleep(duration)
            self._send_signal(names, signal.SIGCONT)
        else:
            self._restart_nodes(kind, names, duration)
        return Fault(kind, names, start, time.time())

    def _get_clock_file(self, name: str) -> Path:
        return self._state_directory / f"{name}.clock"

    def _step_clocks(self, offsets: dict[str, int]) -> Fault:
        """Each offset stays until its node's next step."""
        start = time.time()
        for name, offset in offsets.items():
            with self._get_clock_file(name).open("r+b") as file:
                file.write(struct.pack("q", offset * 10**9))
        return Fault(CLOCK_STEP, [f"{name}{offset:+}s" for name, offset in offsets.items()], start, time.time())

    def _start_node(self, name: str, kind: str) -> None:
        must_rejoin = self._nodes[name]["role"] == "etcd" and kind in STATE_LOSS_KINDS
        self._run_node_command(name, "start", name, *["--no-wait"] * must_rejoin)

    def _run_node_command(self, name: str, *arguments: str) -> None:
        """The nodes that it starts get the clock file and group ID of `name`."""
        environment = dict(os.environ)
        if self._clock_library:
            environment |= {"LD_PRELOAD": str(self._clock_library),
                            "EPOCHWALL_AUDIT_CLOCK_FILE": str(self._get_clock_file(name))}
        subprocess.run([self._program, "node", *arguments, "--state-dir", self._state_directory], check=True,
                       stdout=subprocess.DEVNULL, env=environment, group=self._group_ids.get(name))

    def _read_pid(self, name: str) -> int:
        return int(Path(self._nodes[name]["pid_file"]).read_text().split()[0])

    def _send_signal(self, names: list[str], signal_number: int) -> None:
        for name in names:
            os.kill(self._read_pid(name), signal_number)

    def _restart_nodes(self, kind: str, names: list[str], duration: float) -> None:
        processes = [os.pidfd_open(self._read_pid(name)) for name in names]
        self._send_signal(names, signal.SIGKILL)
        for process in processes:
            select.select([process], [], [])
            os.close(process)
        time.sleep(duration)
        for name in names:
            directory = self._nodes[name]["state_dir"]
            if kind == "corrupt_files":
                corrupt_files(Path(directory), random.Random(f"{name}/{duration}"))
            elif kind == "old_files":
                shutil.rmtree(directory)
                os.rename(directory + ".old", directory)
            elif kind == "wipe":
                shutil.rmtree(directory)
                os.mkdir(directory, 0o700)
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(self._start_node, names, [kind] * len(names)))

    def _filter_packets(self, kind: str, names: list[str], duration: float) -> Fault:
        """API clients and VMs still reach the nodes, so that stale answers and deliveries would be seen."""
        peers = [node["address"] for name, node in self._nodes.items()
                 if name not in names and (kind == "isolate" or node["role"] == "relay")]
        if self._nodes[names[0]]["role"] == "etcd":
            peers.append("127.0.0.1")  # The source of the other members' connections.
        inside = ", ".join(self._nodes[name]["address"] for name in names)
        outside = ", ".join(peers)
        table = "ip audit_" + names[0].replace("-", "_")
        rules = (f"table {table} {{ chain input {{ type filter hook input priority 0;\n"
                 f"ip saddr {{ {inside} }} ip daddr {{ {outside} }} drop\n"
                 f"ip saddr {{ {outside} }} ip daddr {{ {inside} }} drop\n}}\n}}\n")
        for group_id in (self._group_ids[name] for name in names if name in self._group_ids):
            rules += (f"add chain {table} output {{ type filter hook output priority 0; }}\n"
                      f"add rule {table} output meta skgid {group_id} ip daddr {{ {outside} }} ct mark set {group_id}\n"
                      f"add rule {table} input ct mark {group_id} drop\n")
        start = time.time()
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        certain_start = time.time()
        time.sleep(duration)
        certain_end = time.time()
        subprocess.run(["nft", f"delete table {table}"], check=True)
        end = time.time()
        return Fault(kind, names, start, end, max(certain_start - start, end - certain_end))
