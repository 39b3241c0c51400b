"""Retries a committed write after the user has lost the role member. With --control the user keeps it."""

import time

from harness.openstack import IS_CONTROL, create_client, run_repro, start_cloud, start_cluster


def check(stack):
    cloud = start_cloud(stack)
    cluster = start_cluster(stack, "--hosts", 2, "--keystone", cloud.clouds_file)
    user = cloud.create_user(cloud.create_project(), "member", "reader")
    request = ("POST", "/v2.0/networks", {"network": {"name": "net"}}, {"Idempotency-Key": "key"})
    assert create_client(cluster, user.token).send(*request).status == 201
    if not IS_CONTROL:
        cloud.send("DELETE", f"/projects/{user.project_id}/users/{user.id}/roles/{cloud.get_role_id('member')}")
        time.sleep(1.5)
    status = create_client(cluster, cloud.log_in(user.name, {"project": {"id": user.project_id}})).send(*request).status
    if status not in (201, 401):
        return f"expected a replay or a 401 for the retry of a committed write; got {status}"


run_repro(check)
