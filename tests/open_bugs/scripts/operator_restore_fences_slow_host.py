"""Restores a backup that differs in one rule, while a host with a large tenant has a control link of 2 Mbit/s.

--control deletes that rule instead.
"""

import time

from harness.deployments import IS_CONTROL, create_root_directory, run_logged, run_repro, start_cluster
from support.connection import open_replicated_connection
from support.preload import build_addresses, limit_control_link
from support.vm import Tenant


def check():
    with create_root_directory() as root:
        cluster = start_cluster(root / "cluster", "--hosts", 4, "--workers", 1)
        large_tenant, tenant = Tenant(cluster), Tenant(cluster)
        large_tenant.api.create_resource("address_group", addresses=build_addresses(200_000))
        large_tenant.create_vm(1, [])
        connection = open_replicated_connection(tenant, 1, 1)
        group_id = tenant.create_security_group()
        run_logged(cluster, "backup", root / "backup")
        rule_id = tenant.create_rule(group_id)
        limit_control_link(cluster, "switch-1", htb_parameters="rate 2mbit")
        time.sleep(2)

        if IS_CONTROL:
            tenant.delete_rule(rule_id)
        else:
            run_logged(cluster, "restore", root / "backup")
        start_time = last_delivery_time = time.monotonic()
        stall_duration = 0
        while time.monotonic() < start_time + 15:
            if connection.try_send(from_client=True, timeout=0.1):
                last_delivery_time = time.monotonic()
                time.sleep(0.05)
            stall_duration = max(stall_duration, time.monotonic() - last_delivery_time)
        if stall_duration > 2:
            return (
                "expected traffic to continue; the small tenant's allowed connection stalled for "
                f"{stall_duration:.1f} s"
            )


run_repro(check)
