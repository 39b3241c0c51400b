"""One end of a TCP stream in which only the server sends. Run inside a VM's namespace.

  serve PORT        sends numbered blocks until its stdin closes, then prints their SHA-256
  receive IP PORT   prints "MONOTONIC_TIME BYTE_COUNT" for each line on stdin, and the SHA-256 at the end of the stream
"""

import hashlib
import random
import select
import socket
import sys
import time

BLOCK_SIZE = 1 << 20


def serve_stream(port: int) -> None:
    block, digest = bytearray(random.randbytes(BLOCK_SIZE)), hashlib.sha256()
    with socket.create_server(("", port)) as listener, listener.accept()[0] as connection:
        block_number = 0
        while not select.select([sys.stdin], [], [], 0)[0]:
            block_number += 1
            block[:8] = block_number.to_bytes(8, "big")
            connection.sendall(block)
            digest.update(block)
    print(digest.hexdigest())


def receive_stream(address: str, port: int) -> None:
    buffer, digest = memoryview(bytearray(BLOCK_SIZE)), hashlib.sha256()
    byte_count, last_receive_time = 0, 0.0
    with socket.create_connection((address, port)) as connection:
        while True:
            readable = select.select([sys.stdin, connection], [], [])[0]
            if sys.stdin in readable:
                sys.stdin.readline()
                print(last_receive_time, byte_count, flush=True)
            if connection in readable:
                size = connection.recv_into(buffer)
                if size == 0:
                    break
                digest.update(buffer[:size])
                byte_count, last_receive_time = byte_count + size, time.monotonic()
    print(digest.hexdigest())


if __name__ == "__main__":
    if sys.argv[1] == "serve":
        serve_stream(int(sys.argv[2]))
    else:
        receive_stream(sys.argv[2], int(sys.argv[3]))
