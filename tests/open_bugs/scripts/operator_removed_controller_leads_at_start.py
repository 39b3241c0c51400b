"""Removes a dead controller, and starts it again while the other controllers are down.

--control does not start it.
"""

import time

from harness.deployments import IS_CONTROL, Deployment, create_root_directory, run_logged, run_repro

TOPOLOGY = """
simulated_hosts: false
workers: 1
machines:
  - {addresses: "127.5.0.{1..3}", roles: [etcd, controller, relay]}
  - {addresses: 127.5.0.4, roles: [controller]}
  - {addresses: 127.5.1.1, hosts: 1}
"""


def count_acknowledged_edits(admin, url, duration_s):
    edit_count, deadline = 0, time.monotonic() + duration_s
    while time.monotonic() < deadline:
        try:
            edit_count += admin.send("POST", "/v2.0/networks", {"network": {}}, url=url, timeout=2).status == 201
        except OSError:
            time.sleep(0.1)
    return edit_count


def check():
    with create_root_directory() as root:
        deployment = Deployment(root, TOPOLOGY)
        admin, removed_machine = deployment.operator.admin, deployment.get_machine("127.5.0.4")
        removed_machine.kill_nodes("controller-3")
        run_logged(deployment.operator, "node", "remove", "controller-3")
        machines = [deployment.copy_directory(f"127.5.0.{number}") for number in (1, 2, 3)]
        for machine in machines:
            machine.start()
            run_logged(machine, "node", "restart", "--role", "controller")
        for index, machine in enumerate(machines):
            machine.kill_nodes(f"controller-{index}")

        log_offset, edit_count = len(removed_machine.read_log("controller-3")), 0
        for _ in range(3):
            if not IS_CONTROL:
                removed_machine.start_nodes("controller-3")
            edit_count += count_acknowledged_edits(admin, admin.urls[3], 2)
            if not IS_CONTROL:
                removed_machine.kill_nodes("controller-3")
        takeover_count = removed_machine.read_log("controller-3")[log_offset:].count(
            "active controller is controller-3"
        )
        if edit_count or takeover_count:
            return (
                f"expected the removed controller-3 never to lead; in 3 starts it took over {takeover_count} times "
                f"and committed {edit_count} edits"
            )


run_repro(check)
