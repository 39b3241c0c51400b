"""Reuses one TCP tuple. Run inside a VM's namespace.

  serve             accepts connections, greets each, and closes it first once it has sent UPLOAD_SIZE bytes
  connect IP        reads the greeting and prints the seconds that connect() took
  upload IP         sends UPLOAD_SIZE bytes and closes second, which leaves the server in TIME_WAIT
  abandon IP        forgets its connection without a FIN or a RST, as a VM that loses power does
"""

import socket
import sys
import threading
import time
from contextlib import suppress

SERVER_PORT, CLIENT_PORT = 7002, 7003
CONNECT_TIMEOUT = 10
UPLOAD_SIZE = 1000
GREETING = b"hello"
TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ, TCP_SEND_QUEUE = 19, 20, 21, 2


def serve_connection(connection: socket.socket) -> None:
    with connection, suppress(ConnectionError):
        connection.sendall(GREETING)
        connection.recv(UPLOAD_SIZE, socket.MSG_WAITALL)


def serve_connections() -> None:
    with socket.create_server(("", SERVER_PORT)) as listener:
        while True:
            threading.Thread(target=serve_connection, args=[listener.accept()[0]]).start()


def run_client(mode: str, address: str) -> None:
    with socket.socket() as connection:
        # A server in TIME_WAIT accepts a SYN with a higher number at once, and answers a lower one with a plain ACK.
        initial_sequence = 1 << 20 if mode == "connect" else 1 << 30
        for option, value in ((TCP_REPAIR, 1), (TCP_REPAIR_QUEUE, TCP_SEND_QUEUE), (TCP_QUEUE_SEQ, initial_sequence),
                              (TCP_REPAIR, 0)):
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        connection.bind(("", CLIENT_PORT))
        connection.settimeout(CONNECT_TIMEOUT)
        start_time = time.monotonic()
        connection.connect((address, SERVER_PORT))
        print(time.monotonic() - start_time)
        assert connection.recv(len(GREETING)) == GREETING
        if mode == "upload":
            connection.sendall(bytes(UPLOAD_SIZE))
            assert connection.recv(1) == b""
        elif mode == "abandon":
            connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)


if __name__ == "__main__":
    if sys.argv[1] == "serve":
        serve_connections()
    else:
        run_client(sys.argv[1], sys.argv[2])
