"""A VM floods a port of its own host, whose ingress limit is 500 packets a second, during three `node restart`s.

--control restarts nothing.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.control_links import IS_CONTROL, run_repro
from support.connection import open_replicated_connection
from support.qos import create_bandwidth_policy
from support.vm import Tenant, enlarge_receive_buffer

LIMIT_RATE, BURST_COUNT, SEND_RATE, RESTART_COUNT = 500, 50, 3000, 3  # In packets of 1,000 bytes.


def check(cluster, _network):
    time.sleep(2.5)  # The first start grants the same excess.
    connection = open_replicated_connection(Tenant(cluster), server_host_index=0)
    enlarge_receive_buffer(connection.server.socket, 64 << 20)
    policy_id = create_bandwidth_policy(
        cluster.admin, max_kbps=8 * LIMIT_RATE, max_burst_kbps=8 * BURST_COUNT, direction="ingress"
    )
    cluster.admin.update_resource("port", connection.server.id, qos_policy_id=policy_id)
    cluster.admin.wait_until_enforced()

    def restart_switch():
        for _ in range(RESTART_COUNT):
            time.sleep(1.5)
            if not IS_CONTROL:
                cluster.run_command("node", "restart", "switch-0")
        time.sleep(1.5)

    start_time, sent_count = time.monotonic(), 0
    with ThreadPoolExecutor(1) as executor:
        restarts = executor.submit(restart_switch)
        while not restarts.done():
            time.sleep(max(0, start_time + sent_count / SEND_RATE - time.monotonic()))
            connection.client.send(connection.build_packet(True, payload=bytes(960)))
            sent_count += 1
        restarts.result()
    max_count = int(LIMIT_RATE * (time.monotonic() - start_time + 0.1)) + (1 + RESTART_COUNT) * BURST_COUNT
    received_count = len(connection.server.receive_all(0.5))
    return received_count > max_count, f"expected at most {max_count} of {sent_count} packets; {received_count} arrived"


run_repro(check, "--hosts", 2, "--workers", 2)
