"""A program for a namespace: opens many TCP connections, and sends one segment on each after a line of input."""

import socket
import sys

PORT = 5201
CONNECTION_COUNT = 768
SEGMENT_SIZE = 1000


def main(mode: str, address: str) -> None:
    if mode == "listen":
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        with socket.create_server((address, PORT), family=family, backlog=CONNECTION_COUNT):
            sys.stdin.read()
        return
    connections = [socket.create_connection((address, PORT)) for _ in range(CONNECTION_COUNT)]
    print("connected", flush=True)
    sys.stdin.readline()
    for connection in connections:
        connection.sendall(bytes(SEGMENT_SIZE))
    print("sent", flush=True)
    sys.stdin.read()


if __name__ == "__main__":
    main(*sys.argv[1:])
