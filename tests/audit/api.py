"""An HTTP client that retries across the controllers, and describes each call for the record."""
import http.client
import json
import random
import ssl
import time
import urllib.parse
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .record import Json

CALL_TIMEOUT = 90
FIRST_ATTEMPT_TIMEOUT = 0.4


@dataclass
class Cluster:
    api_urls: list[str]
    ca_file: str
    admin_token: str
    nodes: list[Json]


def read_cluster(operator_directory: Path) -> Cluster:
    description = json.loads((operator_directory / "cluster.json").read_text())
    # The paths in cluster.json are stale in a directory that has been copied.
    return Cluster(description["api_urls"], str(operator_directory / "ca.pem"),
                   (operator_directory / "secrets/admin.token").read_text().strip(), description["nodes"])


class ApiClient:
    """For one thread."""

    def __init__(self, cluster: Cluster) -> None:
        context = ssl.create_default_context(cafile=cluster.ca_file)
        self._connections = [http.client.HTTPSConnection(urllib.parse.urlsplit(url).netloc, context=context)
                             for url in cluster.api_urls]
        self._admin_token = cluster.admin_token
        self._controller = 0
        self.choose_controller()

    def choose_controller(self) -> None:
        self._controller = random.randrange(len(self._connections))

    def call(self, method: str, path: str, body: Json | None = None, token: str = "", key: str = "",
             attempt_timeout: float = FIRST_ATTEMPT_TIMEOUT) -> Json:
        """Retries until the outcome is known. `status` is 0 if it is still unknown after CALL_TIMEOUT."""
        headers = {"X-Auth-Token": token or self._admin_token, "Content-Type": "application/json"}
        if key:
            headers["Idempotency-Key"] = key
        call: Json = {"method": method, "path": path, "request": body, "key": key, "start": time.time(), "status": 0,
                      "failed_attempts": []}
        while time.time() < call["start"] + CALL_TIMEOUT:
            connection = self._connections[self._controller]
            timeout = attempt_timeout * min(8, 1 + len(call["failed_attempts"]) // len(self._connections))
            try:
                result = self._send_request(connection, method, path, body, headers, timeout)
                if result["status"] < 500 and result["status"] != 429:
                    return call | result | {"end": time.time(), "controller": self._controller}
                failure = f"{result['status']} {result['response']}"
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                failure = type(error).__name__
            call["failed_attempts"].append([time.time(), self._controller, failure])
            self._controller = (self._controller + 1) % len(self._connections)
            time.sleep(0.03)
        return call | {"end": time.time()}

    def get_response(self, method: str, path: str, body: Json | None = None, token: str = "", key: str = "") -> Any:
        call = self.call(method, path, body, token, key, attempt_timeout=10)
        if not 200 <= call["status"] < 300:
            raise RuntimeError(f"{method} {path}: status {call['status']}, {call.get('response')}, "
                               f"last failed attempts {call['failed_attempts'][-3:]}")
        return call["response"]

    @staticmethod
    def _send_request(connection: http.client.HTTPSConnection, method: str, path: str, body: Json | None,
                      headers: dict[str, str], timeout: float) -> Json:
        connection.timeout = timeout
        if connection.sock:
            connection.sock.settimeout(timeout)
        connection.request(method, path, None if body is None else json.dumps(body).encode(), headers)
        response = connection.getresponse()
        content = response.read()
        return {"status": response.status, "response": json.loads(content) if content else None,
                "epoch": int(response.getheader("X-Epochwall-Epoch", "0")),
                "replayed": response.getheader("Idempotent-Replayed") == "true"}
