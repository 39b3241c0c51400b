"""Removes the controller of a machine that keeps its relay, and looks for the operator's token in its directory.

--control looks at a machine that never had a controller.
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
        operator = deployment.operator
        run_logged(operator, "node", "remove", "controller-2")
        name = "127.5.1.1" if IS_CONTROL else "127.5.0.3"
        deployment.copy_directory(name).start()
        paths = [
            str(path.relative_to(root))
            for directory in (operator.directory / "machines" / name, root / name)
            for path in directory.glob("secrets/*")
            if operator.admin.token in path.read_text()
        ]
        if paths:
            return f"expected only the controllers' machines to get the operator's token; it is still in {paths}"


run_repro(check)
