"""Sends DELETE /v1/control-plane/NODE for each controller, one after another.

--control waits for the 204 of each removal before it requests the next.
"""

import time

from harness.deployments import IS_CONTROL, create_root_directory, log, run_logged, run_repro, start_cluster


def check():
    with create_root_directory() as root:
        cluster = start_cluster(root / "cluster", "--hosts", 1, "--workers", 1)
        names = cluster.get_node_names("controller")
        statuses = {}
        for name in names:
            while True:
                response = cluster.admin.send("DELETE", f"/v1/control-plane/{name}", url=cluster.admin.urls[-1])
                if not IS_CONTROL or response.status != 202:
                    break
                time.sleep(0.2)
            statuses[name] = response.status
        log(statuses)
        time.sleep(5)
        run_logged(cluster, "up", "--timeout", 10, check=False)
        time.sleep(3)
        if not any(map(cluster.is_healthy, names)):
            run_logged(cluster, "node", "add", "controller", "--timeout", 10, check=False)
            run_logged(cluster, "node", "list", check=False)
            return f"expected 409 for the last controller; got {statuses}, and no controller runs, also after `up`"


run_repro(check)
