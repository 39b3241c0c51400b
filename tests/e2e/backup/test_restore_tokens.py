"""The projects' tokens after a restore that follows the loss of etcd."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.etcd import replace_every_etcd_disk


@pytest.mark.parametrize("loses_relays", [False, True])
def test_a_token_stays_revoked_after_the_loss_of_etcd(start_cluster: Callable[..., Cluster], tmp_path: Path,
                                                      loses_relays: bool) -> None:
    cluster = start_cluster(1)
    project, other_project = cluster.admin.create_project(), cluster.admin.create_project()
    cluster.run_command("backup", tmp_path / "backup")
    cluster.admin.call("POST", f"/v1/projects/{project.project_id}/tokens/revoke-others")
    assert project.request("GET", "/v2.0/networks").status == 401
    if loses_relays:
        cluster.kill_nodes(*cluster.get_node_names("relay"))
    replace_every_etcd_disk(cluster)
    output = cluster.run_command("restore", tmp_path / "backup").stdout
    cluster.start()
    assert project.request("GET", "/v2.0/networks").status == 401
    # Only the relays' log shows that this token was not revoked.
    assert other_project.request("GET", "/v2.0/networks").status == (401 if loses_relays else 200)
    assert (str(other_project.project_id) in output) == loses_relays

    cluster.run_command("restore", tmp_path / "backup", "--keep-tokens")
    assert other_project.request("GET", "/v2.0/networks").status == 200
    assert project.request("GET", "/v2.0/networks").status == (200 if loses_relays else 401)
