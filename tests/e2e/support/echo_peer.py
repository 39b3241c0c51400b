"""Many TCP connections that echo. Run inside a namespace.

  serve PORT                    starts each connection with a line that has the client's address
  connect SOURCE IP PORT COUNT  prints the addresses that the server saw; for each line on stdin, exchanges random bytes
                                on every connection and prints "ok"
"""

import asyncio
import random
import socket
import sys


async def echo_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    writer.write(writer.get_extra_info("peername")[0].removeprefix("::ffff:").encode() + b"\n")
    while data := await reader.read(65536):
        writer.write(data)


async def serve_connections(port: int) -> None:
    listener = socket.create_server(("", port), family=socket.AF_INET6, dualstack_ipv6=True, backlog=1024)
    await (await asyncio.start_server(echo_bytes, sock=listener)).serve_forever()


def run_client(source: str, address: str, port: int, count: int) -> None:
    streams = [socket.create_connection((address, port), source_address=(source, 0)).makefile("rwb")
               for _ in range(count)]
    print(*{stream.readline().decode().strip() for stream in streams}, flush=True)
    for _ in sys.stdin:
        data = random.randbytes(5000)
        for stream in streams:
            stream.write(data)
            stream.flush()
        print("ok" if all(stream.read(len(data)) == data for stream in streams) else "corrupt", flush=True)


if __name__ == "__main__":
    if sys.argv[1] == "serve":
        asyncio.run(serve_connections(int(sys.argv[2])))
    else:
        run_client(sys.argv[2], sys.argv[3], int(sys.argv[4]), int(sys.argv[5]))
