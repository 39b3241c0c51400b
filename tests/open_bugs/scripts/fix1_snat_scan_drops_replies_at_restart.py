"""A VM with 900,000 flows receives 20,000 datagrams a second through SNAT during a plain `node restart`.

--control opens the measured flow before the others, so that the index scan finds it in its first slice.
"""

import threading
import time
from contextlib import closing, suppress

from harness.scenario import get_drop_counts, run_scenario
from harness.snat_site import open_filler_flows, open_flows, open_server
from support.outside import Outside
from support.vm import Tenant, enlarge_receive_buffer

FLOW_COUNT, DATAGRAMS_PER_S, DURATION_S, SRC_PORT = 900_000, 20_000, 3, 40000


def check_handover(cluster, network, is_control):
    with closing(Outside(cluster, cluster.directory.parent)) as outside:
        outside.connect_gateways()
        tenant = Tenant(cluster)
        outside.create_router(tenant, enables_snat=True)
        vm = tenant.create_vm(0, [tenant.create_security_group()])
        enlarge_receive_buffer(vm.socket, 256 << 20)
        server = open_server(outside)
        time.sleep(1)
        open_flows(vm, server, [SRC_PORT] if is_control else [])
        open_filler_flows(vm, 0, FLOW_COUNT)
        public_end = open_flows(vm, server, [SRC_PORT])[SRC_PORT]
        time.sleep(2)
        restart = threading.Timer(0.3, cluster.run_command, ["node", "restart", "switch-0"])
        restart.start()
        start_time, sent_count, received_count = time.monotonic(), 0, 0
        while (elapsed_s := time.monotonic() - start_time) < DURATION_S:
            while sent_count < elapsed_s * DATAGRAMS_PER_S:
                server.sendto(bytes(1300), public_end)
                sent_count += 1
            time.sleep(0.001)
        restart.join()
        vm.socket.settimeout(2.5)
        with suppress(TimeoutError):
            while vm.socket.recv(2000):
                received_count += 1
        return received_count == sent_count, (
            f"expected no loss; {sent_count - received_count} of {sent_count} datagrams "
            f"were lost; drops: {get_drop_counts(tenant)}"
        )


run_scenario(check_handover, "--hosts", 3, "--workers", 2, "--gateways", 1)
