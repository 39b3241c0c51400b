"""The measurements. Each function returns its figures by name."""

import json
import math
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path

import time_connects
from epochwall_testbed import EpochwallTestbed
from load_driver import Figures, Report, Testbed, find_peak, finish_load
from support.flow_logs import LOGS_PATH
from support.programs import BUILD_DIRECTORY

CONNECTION_COUNT = 50_000
MAX_HANDSHAKE_COUNT = 1_500_000  # Their entries and replicas fit in a table of the default size.
CLOSED_TIMEOUT_SECONDS = 30
LEASE_SECONDS = 2


def measure_roofline(core_count: int) -> Figures:
    figures = {}
    for size, segment_count in ((100, 1), (100, 32), (1400, 32)):
        command = [str(BUILD_DIRECTORY / "bin" / "udp-roofline"), str(size), "32", str(segment_count)]
        processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(core_count)]
        figures[f"{size} B x {segment_count}, Mpps"] = sum(float(process.communicate()[0]) for process in processes)
    return figures


def summarize_step(step: Report | None, unit: str = "Mpps") -> Figures:
    """`cores` is the CPU time of host 0's switch. Latency is one way, through two switches."""
    if step is None:
        return {unit: 0}
    return {unit: step["packets_per_second"] / 1e6, "cores": step["cpu_seconds"] / step["send_seconds"],
            "p50 us": step["p50_us"], "p99 us": step["p99_us"], "lost": step["lost"], "reordered": step["reordered"],
            **{key.replace("_", " "): step[key] for key in ("failed_below", "omitted_record_share") if key in step}}


def measure_peak(testbed: Testbed, first_rate: float, max_p99_us: float = math.inf, **options: object) -> Figures:
    testbed.open_connections(CONNECTION_COUNT)
    return summarize_step(find_peak(lambda rate: testbed.run_load(rate=rate, **options), first_rate, max_p99_us))


def measure_at_rate(testbed: Testbed, rate: float, seconds: float = 2, **options: object) -> Figures:
    testbed.open_connections(CONNECTION_COUNT)
    return summarize_step(testbed.run_load(rate=rate, seconds=seconds, **options))


def run_handshakes(start_testbed: Callable[[], AbstractContextManager[Testbed]], rate: float) -> Report:
    """Open connections for half a second, on switches with nearly empty tables."""
    with start_testbed() as testbed:
        time.sleep(LEASE_SECONDS)  # Until then, packets from the new ports are recorded as after a migration.
        testbed.open_connections(8000)
        step = testbed.run_load(phase="handshake", first_connection=testbed.connection_count, rate=rate,
                                connection_count=min(int(rate / 2), MAX_HANDSHAKE_COUNT))
        if isinstance(testbed, EpochwallTestbed):
            written_count, omitted_count = testbed.count_flow_records()
            if written_count:
                step["omitted_record_share"] = omitted_count / (written_count + omitted_count)
        return step


def measure_log_cost(testbed: EpochwallTestbed, run_step: Callable[[], Report], round_count: int = 15) -> Figures:
    """Run steps with and without a flow log in turn, and compare the CPU time of the switch, with its writer."""
    [log] = testbed.api.call("GET", LOGS_PATH)["logs"]
    start_counts = testbed.count_flow_records()
    ratios = []
    for _ in range(round_count):
        rates = {}
        for is_enabled in False, True:
            testbed.api.call("PUT", f"{LOGS_PATH}/{log['id']}", {"log": {"enabled": is_enabled}})
            time.sleep(0.5)  # The switch scans its connections.
            rates[is_enabled] = run_step()["packets_per_cpu_second"]
        ratios.append(100 * (rates[False] / rates[True] - 1))
    written_count, omitted_count = (now - start for now, start in zip(testbed.count_flow_records(), start_counts))
    quartiles = statistics.quantiles(ratios)
    return {"% more CPU time": quartiles[1], "first quartile": quartiles[0], "third quartile": quartiles[2],
            "records": written_count, "omitted": omitted_count}


def open_more_connections(testbed: Testbed, rate: float) -> Report:
    count = int(rate / 4)
    testbed.connection_count += count
    return testbed.run_load(phase="handshake", first_connection=testbed.connection_count - count, rate=rate,
                            connection_count=count)


