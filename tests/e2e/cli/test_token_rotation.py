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


@pytest.mark.parametrize("token_count", [3, 32])
def test_rotation_revokes_the_other_tokens_in_one_epoch(cluster: Cluster, token_count: int) -> None:
    """Otherwise one of them could issue a successor. 32 is a project's limit."""
    project = cluster.admin.create_project()
    path = f"/v1/projects/{project.project_id}/tokens"
    for _ in range(token_count - 1):
        project.call("POST", path, {})
    project.token = Cli(cluster, project.token).run("token", "rotate").strip()
    history = project.call("GET", f"/v1/history?since={project.last_epoch}")["history"]
    assert [len(entry["changes"][0]["after"]["tokens"]) for entry in reversed(history) if entry["changes"]] == (
        [1, 2, 1] if token_count == 32 else [4, 1])


@pytest.mark.parametrize("token_count", [2, 32])
@pytest.mark.parametrize("options", [[], ["--expires-in", 86400]])
def test_an_expiring_token_cannot_rotate_away_a_permanent_one(cluster: Cluster, options: list[object],
                                                              token_count: int) -> None:
    project = cluster.admin.create_project()
    path = f"/v1/projects/{project.project_id}/tokens"
    for _ in range(token_count - 2):
        project.call("POST", path, {})
    cli = Cli(cluster, Cli(cluster, project.token).run("token", "create", "--expires-in", 3600).strip())
    result = cli.run_failing(1, "token", "rotate", *options)
    assert "cannot outlive" in result.stderr and not result.stdout
    assert len(project.call("GET", path)["tokens"]) == token_count


def test_a_projects_only_token_is_rotated_within_its_lifetime(cluster: Cluster) -> None:
    first = Cli(cluster, cluster.admin.create_project().token).run_json("token", "rotate", "--expires-in", 3600)
    second = Cli(cluster, first["token"]).run_json("token", "rotate", "--expires-in", 86400)
    assert second["expires_at"] == first["expires_at"]
    assert Cli(cluster, second["token"]).run_json("token", "rotate")["expires_at"] == first["expires_at"]


def test_the_new_token_of_an_interrupted_rotation_repeats_it(cluster: Cluster) -> None:
    issued = Cli(cluster, cluster.admin.create_project().token).run("token", "create", "--expires-in", 86400 - 60)
    rotated = Cli(cluster, issued.strip()).run("token", "rotate", "--expires-in", 86400)
    assert len(Cli(cluster, rotated.strip()).run_json("token", "list")["tokens"]) == 1
