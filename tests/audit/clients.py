"""The API clients of a run. Each call becomes a line of api.jsonl, with a `type` that tells the checker its purpose."""
import dataclasses
import itertools
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .api import ApiClient, Cluster
from .plan import SHARED_GATE, Mechanism, Pair, Plan
from .policy import create_policy, make_delete, make_edit, make_update, wait_for_port_numbers
from .record import FORMAT_VERSION, Json

WARM_UP_SECONDS = 3
REGISTER_COUNT = 2
WRITER_COUNT = 4
READER_COUNT = 3
CALL_INTERVAL = 0.04
REPLAYED_WRITE_COUNT = 300
HOST_POLL_INTERVAL = 0.2
LONG_DENIAL_MARGIN = 8  # Seconds before and after it.


def is_upgrade_finished(client: ApiClient) -> bool:
    call = client.call("GET", "/v1/upgrade")
    return bool(call["status"] == 200
                and call["response"]["cluster_version"] == call["response"]["max_cluster_version"])


class ApiWorkload:
    def __init__(self, cluster: Cluster, plan: Plan, output_directory: Path) -> None:
        self._cluster = cluster
        self._plan = plan
        self._lock = threading.Lock()
        client = ApiClient(cluster)
        self._projects = create_policy(client, plan)
        self.port_numbers = wait_for_port_numbers(client, plan)
        if time.time() > plan.parameters.start_time:
            raise TimeoutError(f"the set-up ended {time.time() - plan.parameters.start_time:.1f} s after start_time")
        run = {"format_version": FORMAT_VERSION, "parameters": dataclasses.asdict(plan.parameters),
               "nodes": cluster.nodes, "port_numbers": self.port_numbers}
        (output_directory / "run.json").write_text(json.dumps(run))
        self._log = (output_directory / "api.jsonl").open("w", buffering=1)

    def run(self) -> None:
        gates = {pair.gate: pair for pair in self._plan.pairs if pair.mechanism is not Mechanism.NONE}
        time.sleep(max(0.0, self._plan.parameters.start_time - time.time()))
        with ThreadPoolExecutor(len(gates) + WRITER_COUNT + READER_COUNT + self._plan.tenant_count + 1) as executor:
            futures = [executor.submit(self._edit_gate, pair) for pair in gates.values()]
            futures += [executor.submit(self._write_register, writer) for writer in range(WRITER_COUNT)]
            futures += [executor.submit(self._read_registers) for _ in range(READER_COUNT)]
            futures += [executor.submit(self._delete_connections, tenant) for tenant in range(self._plan.tenant_count)]
            futures.append(executor.submit(self._poll_hosts))
        for future in futures:
            future.result()
        self._read_histories()
        if self._plan.parameters.has_routers:  # The previous release counts no usage either.
            self._read_usage()
        if self._plan.parameters.has_flow_logs:
            self._read_flow_records()
        self._log.close()

    def _write_call(self, call_type: str, call: Json, **fields: object) -> None:
        with self._lock:
            self._log.write(json.dumps({"type": call_type, **call, **fields}) + "\n")

    def _sleep_within_run(self, seconds: float) -> bool:
        """Returns whether the run is still going on."""
        time.sleep(max(0.0, min(seconds, self._plan.end_time - time.time())))
        return time.time() < self._plan.end_time

    def _edit_gate(self, pair: Pair) -> None:
        client = ApiClient(self._cluster)
        generator = random.Random(f"{self._plan.parameters.seed}/gate/{pair.gate}")
        needs_operator = pair.mechanism is Mechanism.SHARED_ADDRESS_GROUP or pair.migrates
        token = "" if needs_operator else self._projects[pair.tenant]["token"]
        min_hold, max_hold = {Mechanism.REWRITE: (0.05, 0.5), Mechanism.MIGRATION: (3, 12),
                              Mechanism.MIGRATION_AND_RULE: (1, 7),
                              Mechanism.REPLACEMENT: (0, self._plan.parameters.duration)}.get(pair.mechanism, (0, 9))
        self._sleep_within_run(WARM_UP_SECONDS)
        while pair.mechanism is Mechanism.CLAIM and not is_upgrade_finished(client) and self._sleep_within_run(1):
            pass
        for version in (1,) if pair.mechanism is Mechanism.REPLACEMENT else itertools.count(1):
            hold_seconds = generator.uniform(min_hold, max_hold)
            if pair.mechanism is Mechanism.LONG_DENIAL:
                hold_seconds = (self._plan.end_time - time.time() - LONG_DENIAL_MARGIN if version == 2
                                else LONG_DENIAL_MARGIN)
            if not self._sleep_within_run(hold_seconds):
                return
            operations, state = make_edit(self._plan, pair, version)
            call = client.call("POST", "/v1/transactions", {"operations": operations}, token,
                               self._plan.make_id("edit", pair.gate, version))
            self._write_call("edit", call, gate=pair.gate, state=state,
                             tenant=None if pair.gate == SHARED_GATE else pair.tenant)
            if call["status"] != 200:
                return
            path = f"/v1/epochs/{call['epoch']}?wait=enforced"
            self._write_call("wait", client.call("GET", path, token=token, attempt_timeout=3), epoch=call["epoch"])

    def _write_register(self, writer: int) -> None:
        """Writes unique values to the description of a security group, which serves as a register."""
        client = ApiClient(self._cluster)
        generator = random.Random(f"{self._plan.parameters.seed}/writer/{writer}")
        tenant = writer % REGISTER_COUNT
        token = self._projects[tenant]["token"]
        writes: list[Json] = []

        def commit(value: str, key: str, *more_operations: Json, query: str = "") -> Json:
            update = make_update("security_group", self._plan.make_id("register", tenant), {"description": value})
            return client.call("POST", f"/v1/transactions{query}", {"operations": [update, *more_operations]}, token,
                               key)

        while self._sleep_within_run(CALL_INTERVAL):
            value = f"{writer}-{len(writes)}"
            writes.append(commit(value, value))
            self._write_call("write", writes[-1], tenant=tenant, value=value)
            draw = generator.random()
            earlier = generator.choice(writes[-REPLAYED_WRITE_COUNT:])
            if draw < 0.1:
                client.choose_controller()
                self._write_call("replay", commit(earlier["key"], earlier["key"]))
            elif draw < 0.13:
                self._write_call("invalid", commit("reused key", earlier["key"]), expected_status=409)
            elif draw < 0.16:
                foreign_port = make_delete("port", self._plan.pairs[-1].vms[0].port_id)
                self._write_call("invalid", commit("foreign port", "", foreign_port), expected_status=404)
            elif draw < 0.19:
                # A read would show a committed value, and the next write would get a 409 for a stored key.
                self._write_call("dry run", commit("dry run", f"{writer}-{len(writes)}", query="?dry_run=true"))

    def _read_registers(self) -> None:
        client = ApiClient(self._cluster)
        while self._sleep_within_run(CALL_INTERVAL):
            client.choose_controller()
            for tenant in range(REGISTER_COUNT):
                path = f"/v2.0/security-groups/{self._plan.make_id('register', tenant)}?fields=description&fields=epoch"
                self._write_call("read", client.call("GET", path, token=self._projects[tenant]["token"]), tenant=tenant,
                                 setup_epoch=self._projects[tenant]["setup_epoch"])

    def _delete_connections(self, tenant: int) -> None:
        for deletion_time, client_port in self._plan.deletions:
            client = ApiClient(self._cluster)  # A controller closes idle connections, which would fail an attempt.
            self._sleep_within_run(deletion_time - time.time())
            call = client.call("DELETE", f"/v1/connections?l4_port={client_port}",
                               token=self._projects[tenant]["token"], attempt_timeout=5)
            self._write_call("deletion", call, tenant=tenant, client_port=client_port)

    def _poll_hosts(self) -> None:
        client = ApiClient(self._cluster)
        while self._sleep_within_run(HOST_POLL_INTERVAL):
            call = client.call("GET", "/v1/hosts")
            if call["status"] == 200:
                hosts = call["response"]["hosts"]  # Version 0.1.0 lists no holders.
                call["response"] = {"holders": {host["host_id"]: host.get("holders", []) for host in hosts},
                                    "max_connection_count": max(host["connection_count"] or 0 for host in hosts)}
            self._write_call("hosts", call)

    def _read_flow_records(self) -> None:
        client = ApiClient(self._cluster)
        for tenant, project in enumerate(self._projects):
            result: Json = {"tenant": tenant, "project_id": project["id"], "flows": [], "omitted_count": 0,
                            "unanswered_hosts": []}
            page: Json = {"has_more": True, "cursors": {}}
            while page["has_more"]:
                page = client.get_response("POST", "/v1/flows?limit=1000", {"cursors": page["cursors"]},
                                           project["token"])
                for name in "flows", "omitted_count", "unanswered_hosts":
                    result[name] += page[name]
            self._write_call("flows", result)

    def _read_usage(self) -> None:
        client = ApiClient(self._cluster)
        for project in self._projects:
            marker = 0
            while marker is not None:
                start = time.time()
                page = client.get_response("GET", f"/v1/usage?marker={marker}", token=project["token"])
                self._write_call("usage", {"start": start, "response": page})
                marker = page["next_marker"]

    def _read_histories(self) -> None:
        client = ApiClient(self._cluster)
        for tenant, project in enumerate(self._projects):
            epochs: list[int] = []
            page: Json = {"has_more": True}
            while page["has_more"]:
                path = f"/v1/history?since={project['setup_epoch']}" + (f"&before={epochs[-1]}" if epochs else "")
                page = client.get_response("GET", path, token=project["token"])
                epochs += [entry["epoch"] for entry in page["history"]]
            self._write_call("history", {"tenant": tenant, "epochs": epochs, "oldest_epoch": page["oldest_epoch"]})
