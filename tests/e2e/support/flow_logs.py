"""Flow logs and their records."""

from typing import Any
from urllib.parse import urlencode

from .api import ApiClient, Json
from .waiting import wait_until

LOGS_PATH = "/v2.0/log/logs"


def create_log(api: ApiClient, **fields: Any) -> Json:
    log = api.call("POST", LOGS_PATH, {"log": {"resource_type": "security_group", **fields}})["log"]
    api.wait_until_enforced()
    return log


def search_flows(api: ApiClient, **filters: object) -> Json:
    return api.call("GET", "/v1/flows?" + urlencode({"limit": 1000, **filters}))


def wait_for_flows(api: ApiClient, count: int, **filters: object) -> list[Json]:
    """Return the records that match `filters`, which must become exactly `count`."""
    def find_flows() -> list[Json] | None:
        flows = search_flows(api, **filters)["flows"]
        return flows if len(flows) >= count else None

    flows = wait_until(find_flows, f"{count} flow records match {filters}")
    assert len(flows) == count, flows
    return flows
