"""Restarts a switch with a policy cache that lacks the last updates."""

from collections.abc import Callable
from pathlib import Path

from .cluster import Cluster
from .connection import Connection
from .network import PrivateNetwork
from .vm import Tenant
from .waiting import wait_until


def is_served_with_old_cache(cluster: Cluster, network: PrivateNetwork,
                             fill_tenant: Callable[[Tenant], object] = lambda tenant: None) -> bool:
    """Return whether the cut-off switch-1 serves a connection of a tenant that its cache lacks."""
    cache_file = Path(cluster.get_node("switch-1")["state_dir"], "policy")
    wait_until(cache_file.exists, "switch-1 has a policy cache")
    with cluster.keep_paused("switch-1"):
        old_contents = cache_file.read_bytes()
    tenant = Tenant(cluster)
    fill_tenant(tenant)
    cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    with network.partition(cluster, ["switch-1"], cluster.get_node_names("relay")):
        cluster.kill_nodes("switch-1")
        cache_file.write_bytes(old_contents)  # As if the kill had preceded the background write.
        cluster.start_nodes("switch-1")
        is_delivered = connection.try_send(from_client=True, timeout=3)
    connection.wait_until_flowing()
    return is_delivered
