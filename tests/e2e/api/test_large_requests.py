"""Large requests beside other projects' edits. bench/large_requests.py measures the same loads at full size."""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.control_plane import find_active_controller
from support.large_requests import LOADS, Step, create_group
from support.waiting import wait_until

SCALE = 0.03


def test_large_bodies_pass_through_every_controller(cluster: Cluster) -> None:
    project = cluster.admin.create_project()
    addresses = [f"10.{index >> 8}.{index & 0xff}.1/32" for index in range(40_000)]
    for url in project.urls:
        response = project.send("POST", "/v2.0/address-groups", {"address_group": {"addresses": addresses}}, url=url)
        assert response.body["address_group"]["addresses"] == addresses
        assert response.body["address_group"]["epoch"] == response.epoch


def test_large_reads_show_every_acknowledged_edit_and_a_stuck_controller_is_replaced(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    neighbour = cluster.admin.create_project()
    group_id = create_group(neighbour, 300)
    stop = threading.Event()

    def repeat_step(run_step: Step) -> None:
        run_step()
        while not stop.wait(0.05):
            run_step()

    def check_edits(priorities: range) -> None:
        for priority in priorities:
            rule = neighbour.create_resource("security_group_rule", security_group_id=group_id, direction="ingress",
                                             priority=priority)
            assert neighbour.get_resource("security_group", group_id)["security_group_rules"][-1] == rule

    steps = [prepare(cluster.admin, SCALE) for prepare in LOADS.values()]
    with ThreadPoolExecutor(len(steps)) as pool:
        loads = [pool.submit(repeat_step, step) for step in steps]
        try:
            check_edits(range(20))
            stuck = find_active_controller(cluster)
            with cluster.keep_paused(stuck):
                wait_until(lambda: any(cluster.fetch_metrics(name)["epochwall_controller_active"]
                                       for name in cluster.get_node_names("controller") if name != stuck),
                           "another controller is active")
            check_edits(range(20, 40))
        finally:
            stop.set()
    for load in loads:
        load.result()
