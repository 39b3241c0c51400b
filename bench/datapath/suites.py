"""The suites, each of which measures one system with one worker count."""

import dataclasses
import math
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial

import applications
import cases
from epochwall_testbed import EpochwallTestbed
from ethernet_testbed import EthernetTestbed
from floods import measure_floods
from guests import GuestPair, disable_offloads
from load_driver import FEW_PEER_COUNT, Figures, Layout, Results, Testbed, find_peak, reserve_load_cores
from support.traffic import edit_continuously

SCATTERED_PEER_COUNT = 512
STREAM_COUNT = 16


@dataclasses.dataclass(frozen=True)
class System:
    start_testbed: Callable[[Layout], AbstractContextManager[Testbed]] | None = None
    # Takes the worker count and the number of pairs.
    connect_guests: Callable[[int, int], AbstractContextManager[list[GuestPair]]] | None = None
    first_rate: float = 2e6  # With one worker: where the search for the peak with small packets starts.
    has_workers: bool = True


@dataclasses.dataclass(frozen=True)
class Setup:
    system: System
    worker_count: int
    peer_count: int | None = None  # Replaces the suite's.
    rate: float | None = None  # Replaces the search for the peak.
    seconds: float = 2  # For `rate`.

    @property
    def first_rate(self) -> float:
        return self.system.first_rate * math.sqrt(self.worker_count)

    @contextmanager
    def start_testbed(self, peer_count: int = FEW_PEER_COUNT, **options: bool) -> Iterator[Testbed]:
        assert self.system.start_testbed
        layout = Layout(self.worker_count, self.peer_count or peer_count, **options)
        with reserve_load_cores(layout), self.system.start_testbed(layout) as testbed:
            yield testbed

    def start_scattered_testbed(self) -> AbstractContextManager[Testbed]:
        return self.start_testbed(SCATTERED_PEER_COUNT, has_cheap_peers=True)

    @contextmanager
    def start_epochwall(self, **options: bool) -> Iterator[EpochwallTestbed]:
        with self.start_testbed(**options) as testbed:
            assert isinstance(testbed, EpochwallTestbed)
            yield testbed

    def connect_guests(self, pair_count: int) -> AbstractContextManager[list[GuestPair]]:
        assert self.system.connect_guests
        return self.system.connect_guests(self.worker_count, pair_count)

    def measure_peak(self, testbed: Testbed, **options: float) -> Figures:
        if self.rate:
            return cases.measure_at_rate(testbed, self.rate, self.seconds, **options)
        return cases.measure_peak(testbed, self.first_rate, **options)


def run_roofline_suite(setup: Setup) -> Results:
    yield "one receive and one send", cases.measure_roofline(setup.worker_count)


def run_small_suite(setup: Setup) -> Results:
    with setup.start_testbed() as testbed:
        yield "peak", setup.measure_peak(testbed)


def run_mixed_suite(setup: Setup) -> Results:
    with setup.start_testbed() as testbed:
        yield "peak", setup.measure_peak(testbed, mixed_sizes=True)


def run_routed_suite(setup: Setup) -> Results:
    for case, is_routed in (("peak within a network", False), ("peak across a router", True)):
        with setup.start_testbed(is_routed=is_routed) as testbed:
            yield case, setup.measure_peak(testbed)


def run_busy_vm_suite(setup: Setup) -> Results:
    with setup.start_testbed(has_one_vm=True) as testbed:
        yield "peak", setup.measure_peak(testbed)


def run_scattered_suite(setup: Setup) -> Results:
    """Batches by peer grow with the backlog, so a rate means little without the latency that it costs."""
    with setup.start_scattered_testbed() as testbed:
        for rate in [setup.rate] if setup.rate else [1e5, 1e6]:
            yield f"{rate / 1e6:g} Mpps offered", cases.measure_at_rate(testbed, rate, setup.seconds)
        if not setup.rate:
            yield "peak with p99 under 1 ms", cases.measure_peak(testbed, 250_000, max_p99_us=1000)


def run_handshake_suite(setup: Setup) -> Results:
    run_step = partial(cases.run_handshakes, setup.start_testbed)
    step = run_step(setup.rate) if setup.rate else find_peak(run_step, setup.first_rate / 10, max_p99_us=5000)
    yield "peak with p99 under 5 ms", cases.summarize_step(step, "M/s")


def run_latency_suite(setup: Setup) -> Results:
    with setup.start_testbed(is_light_load=True) as testbed:
        for rate in [setup.rate] if setup.rate else [1e3, 1e5]:
            yield f"{rate / 1e3:g} kpps", cases.measure_at_rate(testbed, rate, setup.seconds)


def run_tcp_suite(setup: Setup) -> Results:
    with setup.connect_guests(8) as pairs:
        yield "1 stream", applications.measure_tcp_streams(pairs, 1)
        yield f"{STREAM_COUNT} streams, 1 pair", applications.measure_tcp_streams(pairs[:1], STREAM_COUNT)
        name = f"{STREAM_COUNT} streams, {len(pairs)} pairs"
        yield name, applications.measure_tcp_streams(pairs, STREAM_COUNT)
        for pair in pairs:
            for guest in pair:
                disable_offloads(guest)
        yield f"{name}, no offloads", applications.measure_tcp_streams(pairs, STREAM_COUNT)


def run_stream_suite(setup: Setup) -> Results:
    with setup.connect_guests(8) as pairs:
        yield f"{STREAM_COUNT} streams, {len(pairs)} pairs", applications.measure_tcp_streams(pairs, STREAM_COUNT)