def measure_edit(testbed: EpochwallTestbed, rate: float, prefix_count: int, **options: object) -> Figures:
    """One edit adds `prefix_count` prefixes, and makes every entry stale. Compares 750 ms before and after it."""
    prefixes = testbed.prepare_prefixes(prefix_count)
    start_count = testbed.get_metric("switch_revalidations_total")
    load = testbed.start_load(rate=rate, seconds=2, window_ms=250, **options)
    time.sleep(1.03)
    testbed.add_addresses(prefixes)
    report = finish_load(load)
    revalidation_count = testbed.get_metric("switch_revalidations_total") - start_count
    assert revalidation_count > 0, "the edit made no entry stale"
    periods = {"before": report["windows"][1:4], "after": report["windows"][4:7]}
    return {"offered Mpps": rate / 1e6, "lost": report["lost"], "revalidations": revalidation_count,
            **{f"{label} ms {period}": max(window[key] for window in windows) / 1e3
               for label, key in (("p99.9", "p999_us"), ("max", "max_us"), ("pause", "max_gap_us"))
               for period, windows in periods.items()}}


def read_memory_megabytes(process_id: int) -> Figures:
    text = Path(f"/proc/{process_id}/smaps_rollup").read_text()
    return {name: int(size) / 1024 for name, size in re.findall(r"(\w+): +(\d+) kB", text)}


def measure_idle(testbed: EpochwallTestbed, seconds: float = 10) -> Figures:
    """Proportional memory divides the shared libraries among the cluster's processes."""
    testbed.open_connections(20_000)
    time.sleep(1)
    start_cpu_seconds = get_cpu_seconds(testbed.get_process_id())
    time.sleep(seconds)
    memory = read_memory_megabytes(testbed.get_process_id())
    return {"% of a core": (get_cpu_seconds(testbed.get_process_id()) - start_cpu_seconds) / seconds * 100,
            "resident MB": memory["Rss"], "proportional MB": memory["Pss"]}


def get_cpu_seconds(process_id: int) -> float:
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")) / 1e9


def get_total_memory_bytes(testbed: EpochwallTestbed) -> float:
    """Return the private and shared memory of all switches."""
    cluster = testbed.cluster
    return sum(read_memory_megabytes(cluster.get_process_id(name))["Anonymous"] * 2**20
               + cluster.get_segment_path(name).stat().st_blocks * 512 for name in cluster.get_node_names("switch"))


def measure_entry_memory(testbed: EpochwallTestbed, connection_count: int = 1_000_000) -> Figures:
    """A connection has an entry at each end, and each entry has a replica on every other switch."""
    start_count, start_size = testbed.connection_count, get_total_memory_bytes(testbed)
    testbed.open_connections(connection_count)
    testbed.cluster.wait_until_replicated()
    added_count, growth = connection_count - start_count, get_total_memory_bytes(testbed) - start_size
    testbed.run_load(phase="reset", first_connection=start_count, connection_count=added_count, rate=testbed.open_rate)
    time.sleep(2 * CLOSED_TIMEOUT_SECONDS)
    return {"bytes per connection": growth / added_count,
            "bytes per copy of an entry": growth / (2 * added_count * len(testbed.hosts)),
            "% kept after expiry": (get_total_memory_bytes(testbed) - start_size) / growth * 100}


def restart_under_load(testbed: EpochwallTestbed, kind: str) -> Report:
    """`kind` is planned, killed or wiped."""
    cluster = testbed.cluster
    cluster.wait_until_switches_recovered()
    load = testbed.start_load(rate=20_000, seconds=2, zipf_exponent=0, process_id=0)
    time.sleep(0.1)
    if kind == "planned":
        cluster.run_command("node", "restart", "switch-0")
        return finish_load(load)
    # As a service manager would, without the time that the CLI takes to load.
    command = Path(f"/proc/{testbed.get_process_id()}/cmdline").read_text().split("\0")[:3]
    cluster.kill_nodes("switch-0")
    if kind == "wiped":
        cluster.wipe_nodes("switch-0")
    process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        report = finish_load(load)
        cluster.wait_until_switches_recovered()
        return report
    finally:
        process.kill()
        process.wait()
        cluster.start_nodes("switch-0")


def measure_restart(testbed: EpochwallTestbed, connection_count: int, kind: str) -> Figures:
    testbed.open_connections(connection_count)
    reports = [restart_under_load(testbed, kind) for _ in range(3)]
    delays = [report["max_us"] / 1e3 for report in reports]
    return {"lost packets": sum(report["lost"] for report in reports),
            "longest delay, median ms": statistics.median(delays), "longest delay, max ms": max(delays)}


def measure_connect(testbed: EpochwallTestbed, server_host_index: int) -> Figures:
    with ExitStack() as stack:
        client, server = testbed.attach_guest(stack, 0), testbed.attach_guest(stack, server_host_index)
        server.namespace.start_server(time_connects.PORT, sys.executable, time_connects.__file__)
        result = client.namespace.run(sys.executable, time_connects.__file__, server.address)
    return json.loads(result.stdout)
