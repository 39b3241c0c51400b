"""Sends numbered UDP datagrams on one flow, every other one fragmented, or prints the numbers that arrive."""

import socket
import sys

PORT = 7002
DATAGRAM_COUNT = 40


def receive_datagrams() -> None:
    receiver = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    receiver.bind(("::", PORT))
    print("ready", flush=True)
    for _ in range(DATAGRAM_COUNT):
        print(receiver.recv(1)[0])


def send_datagrams(address: str) -> None:
    sender = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
    for number in range(DATAGRAM_COUNT):
        sender.sendto(bytes([number]) * (2000 if number % 2 else 10), (address, PORT))


if __name__ == "__main__":
    if sys.argv[1] == "receive":
        receive_datagrams()
    else:
        send_datagrams(sys.argv[2])
