"""Sorts and filters by structured fields, and creates a subnet pool with tenant_id. --control uses their older
twins."""

from harness.openstack import IS_CONTROL, run_repro, start_cluster


def check(stack):
    admin = start_cluster(stack, "--hosts", 2, "--gateways", 1).admin
    network_id = admin.create_resource("network", **{"router:external": True})["id"]
    for _ in range(2):
        admin.create_resource("router", external_gateway_info={"network_id": network_id})
    sort_key = "routes" if IS_CONTROL else "external_gateway_info"
    project_field = "project_id" if IS_CONTROL else "tenant_id"
    requests = [
        (400, "GET", f"/v2.0/routers?sort_key={sort_key}&sort_dir=asc", None),
        *(
            (400, "GET", f"/v2.0/{query}=x", None)
            for query in (
                ["ports?allowed_address_pairs"]
                if IS_CONTROL
                else ["routers?external_gateway_info", "ports?snat_blocks", "ports?extra_dhcp_opts"]
            )
        ),
        (
            201,
            "POST",
            "/v2.0/subnetpools",
            {"subnetpool": {project_field: "operator", "prefixes": ["2001:db8::/48"], "shared": True}},
        ),
    ]
    failures = [
        f"{method} {path}: expected {expected}, got {status}"
        for expected, method, path, body in requests
        if (status := admin.send(method, path, body).status) != expected
    ]
    return "; ".join(failures)


run_repro(check)
