"""The files of a run: run.json, api.jsonl, faults.json, external.json, and each recorder's packets-*.bin[.gz]."""
import bisect
import enum
import gzip
import json
import struct
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from tests.e2e.support.external_history import ExternalHistory

from .packets import Marker
from .plan import Parameters, Plan

Json = dict[str, Any]
FORMAT_VERSION = 4
EXTERNAL_FILE_NAME = "external.json"
ENTRY_FORMAT = struct.Struct("!BdHQI" + "IBBHQ")
NO_MARKER = Marker(0, 0, 0, 0, 0)


class EntryType(enum.IntEnum):
    HOST = 0  # This file records `host`.
    TICK = 1  # All earlier packets have been sent, and the sockets are about to be drained.
    SENT = 2
    RECEIVED = 3
    OVERFLOW = 4  # The socket of `host` dropped datagrams.


class Packet(NamedTuple):
    time: float
    host: int
    port_number: int
    crc: int
    marker: Marker


@dataclass
class PacketLog:
    hosts: list[int] = field(default_factory=list)
    ticks: list[float] = field(default_factory=list)
    sent: list[Packet] = field(default_factory=list)
    received: list[Packet] = field(default_factory=list)
    overflow_count: int = 0

    def get_next_tick(self, time: float) -> float:
        index = bisect.bisect_right(self.ticks, time)
        return self.ticks[index] if index < len(self.ticks) else float("inf")


@dataclass
class Fault:
    kind: str
    nodes: list[str]
    start: float
    end: float
    slack: float = 0  # The fault was certainly in force from `start + slack` to `end - slack`.


@dataclass
class Record:
    plan: Plan
    nodes: list[Json]  # As in cluster.json.
    port_numbers: dict[str, int]
    calls: list[Json]
    faults: list[Fault]
    packet_logs: list[PacketLog]
    external_history: ExternalHistory | None = None


def parse_host_id(host_id: str) -> int:
    return int(host_id.removeprefix("host-"))


def pack_entry(entry_type: EntryType, time: float, host: int = 0, port_number: int = 0, crc: int = 0,
               marker: Marker = NO_MARKER) -> bytes:
    return ENTRY_FORMAT.pack(entry_type, time, host, port_number, crc, *marker)


def read_packet_log(path: Path) -> PacketLog:
    data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    data = data.rstrip(b"\0")  # A power loss can leave zeros.
    log = PacketLog()
    whole_bytes = len(data) - len(data) % ENTRY_FORMAT.size  # A killed recorder may leave part of an entry.
    for entry_type, time, host, port_number, crc, *marker in ENTRY_FORMAT.iter_unpack(data[:whole_bytes]):
        if entry_type == EntryType.HOST:
            log.hosts.append(host)
        elif entry_type == EntryType.TICK:
            log.ticks.append(time)
        elif entry_type == EntryType.OVERFLOW:
            log.overflow_count += 1
        else:
            packets = log.sent if entry_type == EntryType.SENT else log.received
            packets.append(Packet(time, host, port_number, crc, Marker(*marker)))
    return log


def read_faults(path: Path, nodes: list[Json]) -> list[Fault]:
    faults = []
    for fault in json.loads(path.read_text()):
        names = list(fault.get("nodes", []))
        for machine in fault.get("machines", []):
            machine_nodes = [node["name"] for node in nodes if node["machine"] == machine]
            if not machine_nodes:
                raise ValueError(f"{path}: no node runs on machine {machine!r}")
            names += machine_nodes
        faults.append(Fault(fault["kind"], names, fault["start"], fault["end"], fault.get("slack", 0)))
    return faults


def read_record(directory: Path) -> Record:
    run_path = next(directory.rglob("run.json"))
    run = json.loads(run_path.read_text())
    if run["format_version"] != FORMAT_VERSION:
        raise ValueError(f"{run_path}: format_version is {run['format_version']}, expected {FORMAT_VERSION}")
    plan = Plan(Parameters(**run["parameters"]))
    calls = [json.loads(line) for line in run_path.with_name("api.jsonl").read_text().splitlines()]
    logs = [read_packet_log(path) for path in sorted(directory.rglob(f"packets-{plan.name}-*"))]
    return Record(plan, run["nodes"], run["port_numbers"], calls, read_faults(directory / "faults.json", run["nodes"]),
                  [log for log in logs if log.ticks],
                  ExternalHistory.read_file(directory / EXTERNAL_FILE_NAME) if plan.parameters.gateway_count else None)
