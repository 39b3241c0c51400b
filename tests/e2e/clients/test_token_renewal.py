"""Commands that run for longer than a Keystone token lasts."""

import subprocess
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

from support.api import ApiClient
from support.cluster import Cluster
from support.connection import Connection
from support.openstack_cloud import Cloud
from support.packets import SYN
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant
from support.waiting import wait_until


def test_follow_outlasts_its_keystone_token(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    with closing(Cloud(tmp_path)) as cloud, ExitStack() as stack:
        cloud.start()
        cluster = start_cluster(2, "--keystone", cloud.clouds_file)
        cloud.register_service("network", cluster.admin.urls[0])
        user = cloud.create_user(cloud.create_project(), "admin")
        tenant = Tenant(cluster)
        client, server = (tenant.create_vm(index, [tenant.create_security_group(f"g{index}")]) for index in (0, 1))
        cloud.stop_process("keystone")
        with open(cloud.directory / "keystone.conf", "a") as config:
            config.write("[token]\nexpiration = 10\n")
        cloud.start_keystone()
        scope = {"project": {"id": user.project_id}}
        cloud.log_in(user.name, scope)  # Keystone's first request can exceed the command's timeout.

        process = subprocess.Popen([BUILD_DIRECTORY / "bin/epochwall", "drops", "--follow"], stdout=subprocess.PIPE,
                                   text=True, env=cloud.get_environment(user, cluster.admin.ca_file))
        stack.callback(process.wait)
        stack.callback(process.kill)

        def assert_drop_is_printed(dst_port: int) -> None:
            client.send(Connection(client, server, dst_port=dst_port).build_packet(True, SYN))
            assert process.stdout and any(f":{dst_port} " in line for line in process.stdout)

        assert_drop_is_printed(22)
        later_login = ApiClient(cluster.admin.urls, cluster.admin.ca_file, cloud.log_in(user.name, scope))
        wait_until(lambda: later_login.send("GET", "/v2.0/networks").status == 401, "a later token expires", 60)
        assert_drop_is_printed(23)
