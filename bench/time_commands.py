#!/usr/bin/python3
"""Times the CLI's API commands, for one project of a running cluster.

    epochwall up --state-dir DIR --hosts 500
    epochwall bench --state-dir DIR --workload bench/workloads/large-tenant.json &
    bench/time_commands.py DIR      # once the workload's load has started

It acts for the project with the most ports, and ends by rolling back its own edits, so nothing else may edit meanwhile.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

PROGRAM = Path(__file__).resolve().parents[1] / "build/bin/epochwall"
OWN_GROUPS = {"security_groups": {"timing": {"rules": [
    {"protocol": "tcp", "dst_port": port, "remote_ip": "192.0.2.0/24"} for port in range(1, 101)]}}}


class Timer:
    def __init__(self, state_directory: str, repeat_count: int) -> None:
        self.environment = {"EPOCHWALL_STATE_DIR": state_directory, "PATH": os.environ["PATH"]}
        self.repeat_count = repeat_count

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run([str(PROGRAM), *map(str, arguments)], env=self.environment, text=True,
                                capture_output=True)
        if result.returncode != 0 and arguments[0] != "status":
            raise SystemExit(f"{arguments}: {result.stderr}")
        print(result.stderr[:300], end="")
        return result.stdout

    def time_command(self, label: str, *arguments: object, once: bool = False) -> str:
        durations = []
        for _ in range(1 if once else self.repeat_count):
            start = time.monotonic()
            output = self.run_command(*arguments)
            durations.append((time.monotonic() - start) * 1000)
        print(f"{label:<40} median {statistics.median(durations):6.0f} ms   max {max(durations):6.0f} ms", flush=True)
        return output


def time_inspection(timer: Timer, ports: list[dict[str, str]]) -> None:
    print("connections:", timer.time_command("connections --count", "connections", "--count").strip())
    timer.time_command("connections", "connections")
    timer.time_command("connections --limit 10000", "connections", "--limit", 10000)
    timer.time_command("connections --port", "connections", "--port", ports[0]["id"])
    timer.time_command("trace", "trace", ports[0]["id"], ports[-1]["id"], "--dst-port", 80)
    timer.time_command("drops", "drops")
    timer.time_command("rule list --hits", "rule", "list", "--hits")
    timer.time_command("port list", "port", "list")


def time_edits(timer: Timer, group_id: str, directory: Path) -> None:
    denial = json.loads(timer.time_command("rule add --dry-run (deny all)", "rule", "add", group_id, "--egress",
                                           "--action", "deny", "--priority", 0, "--dry-run", "--json"))
    print("would cut:", denial["denied_connection_count"], "on", denial["host_count"], "hosts")
    exported = directory / "exported.yaml"
    exported.write_text(timer.time_command("export", "export"))
    timer.time_command(f"apply --dry-run ({exported.stat().st_size // 1000} kB export)", "apply", "-f", exported,
                       "--dry-run")
    own = directory / "own.yaml"
    own.write_text(json.dumps(OWN_GROUPS))
    applied = json.loads(timer.time_command("apply --wait (100 rules)", "apply", "-f", own, "--wait", "--json",
                                            once=True))
    timer.time_command("apply (no changes)", "apply", "-f", own)
    timer.time_command("rule add --wait", "rule", "add", "timing", "--protocol", "udp", "--wait", once=True)
    timer.time_command("history", "history")
    timer.time_command("diff", "diff", applied["epoch"] - 1)
    timer.time_command("wait", "wait", applied["epoch"])
    timer.time_command("rollback --wait", "rollback", applied["epoch"] - 1, "--wait", once=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("state_directory")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    timer = Timer(options.state_directory, options.repeat_count)
    timer.time_command("status", "status")
    timer.time_command("host list", "host", "list")
    timer.time_command("project list", "project", "list")
    all_ports = json.loads(timer.run_command("port", "list", "--json"))["ports"]
    project_id = Counter(port["project_id"] for port in all_ports).most_common(1)[0][0]
    ports = [port for port in all_ports if port["project_id"] == project_id]
    print("ports:", len(ports))
    timer.environment["OS_TOKEN"] = json.loads(
        timer.run_command("token", "create", "--project", project_id, "--expires-in", 3600, "--json"))["token"]
    time_inspection(timer, ports)
    with tempfile.TemporaryDirectory() as directory:
        time_edits(timer, Counter(group for port in ports for group in port["security_groups"]).most_common(1)[0][0],
                   Path(directory))


if __name__ == "__main__":
    main()
