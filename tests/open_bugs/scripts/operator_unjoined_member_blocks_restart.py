"""Adds an etcd member whose machine is never started, stops one member, and restarts the other two.

--control leaves out `node add etcd`.
"""

from harness.deployments import IS_CONTROL, Deployment, create_root_directory, run_logged, run_repro

TOPOLOGY = """
simulated_hosts: false
workers: 1
machines:
  - {addresses: "127.5.0.{1..3}", roles: [etcd, controller, relay]}
  - {addresses: 127.5.1.1, hosts: 1}
"""


def check():
    with create_root_directory() as root:
        deployment = Deployment(root, TOPOLOGY)
        if not IS_CONTROL:
            run_logged(deployment.operator, "node", "add", "etcd", "--machine", "127.5.0.4")
        machines = [deployment.copy_directory(f"127.5.0.{number}") for number in (1, 2, 3)]
        for machine in machines:
            run_logged(machine, "up")
        machines[2].kill_nodes("etcd-2")
        deployment.operator.admin.create_resource("network")
        machines[1].kill_nodes("etcd-1")
        exit_code = run_logged(machines[1], "node", "start", "etcd-1", "--timeout", 20, check=False).returncode
        status = deployment.operator.admin.send("POST", "/v2.0/networks", {"network": {}}).status
        if status != 201:
            run_logged(deployment.operator, "node", "remove", "etcd-3", "--timeout", 10, check=False)
            return (
                f"expected edits with two of etcd's three members; `node start` exited with {exit_code}, and an "
                f"edit got {status}"
            )


run_repro(check)
