"""Large transfers over a slow control link."""

import subprocess
from collections.abc import Sequence
from contextlib import suppress

from .cluster import Cluster
from .connection import open_replicated_connection
from .network import PrivateNetwork
from .vm import Tenant
from .waiting import wait_until


def build_addresses(count: int, first_octet: int = 100) -> list[str]:
    """No two are adjacent. Each takes 7 bytes on a control link."""
    return [f"{first_octet}.{index >> 15}.{index >> 7 & 255}.{index % 128 * 2}/32" for index in range(count)]


def run_tc(command: str) -> None:
    subprocess.run(["tc", *command.split()], check=True)


def limit_control_link(cluster: Cluster, switch_name: str, blocked_names: Sequence[str] = (),
                       htb_parameters: str = "rate 1mbit") -> None:
    """Limit the switch's incoming TCP and link datagrams, with none from `blocked_names`. Needs a PrivateNetwork."""
    run_tc("qdisc add dev lo root handle 1: htb")
    run_tc(f"class add dev lo parent 1: classid 1:1 htb {htb_parameters} quantum 65536")
    run_tc("class add dev lo parent 1: classid 1:2 htb rate 1mbit quantum 65536")
    run_tc("qdisc add dev lo parent 1:2 pfifo limit 0")
    relay_port = cluster.get_node("relay-0")["service_address"].partition(":")[2]
    for protocol in ("protocol 6 0xff", f"protocol 17 0xff match ip sport {relay_port} 0xffff"):
        match = f"protocol ip u32 match ip {protocol} match ip dst {cluster.get_node(switch_name)['address']}/32"
        run_tc(f"filter add dev lo parent 1: prio 2 {match} flowid 1:1")
        for name in blocked_names:
            run_tc(f"filter add dev lo parent 1: prio 1 {match} match ip src {cluster.get_node(name)['address']}/32 "
                   "flowid 1:2")


def fetch_head_epoch(cluster: Cluster, relay_name: str) -> float:
    return cluster.fetch_metrics(relay_name)["epochwall_relay_head_epoch"]


def is_loaded_from_lagging_relays(cluster: Cluster, network: PrivateNetwork, edit_address_count: int,
                                  restarts_switch: bool = False) -> bool:
    """Return whether switch-1 loads a tenant from relays that lack that tenant's last, uncommitted edit."""
    # A standby would take over 450 ms into the partition, and could then write no edit.
    cluster.kill_nodes(*cluster.get_node_names("controller")[1:])
    tenant = Tenant(cluster)
    tenant.api.create_resource("address_group", name="large", addresses=build_addresses(200_000))
    connection = open_replicated_connection(tenant, server_host_index=0)
    minority, majority = ["relay-0", *cluster.get_node_names("controller")], ["relay-1", "relay-2"]
    limit_control_link(cluster, "switch-1", blocked_names=majority)
    wait_until(lambda: cluster.read_log("switch-1").rpartition("subscribed to ")[2].startswith("relay-0"),
               "switch-1 has subscribed to relay-0")
    cluster.admin.update_resource("port", connection.server.id, **{"binding:host_id": "host-1"})
    connection.server.vm_link = cluster.get_node("switch-1")["vm_link"]

    network.cut_links(cluster, minority, majority)
    edit = {"address_group": {"name": "edit", "addresses": build_addresses(edit_address_count, first_octet=101)}}

    def try_edit() -> bool:
        """Without a majority of the relays, the controller pauses its writes in every other second."""
        with suppress(TimeoutError):
            tenant.api.send("POST", "/v2.0/address-groups", edit, {"Idempotency-Key": "edit"}, timeout=1)
        return fetch_head_epoch(cluster, "relay-0") > max(fetch_head_epoch(cluster, name) for name in majority)

    wait_until(try_edit, "only relay-0 has the edit")
    epoch = fetch_head_epoch(cluster, "relay-0")
    wait_until(lambda: cluster.fetch_metrics("switch-1")["epochwall_switch_applied_epoch"] >= epoch,
               "switch-1 has applied the uncommitted edit")

    if restarts_switch:
        cluster.kill_nodes("switch-1")
    network.cut_links(cluster, minority, ["switch-1"])
    run_tc("qdisc del dev lo root")
    if restarts_switch:
        cluster.start_nodes("switch-1")
    is_delivered = any(connection.try_send(from_client=True, timeout=0.5) for _ in range(16))
    network.heal()
    connection.wait_until_flowing()
    return is_delivered
