"""A security group that exceeds one transaction."""

from .vm import Tenant


def create_large_group(tenant: Tenant) -> str:
    """Return the ID of a security group whose deletion takes several epochs."""
    tenant.cluster.admin.call(
        "PUT", f"/v2.0/quotas/{tenant.api.project_id}",
        {"quota": {"security_group_rule": -1, "rules_per_security_group": -1, "edits_per_second": -1}})
    group_id = tenant.create_security_group("large")
    for first_port in range(1, 40_000, 2000):
        tenant.api.call("POST", "/v2.0/security-group-rules?fields=id", {"security_group_rules": [
            {"security_group_id": group_id, "direction": "ingress", "protocol": "tcp", "port_range_min": port,
             "port_range_max": port, "description": "x" * 200} for port in range(first_port, first_port + 2000)]})
    return group_id
