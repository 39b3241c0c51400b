"""A TCP proxy that delays one direction."""

import asyncio
import threading
from contextlib import suppress


class DelayingProxy:
    """Forwards TCP connections, and delays what the servers send, or with `delays_clients` what the clients send."""

    def __init__(self, delays_clients: bool = False) -> None:
        self.delay_seconds = 0.0
        self._delays_clients = delays_clients
        self._servers: list[asyncio.Server] = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def add_server(self, address: str) -> str:
        """Return the address to use in place of `address`."""
        host, port = address.split(":")

        async def forward(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                server_reader, server_writer = await asyncio.open_connection(host, port)
            except ConnectionError:
                # A failed task's finalizer logs a traceback. In Python 3.11.2, that crashes pytest's `ast.parse`.
                writer.close()
                return
            await asyncio.gather(self._copy_stream(reader, server_writer, self._delays_clients),
                                 self._copy_stream(server_reader, writer, not self._delays_clients))

        server = asyncio.run_coroutine_threadsafe(asyncio.start_server(forward, host, 0), self._loop).result()
        self._servers.append(server)
        return f"{host}:{server.sockets[0].getsockname()[1]}"

    def close(self) -> None:
        """The clients must have exited."""
        async def finish_connections() -> None:
            for server in self._servers:
                server.close()
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)

        asyncio.run_coroutine_threadsafe(finish_connections(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_delayed: bool) -> None:
        with suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                self._loop.call_later(self.delay_seconds if is_delayed else 0, writer.write, data)
        writer.close()
