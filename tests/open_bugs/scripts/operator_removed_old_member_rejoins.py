"""Upgrades from 0.3.0 while one control machine is down, removes its nodes, and then starts its etcd member again.

--control starts that member with this release.
"""

import time

from harness.deployments import (
    IS_CONTROL,
    Deployment,
    create_root_directory,
    get_release_directory,
    log,
    run_logged,
    run_repro,
)
from support.etcd import fetch_members
from support.programs import BUILD_DIRECTORY, run_epochwall
from support.upgrade import wait_until_upgraded

DEAD_MACHINE = "127.5.0.3"
TOPOLOGY = """
simulated_hosts: false
workers: 1
machines:
  - {addresses: "127.5.0.{1..3}", roles: [etcd, controller, relay]}
  - {addresses: 127.5.1.1, hosts: 1}
"""


def check():
    with create_root_directory() as root:
        deployment = Deployment(root, TOPOLOGY, get_release_directory("0.3.0"))
        operator, dead_machine = deployment.operator, deployment.get_machine(DEAD_MACHINE)
        dead_machine.kill_nodes("etcd-2", "controller-2", "relay-2")
        deployment.build_directory = operator.build_directory = BUILD_DIRECTORY
        for name in ("127.5.0.1", "127.5.0.2", "127.5.1.1"):
            run_logged(deployment.get_machine(name), "node", "restart")
        for node_name in ("relay-2", "controller-2", "etcd-2"):
            operator.run_command("node", "remove", node_name)
            for name in ("127.5.0.1", "127.5.0.2"):
                machine = deployment.copy_directory(name)
                machine.start()
                run_epochwall("node", "restart", "--role", "controller", "--state-dir", machine.directory)
        wait_until_upgraded(operator)

        if IS_CONTROL:
            dead_machine.build_directory = BUILD_DIRECTORY
        survivor = deployment.get_machine("127.5.0.1")
        states = []
        end_time = time.monotonic() + 30
        while time.monotonic() < end_time:
            # As the packaged systemd unit does, start the member whenever it has exited.
            run_epochwall(
                "node",
                "start",
                "--no-wait",
                "etcd-2",
                "--state-dir",
                dead_machine.directory,
                check=False,
                build_directory=dead_machine.build_directory,
            )
            for _ in range(10):
                listed = [
                    member for member in fetch_members(survivor, "etcd-0") if DEAD_MACHINE in member["peerURLs"][0]
                ]
                state = "absent" if not listed else "learner" if listed[0].get("isLearner") else "voter"
                if [state] != states[-1:]:
                    states.append(state)
                    log("etcd-2 is", state)
                time.sleep(0.05)
        if "voter" in states:
            return f"expected the removed etcd-2 to stay out; it became a voter {states.count('voter')} times in 30 s"


run_repro(check)
