"""The benchmark's bare probes, and the comparison of their gaps with a run's losses."""

import json
import runpy
import subprocess
from pathlib import Path

from support.api import Json
from support.programs import REPOSITORY

MILLISECOND_NS = 1_000_000
SECOND_NS = 1000 * MILLISECOND_NS
RELAYS = ("relay-a", "relay-b", "relay-c")


def test_late_and_lost_probes_form_one_gap() -> None:
    detector = runpy.run_path(str(REPOSITORY / "bench/path_probes.py"))["GapDetector"]()
    clock_offset_ms = -70_000
    for sequence, delay_ms in ((1, 2), (2, 400), (3, 900), (4, 900), (20, 3), (21, 2)):
        detector.add_probe("peer", sequence, (100 * sequence + clock_offset_ms) * MILLISECOND_NS,
                           (100 * sequence + delay_ms) * MILLISECOND_NS)
    assert list(detector.gaps) == [{"peer": "peer", "begin_ns": 600 * MILLISECOND_NS, "end_ns": 2003 * MILLISECOND_NS,
                                    "missing_count": 17}]


def make_gap(peer: str, missing_count: int = 19) -> Json:
    return {"peer": peer, "begin_ns": 10 * SECOND_NS, "end_ns": 12 * SECOND_NS, "missing_count": missing_count}


def test_only_a_gap_with_most_relays_is_a_stall(tmp_path: Path) -> None:
    gaps = {"stalled": [make_gap("relay-a")], "one-path": [make_gap("relay-a")], "paused": [], "healthy": [],
            "relay-a": [make_gap("one-path"), make_gap("paused", 0)],
            "relay-b": [make_gap("stalled"), make_gap("paused", 0)], "relay-c": []}
    (tmp_path / "recordings").mkdir()
    for name, probe_gaps in gaps.items():
        (tmp_path / "recordings" / name).write_text(
            json.dumps({"time_ns": 0, "clock": [MILLISECOND_NS, 5 * SECOND_NS], "probe_gaps": probe_gaps}))
    losses = (("stalled", 13, 1), ("stalled", 20, 10), ("one-path", 13, 100), ("paused", 13, 1000))
    (tmp_path / "report.json").write_text(json.dumps({
        "enforcement": {"origin_ns": 2 * SECOND_NS},
        "machines": dict.fromkeys(gaps, {"stolen_share": 0, "interface_drops": 0, "switch_counters": {}}),
        "unproved_losses": [{"from": "healthy", "to": name, "second": second, "count": count}
                            for name, second, count in losses]}))
    table = subprocess.check_output([REPOSITORY / "bench/network_stalls.py", "--report", tmp_path / "report.json",
                                     "--recordings", tmp_path / "recordings", "--relays", *RELAYS], text=True)
    assert table.startswith("1111 unproved losses: 1 in stalls, 1110 outside"), table
