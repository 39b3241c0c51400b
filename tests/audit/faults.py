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
from contextlib import suppress
from pathlib import Path

from tests.e2e.support.cluster import Cluster
from tests.e2e.support.threads import stop_thread

from .failure_table import CLOCK_STEP, STATE_LOSS_KINDS
from .fault_rounds import PROFILES, draw_gateway_failures, list_node_names
from .plan import BURST_SECONDS, Plan
from .record import Fault, Json

MIN_QUIET_SECONDS = 4
MAX_START_SPREAD = 2
CORRUPT_BYTE_COUNTS = (1, 30, 1000)
# Seconds. Certificates are valid from a day before their creation, keys last an hour, and history lasts 30 days.
CLOCK_OFFSETS = (0, -7200, -3, 3, 7200, 40 * 86400)
FIRST_ETCD_GROUP_ID = 61000
MAX_STEPPING_SECONDS = 2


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
        names = [name for name, node in self._nodes.items() if node["role"] != "host"]
        for name in names:
            self._get_clock_file(name).write_bytes(bytes(8))
        self._restart_nodes("kill", names, 0)

    def run(self, plan: Plan, profile: str) -> list[Fault]:
        draw_round, durations = PROFILES[profile]
        generator = random.Random(f"{plan.parameters.seed}/faults")
        gateway_generator = random.Random(f"{plan.parameters.seed}/gateway faults")
        faults: list[Fault] = []
        round_times = [start for start in plan.burst_times
                       if start + MAX_START_SPREAD + max(durations) + MIN_QUIET_SECONDS < plan.end_time]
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
                         generator.choice(durations)) for kind, names in drawn]
            schedule += [(kind, names, round_time + gateway_generator.uniform(0, spread),
                          gateway_generator.choice(durations))
                         for kind, names in draw_gateway_failures(list(self._nodes.values()), gateway_generator)]
            step_time = round_time + generator.uniform(-MIN_QUIET_SECONDS, MAX_START_SPREAD)
            if time.time() + MIN_QUIET_SECONDS > round_time:
                continue
            with ThreadPoolExecutor(max(1, len(schedule))) as executor:
                futures = [executor.submit(self._inject, *fault) for fault in schedule]
                sleep_until(step_time)
                if self._clock_library:
                    faults.append(self._step_clocks(offsets))
            faults += [future.result() for future in futures]
        return faults

    def upgrade_nodes(self, program: Path, plan: Plan) -> list[Fault]:
        """Follows the runbook. Half of the switches restart during one burst of opens, and the rest during the next."""
        def restart_nodes(names: list[str]) -> Fault:
            start = time.time()
            self._run_node_command(names[0], "restart", *names, "--batch-size", str(len(names)))
            return Fault("restart", names, start, time.time())

        self._program = program
        sleep_until(plan.burst_times[0])
        faults = [restart_nodes([name]) for role in ("etcd", "relay", "controller", "leaf")
                  for name in self._list_names(role)]
        for first_index in 0, 1:
            sleep_until(next((start for start in plan.burst_times if start > time.time()), 0))
            faults.append(restart_nodes(self._list_names("switch")[first_index::2]))
        return faults

    def list_exited_nodes(self) -> list[str]:
        def is_running(name: str) -> bool:
            command_line = Path(f"/proc/{self._read_pid(name)}/cmdline")
            return command_line.exists() and bool(command_line.read_bytes())

        return [name for name in self._nodes if not is_running(name)]

    def _list_names(self, role: str) -> list[str]:
        return list_node_names(list(self._nodes.values()), role)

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
        elif kind == "pause_worker":
            self._pause_worker(names[0], duration, random.Random(start_time))
        elif kind == "restart":
            for name in names:
                self._run_node_command(name, "restart", name)
        else:
            kill_time = self._restart_nodes(kind, names, duration)
            return Fault(kind, names, start, time.time(), kill_time - start)
        return Fault(kind, names, start, time.time())

    def _pause_worker(self, name: str, duration: float, generator: random.Random) -> None:
        """Steps a worker until it stalls a shard, so that it is paused at a random instruction under that lock."""
        cluster = Cluster(self._state_directory)
        worker_count = int(cluster.fetch_metrics(name)["epochwall_switch_workers"])
        with stop_thread(self._read_pid(name), f"worker-{generator.randint(1, worker_count)}") as step_thread:
            deadline = time.time() + MAX_STEPPING_SECONDS
            # A worker that is paused in a blocking lock can stop the control thread, which serves the metrics.
            with suppress(TimeoutError):
                while time.time() < deadline and not cluster.fetch_metrics(name)["epochwall_switch_stalled_shards"]:
                    step_thread(generator.randint(1, 300))
            time.sleep(duration)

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

    def _restart_nodes(self, kind: str, names: list[str], duration: float) -> float:
        """Returns the time by which all had exited."""
        processes = [os.pidfd_open(self._read_pid(name)) for name in names]
        self._send_signal(names, signal.SIGKILL)
        for process in processes:
            select.select([process], [], [])
            os.close(process)
        kill_time = time.time()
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
        return kill_time

    def _filter_packets(self, kind: str, names: list[str], duration: float) -> Fault:
        """API clients and VMs still reach the nodes, so that stale answers and deliveries would be seen."""
        peers = [node["address"] for name, node in self._nodes.items()
                 if name not in names and (kind == "isolate" or node["role"] in ("relay", "leaf"))]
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
