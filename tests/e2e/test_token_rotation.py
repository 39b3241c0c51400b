"""`epochwall token rotate`."""

import pytest

from support.api import ApiClient
from support.cli import Cli
from support.cluster import Cluster


@pytest.mark.parametrize("is_operator", [False, True])
def test_rotation_with_the_project_option_revokes_every_old_token(cluster: Cluster, is_operator: bool) -> None:
    project = cluster.admin.create_project()
    tokens = [project.token, *(Cli(cluster, project.token).run("token", "create").strip() for _ in range(2))]
    cli = Cli(cluster, None if is_operator else project.token)
    tokens.append(cli.run("token", "rotate", "--project", project.project_id).strip())
    assert [ApiClient(project.urls, project.ca_file, token).request("GET", "/v1/projects").status
            for token in tokens] == [401, 401, 401, 200]