def run_http_suite(setup: Setup) -> Results:
    with setup.connect_guests(1) as [pair]:
        yield from applications.measure_http(*pair, client_counts=[64])


def run_application_suite(setup: Setup) -> Results:
    with setup.connect_guests(1) as [pair]:
        yield from applications.measure_postgresql(*pair)
        yield from applications.measure_redis(*pair)
        yield from applications.measure_http(*pair)


def run_storm_suite(setup: Setup) -> Results:
    with setup.start_epochwall() as testbed:
        testbed.enlarge_policy(rule_count=1000, prefix_count=50_000)
        testbed.open_connections(1_000_000)
        for traffic, exponent in (("Zipf", 0.9), ("uniform", 0)):
            peak_rate = setup.rate or setup.measure_peak(testbed, zipf_exponent=exponent)["Mpps"] * 1e6
            yield f"{traffic}, 70% of peak", cases.measure_edit(testbed, 0.7 * peak_rate, 1, zipf_exponent=exponent)
        # This load builds no queue, so the longest delay is a pause.
        for prefix_count in (1, 30_000):
            yield f"light load, edit of {prefix_count:,}", cases.measure_edit(testbed, 50_000, prefix_count)


def run_logging_suite(setup: Setup) -> Results:
    rate = setup.rate or setup.first_rate / 2
    with setup.start_epochwall() as testbed:
        testbed.open_connections(cases.CONNECTION_COUNT)
        yield "packets", cases.measure_log_cost(testbed, lambda: testbed.run_load(rate=rate, seconds=0.5))
        yield "handshakes", cases.measure_log_cost(testbed, lambda: cases.open_more_connections(testbed, rate / 10))


def run_edit_suite(setup: Setup) -> Results:
    """Each edit makes every entry stale."""
    rate = setup.rate or setup.first_rate
    with setup.start_testbed() as testbed:
        assert isinstance(testbed, EthernetTestbed)
        yield "first 4 s", cases.measure_at_rate(testbed, rate, 4)
        yield "no edits", cases.measure_at_rate(testbed, rate, setup.seconds)
        with edit_continuously(testbed.policy.tenant, testbed.policy.group_id, interval=0.18):
            yield "10 edits/s", cases.measure_at_rate(testbed, rate, setup.seconds)


def run_idle_suite(setup: Setup) -> Results:
    with setup.start_epochwall(is_light_load=True) as testbed:
        yield "20,000 entries", cases.measure_idle(testbed)


def run_memory_suite(setup: Setup) -> Results:
    with setup.start_epochwall(is_light_load=True) as testbed:
        testbed.open_connections(20_000)
        yield "growth to 1M entries", cases.measure_entry_memory(testbed)


def run_restart_suite(setup: Setup) -> Results:
    with setup.start_epochwall(is_light_load=True) as testbed:
        for count in (50_000, 250_000, 2_000_000):
            for kind in ("planned", "killed", "wiped"):
                yield f"{count:,} entries, {kind}", cases.measure_restart(testbed, count, kind)


def run_connect_suite(setup: Setup) -> Results:
    with setup.start_epochwall() as testbed:
        yield "same host", cases.measure_connect(testbed, 0)
        yield "two hosts", cases.measure_connect(testbed, 1)


def run_flood_suite(setup: Setup) -> Results:
    with setup.start_epochwall(is_light_load=True) as testbed:
        yield from measure_floods(testbed)


EPOCHWALL_SYSTEMS = ["epochwall", "baseline"]
LOGGING_SYSTEMS = ["logged", "unlimited"]
PACKET_SYSTEMS = [*EPOCHWALL_SYSTEMS, "ovs", "null", "loopback"]
GUEST_SYSTEMS = [*EPOCHWALL_SYSTEMS, "ovs", "kernel", "tuned", "wireguard", "ethernet", "cached"]

# Each suite, and the systems that it can measure.
SUITES: dict[str, tuple[Callable[[Setup], Results], list[str]]] = {
    "roofline": (run_roofline_suite, ["loopback"]),
    "small": (run_small_suite, [*PACKET_SYSTEMS, *LOGGING_SYSTEMS, "tuned", "ethernet", "cached"]),
    "mixed": (run_mixed_suite, PACKET_SYSTEMS),
    "busy-vm": (run_busy_vm_suite, PACKET_SYSTEMS),
    "routed": (run_routed_suite, ["epochwall"]),
    "scattered": (run_scattered_suite, PACKET_SYSTEMS),
    "handshakes": (run_handshake_suite, [*PACKET_SYSTEMS, *LOGGING_SYSTEMS]),
    "latency": (run_latency_suite, [*PACKET_SYSTEMS, "polling"]),
    "tcp": (run_tcp_suite, GUEST_SYSTEMS),
    "streams": (run_stream_suite, GUEST_SYSTEMS),
    "http": (run_http_suite, GUEST_SYSTEMS),
    "applications": (run_application_suite, [*GUEST_SYSTEMS, "polling"]),
    "storm": (run_storm_suite, [*EPOCHWALL_SYSTEMS, "logged"]),
    "logging": (run_logging_suite, LOGGING_SYSTEMS),
    "edits": (run_edit_suite, ["ethernet", "cached"]),
    "idle": (run_idle_suite, EPOCHWALL_SYSTEMS),
    "memory": (run_memory_suite, EPOCHWALL_SYSTEMS),
    "restart": (run_restart_suite, EPOCHWALL_SYSTEMS),
    "connect": (run_connect_suite, EPOCHWALL_SYSTEMS),
    "flood": (run_flood_suite, EPOCHWALL_SYSTEMS),
}
