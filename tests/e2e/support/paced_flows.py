"""Numbered UDP datagrams on several flows, from inside a namespace.

  send IP FLOW_COUNT RATE   sends until its stdin closes, then prints the count
  receive                   prints its totals as JSON for each line on stdin

Every 1,000th datagram is fragmented. Each carries the time of its send, on the monotonic clock.
"""

import json
import select
import socket
import struct
import sys
import time

PORT = 7003
SO_RCVBUFFORCE = 33
HEADER = struct.Struct("!IId")
BATCH_SIZE = 20


def send_datagrams(address: str, flow_count: int, rate: float) -> None:
    senders = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(flow_count)]
    start_time, count = time.monotonic(), 0
    while not select.select([sys.stdin], [], [], max(0, start_time + count / rate - time.monotonic()))[0]:
        flow_index = count // BATCH_SIZE % flow_count
        for count in range(count + 1, count + BATCH_SIZE + 1):
            padding = bytes(2000 if count % 1000 == 999 else count % 7)
            senders[flow_index].sendto(HEADER.pack(flow_index, count, time.monotonic()) + padding, (address, PORT))
    print(count)


def receive_datagrams() -> None:
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    receiver.bind(("", PORT))
    last_numbers: dict[int, int] = {}
    reordered: list[str] = []
    count, last_send_time = 0, 0.0
    while True:
        if receiver in select.select([receiver, sys.stdin], [], [])[0]:
            flow_index, number, send_time = HEADER.unpack_from(receiver.recv(4096))
            count, last_send_time = count + 1, max(last_send_time, send_time)
            if number <= last_numbers.get(flow_index, 0) and len(reordered) < 20:
                reordered.append(f"{number} after {last_numbers[flow_index]}, {time.monotonic() - send_time:.4f} s old")
            last_numbers[flow_index] = number
        elif sys.stdin.readline():
            print(json.dumps({"count": count, "reordered": reordered, "last_send_time": last_send_time}), flush=True)
        else:
            return


if __name__ == "__main__":
    if sys.argv[1] == "send":
        send_datagrams(sys.argv[2], int(sys.argv[3]), float(sys.argv[4]))
    else:
        receive_datagrams()
