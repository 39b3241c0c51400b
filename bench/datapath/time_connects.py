"""Times connect() and the first exchange against the address in argv[1]; without it, serves. Run in a VM."""

import json
import socket
import statistics
import sys
import time

PORT = 80
CONNECTION_COUNT = 1000


def serve_connections() -> None:
    with socket.create_server(("", PORT)) as listener:
        while True:
            with listener.accept()[0] as connection:
                connection.sendall(connection.recv(1))


def time_connection(address: str) -> tuple[float, float]:
    time.sleep(0.002)  # So that the switches are idle, and do not coalesce their wake-ups.
    with socket.socket() as connection:
        start_time = time.perf_counter()
        connection.connect((address, PORT))
        connect_time = time.perf_counter()
        connection.sendall(b"x")
        assert connection.recv(1) == b"x"
        return connect_time - start_time, time.perf_counter() - start_time


if __name__ == "__main__":
    if len(sys.argv) == 1:
        serve_connections()
    columns = zip(*(time_connection(sys.argv[1]) for _ in range(CONNECTION_COUNT)))
    print(json.dumps({f"{name} p{percent} us": statistics.quantiles(seconds, n=100)[percent - 1] * 1e6
                      for name, seconds in zip(("connect", "first reply"), columns) for percent in (50, 99)}))
