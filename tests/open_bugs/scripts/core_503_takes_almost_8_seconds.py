"""A write gets its 503 after almost 8 s if etcd loses its majority while the write waits for the relays.

--control loses only the relays' majority.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.scenario import run_scenario

MAX_SECONDS = 6.5


def check_response_time(cluster, network, is_control):
    def send_write(url):
        start_time = time.monotonic()
        status = cluster.admin.send("POST", "/v2.0/address-groups", {"address_group": {}}, url=url, timeout=30).status
        return status, round(time.monotonic() - start_time, 2)

    cluster.kill_nodes("relay-1", "relay-2")
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(send_write, url) for url in cluster.admin.urls]
        time.sleep(3.5)
        if not is_control:
            cluster.kill_nodes("etcd-1", "etcd-2")
        results = [future.result() for future in futures]
    return all(
        seconds < MAX_SECONDS for _, seconds in results
    ), f"expected 503 in about 5 s; (status, seconds): {results}"


run_scenario(check_response_time, "--hosts", 1, "--workers", 1)
