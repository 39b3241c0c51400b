"""Lets the recorders of several machines time their packets by the API clients' clock."""
import socket
import struct
import threading
import time

PROBE_COUNT = 20
PROBE_TIMEOUT = 0.5
PROBE_FORMAT = struct.Struct("!dd")  # The recorder's monotonic time, and in an answer the server's Unix time.


def start_clock_server(address: tuple[str, int]) -> None:
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(address)

    def answer_probes() -> None:
        while True:
            probe, sender = server.recvfrom(PROBE_FORMAT.size)
            if len(probe) == PROBE_FORMAT.size:
                server.sendto(PROBE_FORMAT.pack(PROBE_FORMAT.unpack(probe)[0], time.time()), sender)

    threading.Thread(target=answer_probes, daemon=True).start()


def measure_clock_origin(address: tuple[str, int], deadline: float) -> tuple[float, float]:
    """Returns the server's time at this machine's monotonic time 0, and the round trip of that measurement."""
    samples: list[tuple[float, float]] = []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.settimeout(PROBE_TIMEOUT)
        while len(samples) < PROBE_COUNT:
            client.sendto(PROBE_FORMAT.pack(time.monotonic(), 0), address)
            try:
                send_time, server_time = PROBE_FORMAT.unpack(client.recv(PROBE_FORMAT.size))
            except TimeoutError:
                if time.time() > deadline:
                    raise TimeoutError(f"no clock server answers at {address}") from None
                continue
            round_trip = time.monotonic() - send_time
            samples.append((server_time - send_time - round_trip / 2, round_trip))
    return min(samples, key=lambda sample: sample[1])
