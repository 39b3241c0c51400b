"""Two readers use a project that Keystone has renamed. With --control both log in after the rename."""

from harness.openstack import IS_CONTROL, create_client, log, run_repro, start_cloud, start_cluster


def check(stack):
    cloud = start_cloud(stack)
    cluster = start_cluster(stack, "--hosts", 2, "--keystone", cloud.clouds_file)
    project_id = cloud.create_project("shop")

    def log_in_reader():
        return create_client(cluster, cloud.create_user(project_id, "reader").token)

    first = log_in_reader()
    first.call("GET", "/v2.0/networks")  # The controller caches this token with the name `shop`.
    cloud.send("PATCH", f"/projects/{project_id}", {"project": {"name": "store"}})
    if IS_CONTROL:
        first = log_in_reader()
    second = log_in_reader()
    second.call("GET", "/v2.0/networks")

    def get_name():
        return cluster.admin.call("GET", f"/v1/projects/{project_id}")["project"]["name"]

    def get_newest_epoch():
        return cluster.admin.call("GET", f"/v1/history?project_id={project_id}&limit=1")["history"][0]["epoch"]

    assert get_name() == "store"
    start_epoch = get_newest_epoch()
    for _ in range(100):
        second.call("GET", "/v2.0/networks")
        first.call("GET", "/v2.0/networks")
    name = get_name()
    edits = cluster.admin.call("GET", f"/v1/history?project_id={project_id}&since={start_epoch}&limit=1000")["history"]
    result = cluster.run_command("history", "--project", "store", check=False)
    log(f"`history --project store` exits with {result.returncode}: {result.stderr.strip()}")
    if edits or name != "store":
        return (
            f"expected the name 'store' and no edit after 200 reads; got the name {name!r} and {len(edits)} edits by "
            f"{sorted({edit['actor'] for edit in edits})}"
        )


run_repro(check)
