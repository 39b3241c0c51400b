"""Requests within the default quotas that take the controller long to execute.

Each function of LOADS fills a project of its own and returns a step that can be repeated. A `scale` of 1 is near the
quotas.
"""

import ipaddress
import itertools
import time
import uuid
from collections.abc import Callable
from typing import Any

from .api import ApiClient, Json, Response, get_path

Step = Callable[[], object]
MAX_BULK_COUNT = 5000
RULES_PATH = get_path("security_group_rule")


def send_until_admitted(client: ApiClient, method: str, path: str, body: Any = None) -> Response:
    while (response := client.request(method, path, body)).status == 429:
        time.sleep(0.05)
    assert response.status < 300, f"{method} {path} returned {response.status}: {response.body}"
    return response


def create_in_bulk(client: ApiClient, kind: str, items: list[Json]) -> list[str]:
    return [created["id"] for start in range(0, len(items), MAX_BULK_COUNT)
            for created in send_until_admitted(client, "POST", f"{get_path(kind)}?fields=id",
                                               {f"{kind}s": items[start:start + MAX_BULK_COUNT]}).body[f"{kind}s"]]


def create_one(client: ApiClient, kind: str, **fields: Any) -> str:
    return create_in_bulk(client, kind, [fields])[0]


def make_rules(group_id: str, count: int, **fields: Any) -> list[Json]:
    return [{"security_group_id": group_id, "direction": "ingress", "protocol": "tcp", "port_range_min": port,
             "port_range_max": port, **fields} for port in range(1, count + 1)]


def create_group(client: ApiClient, rule_count: int, **rule_fields: Any) -> str:
    group_id = create_one(client, "security_group")
    create_in_bulk(client, "security_group_rule", make_rules(group_id, rule_count, **rule_fields))
    return group_id


def create_network(client: ApiClient, port_count: int) -> str:
    network_id = create_one(client, "network")
    create_one(client, "subnet", network_id=network_id, cidr="10.0.0.0/16")
    create_in_bulk(client, "port", [{"network_id": network_id}] * port_count)
    return network_id


def prepare_sorted_list(admin: ApiClient, scale: float) -> Step:
    client = admin.create_project()
    for _ in range(20):
        create_group(client, int(9900 * scale))
    return lambda: send_until_admitted(client, "GET", f"{RULES_PATH}?sort_key=id&sort_dir=desc&limit=10")


def prepare_port_filter(admin: ApiClient, scale: float) -> Step:
    for _ in range(16):
        create_network(admin.create_project(), int(50_000 * scale))
    return lambda: send_until_admitted(admin, "GET", "/v2.0/ports?device_id=none")


def prepare_diff(admin: ApiClient, scale: float) -> Step:
    client = admin.create_project()
    epoch = admin.last_epoch
    for _ in range(3):
        create_group(client, int(9000 * scale))
    return lambda: send_until_admitted(client, "GET", f"/v1/diff?from={epoch}")


def prepare_dry_run(admin: ApiClient, scale: float) -> Step:
    client = admin.create_project()
    rules = {"security_group_rules": make_rules(create_group(client, 0), int(5000 * scale))}
    return lambda: send_until_admitted(client, "POST", "/v1/transactions?dry_run=true",
                                       {"operations": [{"method": "POST", "path": RULES_PATH, "body": rules}]})


def prepare_transactions(admin: ApiClient, scale: float) -> Step:
    """Replace one rule in each of 20 large groups."""
    client = admin.create_project()
    rules = [{"id": str(uuid.uuid4()), "security_group_id": create_group(client, int(9900 * scale)),
              "direction": "ingress"} for _ in range(20)]
    deletions = [{"method": "DELETE", "path": f"{RULES_PATH}/{rule_id}"}
                 for rule_id in create_in_bulk(client, "security_group_rule", rules)]
    creation = {"method": "POST", "path": RULES_PATH, "body": {"security_group_rules": rules}}
    return lambda: send_until_admitted(client, "POST", "/v1/transactions", {"operations": [*deletions, creation]})


def prepare_admin_state(admin: ApiClient, scale: float) -> Step:
    client = admin.create_project()
    path = get_path("network", create_network(client, int(14_000 * scale)))
    states = itertools.cycle((False, True))
    return lambda: send_until_admitted(client, "PUT", path, {"network": {"admin_state_up": next(states)}})


def prepare_rule_edits(admin: ApiClient, scale: float) -> Step:
    """Create rules that refer to one group, and delete them by deleting that group."""
    client = admin.create_project()
    group_id = create_group(client, 0)

    def run_step() -> None:
        remote_id = create_group(client, 0)
        rules = make_rules(group_id, int(5000 * scale), remote_group_id=remote_id)
        create_in_bulk(client, "security_group_rule", rules)
        send_until_admitted(client, "DELETE", get_path("security_group", remote_id))
    return run_step


def prepare_address_edits(admin: ApiClient, scale: float) -> Step:
    client = admin.create_project()
    path = get_path("address_group", create_one(client, "address_group"))
    body = {"addresses": [str(ipaddress.IPv4Address((11 << 24) + 2 * index)) for index in range(int(200_000 * scale))]}
    actions = itertools.cycle(("add", "remove"))
    return lambda: send_until_admitted(client, "PUT", f"{path}/{next(actions)}_addresses?fields=id", body)


def prepare_rollback(admin: ApiClient, scale: float) -> Step:
    """Undo the previous write, which created or deleted thousands of rules."""
    client = admin.create_project()
    create_group(client, int(5000 * scale))
    return lambda: send_until_admitted(client, "POST", "/v1/rollback", {"epoch": client.last_epoch - 1})


def prepare_project_deletion(admin: ApiClient, scale: float) -> Step:
    def run_step() -> None:
        client = admin.create_project()
        default_group_id = client.call("GET", "/v2.0/security-groups")["security_groups"][0]["id"]
        create_in_bulk(client, "security_group_rule", make_rules(default_group_id, int(9900 * scale)))
        send_until_admitted(admin, "DELETE", f"/v1/projects/{client.project_id}")
    return run_step


LOADS: dict[str, Callable[[ApiClient, float], Step]] = {
    "port-filter": prepare_port_filter, "sorted-list": prepare_sorted_list, "transactions": prepare_transactions,
    "diff": prepare_diff, "dry-run": prepare_dry_run, "admin-state": prepare_admin_state,
    "rule-edits": prepare_rule_edits, "address-edits": prepare_address_edits, "rollback": prepare_rollback,
    "project-deletion": prepare_project_deletion}
