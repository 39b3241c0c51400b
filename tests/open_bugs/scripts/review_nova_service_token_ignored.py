"""Nova live-migrates an instance, and the token of the request expires meanwhile. Nova sends a service token too.

With --control the token lasts an hour.
"""

import sys
import time

from harness.nova import IS_CONTROL, Site, log, run_repro
from support.openstack_cloud import Cloud

TOKEN_LIFETIME_S = 3600 if IS_CONTROL else 5  # The fake driver's migration takes 5 s.


def issue_admin_token(cloud):
    """A second Keystone, with the same database and keys, issues it with TOKEN_LIFETIME_S."""
    config = cloud.directory / "short.conf"
    config.write_text((cloud.directory / "keystone.conf").read_text() + f"[token]\nexpiration = {TOKEN_LIFETIME_S}\n")
    cloud.start_process(
        "short", "/usr/bin/keystone-wsgi-public", "--host", cloud.address, "--port", 5001, "--", "--config-file", config
    )
    cloud.wait_until_listening("short", 5001)
    issuer = Cloud(cloud.directory)
    issuer.auth_url = f"http://{cloud.address}:5001/v3"
    scope = {"project": {"name": "admin", "domain": {"id": "default"}}}
    issuer.log_in("admin", scope)  # The first request is slow.
    return issuer.log_in("admin", scope)


def check(stack):
    site = Site(stack, ["compute-1", "compute-2"])
    instance_id = site.boot_instance()
    source = site.nova.wait_until_active(instance_id)["OS-EXT-SRV-ATTR:host"]
    site.nova.call(
        "POST",
        f"/servers/{instance_id}/action",
        {"os-migrateLive": {"host": None, "block_migration": True}},
        issue_admin_token(site.cloud),
    )
    deadline = time.monotonic() + 40
    while site.get_instance(instance_id)["OS-EXT-STS:task_state"] and time.monotonic() < deadline:
        time.sleep(0.5)
    time.sleep(3)
    instance = site.get_instance(instance_id)
    [port] = site.cluster.admin.call("GET", f"/v2.0/ports?device_id={instance_id}")["ports"]
    host_id = instance["OS-EXT-SRV-ATTR:host"]
    log(f"the source was {source}; Nova's host is {host_id}, and the port's is {port['binding:host_id']}")
    nova_log = site.cloud.read_log("nova")
    if "--verbose" in sys.argv:
        print(nova_log)
    if instance["status"] == "ACTIVE" and host_id != source:
        return None
    assert "neutronclient.common.exceptions.Unauthorized" in nova_log, nova_log[-5000:]
    return (
        "expected the instance to be ACTIVE on the other host; the Networking API answered Nova with 401, "
        "and after 40 s "
        f"the instance is {instance['status']} with the task_state {instance['OS-EXT-STS:task_state']!r}"
    )


run_repro(check)
