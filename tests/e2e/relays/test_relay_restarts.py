"""A restarted relay copies the policy from another node."""

import subprocess
import time
from collections.abc import Callable

from support.cluster import Cluster
from support.network import PrivateNetwork
from support.preload import build_addresses, fetch_head_epoch, run_tc
from support.vm import Tenant


def test_a_restarted_relay_does_not_wait_for_a_copy_from_a_slow_relay(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    """The other relays are heard throughout, but each would need over 90 s for the policy's 5.6 MB."""
    cluster = start_cluster(1)
    for first_octet in range(100, 104):
        Tenant(cluster).api.create_resource("address_group", addresses=build_addresses(200_000, first_octet))
    head_epoch = max(fetch_head_epoch(cluster, name) for name in cluster.get_node_names("relay"))
    cluster.kill_nodes("relay-0")
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500".split(), check=True)
    run_tc("qdisc add dev lo root handle 1: htb")
    for index in 1, 2:
        source, destination = (cluster.get_node(name)["address"] for name in (f"relay-{index}", "relay-0"))
        run_tc(f"class add dev lo parent 1: classid 1:{index} htb rate 500kbit quantum 65536")
        run_tc(f"filter add dev lo parent 1: protocol ip u32 match ip src {source}/32 match ip dst {destination}/32 "
               f"flowid 1:{index}")

    # So that a relay is the first source to answer.
    with cluster.keep_paused(*cluster.get_node_names("controller")):
        cluster.start_nodes("relay-0")
        time.sleep(1)
    cluster.wait_until_healthy("relay-0")
    assert fetch_head_epoch(cluster, "relay-0") >= head_epoch
