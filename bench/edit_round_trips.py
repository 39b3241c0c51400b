#!/usr/bin/python3
"""Times one deny at a time when machines are a round trip apart. Run it under `sudo unshare --net` after `make build`.

The slope between two round trips is the number of serial round trips on each path.
"""

import argparse
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from control_plane import wait_for_leader_placement  # noqa: E402
from delayed_cluster import DelayedCluster  # noqa: E402
from support.api import ApiClient, Json, get_path  # noqa: E402
from support.connection import Connection  # noqa: E402
from support.control_plane import find_active_controller  # noqa: E402
from support.vm import Tenant  # noqa: E402

# The client and the switch are on the caller's machine.
TOPOLOGY = """
simulated_hosts: false
workers: 1
machines:
  - {addresses: [10.88.1.1, 10.88.2.1, 10.88.3.1], roles: [etcd, controller]}
  - {addresses: [10.88.4.1, 10.88.5.1, 10.88.6.1], roles: [relay]}
  - {addresses: 10.88.7.1, roles: [leaf], rack: rack}
  - {addresses: 10.88.0.1, hosts: 1, rack: rack}
"""
EDIT_COUNT = 40
PROBE_INTERVAL_SECONDS = 0.0002
PROBE_TIMEOUT_SECONDS = 0.05
RULES_PATH = get_path("security_group_rule")


class DenyTimer:
    """Each `time_` method creates the deny, and returns the seconds from its request to some event."""

    def __init__(self, cluster: DelayedCluster) -> None:
        tenant = Tenant(cluster)
        group_id = tenant.create_open_security_group()
        self.connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(0, [group_id])).open()
        self.body: Json = {"security_group_rule": {
            "security_group_id": group_id, "direction": "ingress", "action": "deny", "priority": 1}}
        wait_for_leader_placement(cluster)
        url = "https://" + cluster.get_node(find_active_controller(cluster))["service_address"]
        self.api = ApiClient([url], tenant.api.ca_file, tenant.api.token)
        self.pool = ThreadPoolExecutor(1)
        self.rule_id = ""

    def time_acknowledgement(self, headers: dict[str, str] | None = None) -> float:
        start_time = time.monotonic()
        self.rule_id = self.api.request("POST", RULES_PATH, self.body, headers).body["security_group_rule"]["id"]
        return time.monotonic() - start_time

    def time_last_packet(self) -> float:
        start_time = last_time = time.monotonic()
        result = self.pool.submit(self.time_acknowledgement)
        while self.connection.try_send(True, PROBE_TIMEOUT_SECONDS):
            last_time = time.monotonic()
            time.sleep(PROBE_INTERVAL_SECONDS)
        result.result()
        return last_time - start_time

    def time_separate_wait(self) -> float:
        start_time = time.monotonic()
        self.time_acknowledgement()
        self.api.wait_until_enforced()
        return time.monotonic() - start_time

    def time_write_with_wait(self) -> float:
        return self.time_acknowledgement({"X-Epochwall-Wait": "enforced"})

    def measure_median(self, time_event: Callable[[], float]) -> float:
        """Return milliseconds."""
        samples = []
        for _ in range(EDIT_COUNT):
            samples.append(time_event())
            self.api.delete_resource("security_group_rule", self.rule_id)
            self.api.wait_until_enforced()
        return 1000 * statistics.median(samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("round_trips", nargs="*", type=float, default=[2, 10], metavar="ROUND_TRIP_MS")
    for round_trip_ms in parser.parse_args().round_trips:
        with tempfile.TemporaryDirectory(prefix="epochwall-bench-") as directory:
            cluster = DelayedCluster(Path(directory), TOPOLOGY, round_trip_ms)
            try:
                cluster.start()
                timer = DenyTimer(cluster)
                events: dict[str, Callable[[], float]] = {
                    "last packet": timer.time_last_packet, "acknowledgement": timer.time_acknowledgement,
                    "write, then ?wait=enforced": timer.time_separate_wait,
                    "X-Epochwall-Wait": timer.time_write_with_wait}
                medians = [f"{name} {timer.measure_median(time_event):.1f}" for name, time_event in events.items()]
                print(f"round trip {round_trip_ms} ms, p50 ms: {'; '.join(medians)}", flush=True)
            finally:
                cluster.stop()


if __name__ == "__main__":
    main()
