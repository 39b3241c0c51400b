"""Of six hosts in three zones, the four switches of two zones are killed. The control plane keeps running.

The two surviving hosts then open no connection to each other for 40 s. --control kills only one zone's switches.
"""

import time

from harness.scenario import run_scenario
from support.packets import build_udp
from support.vm import Tenant

TIMEOUT_SECONDS = 40


def check_opens(cluster, network, is_control):
    def open_flow(port):
        client.send(build_udp(client.address, server.address, port, 53))
        return server.receive(1) is not None

    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(3, [group_id])
    cluster.wait_until_switches_recovered()
    time.sleep(4)
    assert open_flow(2000)
    cluster.kill_nodes(*(f"switch-{index}" for index in ((1, 4) if is_control else (1, 2, 4, 5))))
    open_flow(2001)  # Its replication shows both switches that the holders are silent.
    time.sleep(1)
    server.receive_all()
    for index in range(TIMEOUT_SECONDS):
        if open_flow(3000 + index):
            return True, f"attempt {index + 1} opened a flow"
    return False, f"no flow opened in {TIMEOUT_SECONDS} s"


run_scenario(check_opens, "--hosts", 6, "--zones", 3)
