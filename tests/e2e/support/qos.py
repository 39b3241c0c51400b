"""QoS policies, and the counts that show their effect."""

from typing import Any

from .api import ApiClient, Json
from .waiting import wait_until


def create_bandwidth_policy(operator: ApiClient, **rule_fields: Any) -> str:
    """Return the ID of a shared policy with one rule."""
    policy_id = operator.call("POST", "/v2.0/qos/policies", {"policy": {"shared": True}})["policy"]["id"]
    operator.call("POST", f"/v2.0/qos/policies/{policy_id}/bandwidth_limit_rules",
                  {"bandwidth_limit_rule": rule_fields})
    return policy_id


def fetch_usage(api: ApiClient, query: str = "") -> Json:
    """Retry until every host answers."""
    def try_fetch() -> Json | None:
        usage = api.call("GET", f"/v1/usage?{query}")
        return None if usage["unanswered_hosts"] else usage

    return wait_until(try_fetch, "every host reports its usage")


def fetch_port_counts(api: ApiClient, port_id: str, direction: str) -> dict[str, int]:
    return fetch_usage(api, f"port={port_id}")["ports"][0][direction]
