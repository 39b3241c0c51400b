"""The API operations that create a plan's policy and change its verdicts."""
import ipaddress
import time

from .api import ApiClient
from .plan import (CLIENT, FORBIDDEN_PORT, NEIGHBOUR_ADDRESSES, SERVER, Mechanism, Pair, Plan, Vm, get_link_address,
                   get_neighbour_link_address)
from .record import Json


def make_create(resource: str, **fields: object) -> Json:
    return {"method": "POST", "path": f"/v2.0/{resource.replace('_', '-')}s", "body": {resource: fields}}


def make_update(resource: str, resource_id: str, fields: Json) -> Json:
    return {"method": "PUT", "path": f"/v2.0/{resource.replace('_', '-')}s/{resource_id}?fields=id",
            "body": {resource: fields}}


def make_delete(resource: str, resource_id: str) -> Json:
    return {"method": "DELETE", "path": f"/v2.0/{resource.replace('_', '-')}s/{resource_id}"}


def make_claim(vm: Vm) -> Json:
    return {"method": "PUT", "path": f"/v2.0/ports/{vm.port_id}/claim_addresses?fields=id",
            "body": {"addresses": [vm.address]}}


def make_binding(host: int, link_address: tuple[str, int] | None = None) -> Json:
    return {"binding:host_id": f"host-{host}",
            "binding:profile": {"udp_address": "%s:%d" % (link_address or get_link_address(host))}}


def make_vm_fields(vm: Vm) -> Json:
    binding = {"binding:host_id": f"host-{vm.hosts[0]}"} if vm.is_ethernet else make_binding(vm.hosts[0])
    return {"id": vm.port_id, "mac_address": vm.mac_address.hex(":"), **binding}


def get_prefix(pair: Pair, side: int) -> str:
    return pair.vms[side].address + ("/128" if pair.is_ipv6 else "/32")


def make_rule(plan: Plan, pair: Pair, side: int, direction: str, **fields: object) -> Json:
    return make_create("security_group_rule", security_group_id=plan.make_id("group", pair.index, side),
                       direction=direction, ethertype="IPv6" if pair.is_ipv6 else "IPv4", **fields)


def make_allow_rule(plan: Plan, pair: Pair, version: int = 0) -> Json:
    remote = {
        Mechanism.ADDRESS_GROUP: {"remote_address_group_id": plan.make_id("addresses", pair.gate)},
        Mechanism.SHARED_ADDRESS_GROUP: {"remote_address_group_id": plan.make_id("addresses", pair.gate)},
        Mechanism.REMOTE_GROUP: {"remote_group_id": plan.make_id("members", pair.index)},
    }.get(pair.mechanism, {"remote_ip_prefix": get_prefix(pair, CLIENT)})
    return make_rule(plan, pair, SERVER, "ingress", id=plan.make_id("allow", pair.index, version),
                     priority=1000 + version % 2, **remote)


def list_client_groups(plan: Plan, pair: Pair, is_member: bool) -> list[str]:
    return [plan.make_id("group", pair.index, CLIENT)] + [plan.make_id("members", pair.index)] * is_member


def list_gate_prefixes(plan: Plan, gate: int) -> list[str]:
    return sorted({get_prefix(pair, CLIENT) for pair in plan.pairs if pair.gate == gate})


def make_router_action(plan: Plan, pair: Pair, action: str, body: Json) -> Json:
    return {"method": "PUT", "path": f"/v2.0/routers/{plan.make_id('router', pair.index)}/{action}", "body": body}


def get_next_hop(pair: Pair) -> str:
    return "fd02::3" if pair.is_ipv6 else "10.2.0.3"


def make_router_toggle(plan: Plan, pair: Pair, is_connected: bool) -> Json:
    verb = "add" if is_connected else "remove"
    if pair.mechanism is Mechanism.ROUTER_INTERFACE:
        return make_router_action(plan, pair, f"{verb}_router_interface",
                                  {"subnet_id": plan.make_id("routed subnet", pair.index)})
    route = {"destination": get_prefix(pair, SERVER), "nexthop": get_next_hop(pair)}
    return make_router_action(plan, pair, f"{verb}_extraroutes", {"router": {"routes": [route]}})


def make_router_operations(plan: Plan, pair: Pair, project_id: str) -> tuple[list[Json], Json]:
    """Returns the operations that create the server's network and the router, and the fields of the server's port."""
    has_route = pair.mechanism is Mechanism.EXTRA_ROUTE
    fixed_ip = get_next_hop(pair) if has_route else pair.vms[SERVER].address
    network_id, subnet_id = (plan.make_id(kind, pair.index) for kind in ("routed network", "routed subnet"))
    operations = [
        make_create("network", id=network_id, project_id=project_id),
        make_create("subnet", id=subnet_id, network_id=network_id,
                    cidr=str(ipaddress.ip_interface(f"{fixed_ip}/{64 if pair.is_ipv6 else 24}").network)),
        make_create("router", id=plan.make_id("router", pair.index), project_id=project_id),
        *(make_router_action(plan, pair, "add_router_interface", {"subnet_id": each})
          for each in (plan.make_id("subnet", pair.tenant, pair.is_ipv6), subnet_id)),
        *([make_router_toggle(plan, pair, True)] if has_route else [])]
    return operations, {"network_id": network_id, "fixed_ips": [{"ip_address": fixed_ip}],
                        "allowed_address_pairs": [{"ip_address": pair.vms[SERVER].address}] if has_route else []}


def make_pair_operations(plan: Plan, pair: Pair, project_id: str) -> list[Json]:
    group_ids = [*list_client_groups(plan, pair, True), plan.make_id("group", pair.index, SERVER)]
    operations = [make_create("security_group", id=group_id, name=group_id, project_id=project_id, default_rules=False)
                  for group_id in group_ids]
    if pair.mechanism is Mechanism.ADDRESS_GROUP:
        operations.append(make_create("address_group", id=plan.make_id("addresses", pair.gate), project_id=project_id,
                                      addresses=["192.0.2.0/24", *list_gate_prefixes(plan, pair.gate)]))
    operations += [make_rule(plan, pair, CLIENT, "egress"), make_allow_rule(plan, pair)]
    operations += [make_rule(plan, pair, SERVER, "ingress", action="deny", protocol=protocol,
                             port_range_min=FORBIDDEN_PORT, port_range_max=FORBIDDEN_PORT)
                   for protocol in ("tcp", "udp")]
    if pair.allows_opposite_direction:
        operations += [make_rule(plan, pair, CLIENT, "ingress"), make_rule(plan, pair, SERVER, "egress")]
    common = {"network_id": plan.make_id("network", pair.tenant), "device_owner": plan.name}
    ports = [{"fixed_ips": [{"ip_address": vm.address}], "security_groups": groups, **common, **make_vm_fields(vm)}
             for vm, groups in zip(pair.vms, (group_ids[:2], group_ids[2:]))]
    if pair.is_routed:
        router_operations, server_fields = make_router_operations(plan, pair, project_id)
        operations += router_operations
        ports[SERVER].update(server_fields)
    # Either side may have the lower port number.
    operations += [make_create("port", **fields) for fields in (reversed(ports) if pair.tenant % 2 else ports)]
    if standby := pair.standby:
        operations.append(make_create("port", fixed_ips=[], security_groups=group_ids[2:],
                                      allowed_address_pairs=[{"ip_address": standby.address}], **common,
                                      **make_vm_fields(standby)))
    if pair.mechanism is Mechanism.REPLACEMENT:
        operations.append(make_create("port", id=plan.make_id("replacement", pair.index), security_groups=[],
                                      fixed_ips=[{"ip_address": "10.0.200.2"}], **common,
                                      **make_binding(pair.vms[SERVER].hosts[0])))
    return operations


def make_neighbour_operations(plan: Plan, project_id: str) -> list[Json]:
    network_id = plan.make_id("neighbour")
    return [make_create("network", id=network_id, project_id=project_id),
            make_create("subnet", network_id=network_id, cidr="10.0.0.0/16", ip_version=4),
            *(make_create("port", id=plan.make_id("neighbour", host), network_id=network_id, device_owner=plan.name,
                          fixed_ips=[{"ip_address": address}], **make_binding(host, get_neighbour_link_address(host)))
              for host, address in enumerate(NEIGHBOUR_ADDRESSES))]


def create_policy(client: ApiClient, plan: Plan) -> list[Json]:
    """Creates every tenant with all pairs allowed, and returns the projects once the hosts enforce that."""
    def commit(operations: list[Json], key: str) -> int:
        response = client.get_response("POST", "/v1/transactions", {"operations": operations}, key=plan.make_id(key))
        return int(response["epoch"])

    shared_gate = next(pair.gate for pair in plan.pairs if pair.mechanism is Mechanism.SHARED_ADDRESS_GROUP)
    commit([make_create("address_group", id=plan.make_id("addresses", shared_gate), shared=True,
                        addresses=list_gate_prefixes(plan, shared_gate))], "shared")
    if flow_count := plan.parameters.neighbour_flow_count:
        project_id = client.get_response("POST", "/v1/projects", {"project": {"name": plan.name}})["project"]["id"]
        client.get_response("PUT", f"/v2.0/quotas/{project_id}", {"quota": {"connections_per_host": flow_count}})
        commit(make_neighbour_operations(plan, project_id), "neighbour")
    names = [{"name": f"{plan.name}-{tenant}"} for tenant in range(plan.tenant_count)]
    projects: list[Json] = client.get_response("POST", "/v1/projects", {"projects": names})["projects"]
    for tenant, project in enumerate(projects):
        network_id = plan.make_id("network", tenant)
        operations = [make_create("network", id=network_id, project_id=project["id"]),
                      *(make_create("subnet", id=plan.make_id("subnet", tenant, version == 6), network_id=network_id,
                                    cidr=cidr, ip_version=version)
                        for cidr, version in (("10.0.0.0/16", 4), ("fd00::/64", 6))),
                      make_create("security_group", id=plan.make_id("register", tenant), name="register",
                                  project_id=project["id"])]
        if plan.parameters.has_flow_logs and tenant < plan.tenant_count - 1:
            operations.append({**make_create("log", resource_type="security_group", project_id=project["id"]),
                               "path": "/v2.0/log/logs"})
        for pair in plan.pairs:
            if pair.tenant == tenant:
                operations += make_pair_operations(plan, pair, project["id"])
        project["setup_epoch"] = commit(operations, f"tenant-{tenant}")
        client.get_response("GET", f"/v1/epochs/{project['setup_epoch']}?wait=enforced")
    return projects


def wait_for_port_numbers(client: ApiClient, plan: Plan) -> dict[str, int]:
    """Returns the number of each port of `plan`, once create_policy has reached the last tenant."""
    last_port_id = plan.pairs[-1].vms[CLIENT].port_id
    path = f"/v2.0/ports?device_owner={plan.name}&fields=id&fields=binding:vif_details"
    while time.time() < plan.end_time:
        ports = client.get_response("GET", path)["ports"]
        port_numbers = {port["id"]: int(port["binding:vif_details"]["port_number"]) for port in ports}
        if last_port_id in port_numbers:
            return port_numbers
        time.sleep(0.5)
    raise TimeoutError(f"the ports of {plan.name} were not created")


def make_allow_rule_toggle(plan: Plan, pair: Pair, toggle_count: int) -> Json:
    if toggle_count % 2 == 0:
        return make_allow_rule(plan, pair, toggle_count)
    return make_delete("security_group_rule", plan.make_id("allow", pair.index, toggle_count - 1))


def list_replicas(move_count: int) -> list[int]:
    """The server takes part in every move, and the client in every second one."""
    return [move_count // 2 % 2, move_count % 2]


def make_migration(pair: Pair, move_count: int) -> list[Json]:
    return [make_update("port", vm.port_id, make_binding(vm.hosts[replica]))
            for vm, replica in zip(pair.vms, list_replicas(move_count))]


def make_edit(plan: Plan, pair: Pair, version: int) -> tuple[list[Json], Json]:
    """Returns the operations of the gate's edit number `version` (from 1), and the state that they establish."""
    allowed = version % 2 == 0
    state: Json = {"allowed": allowed, "replicas": [0, 0]}
    match pair.mechanism:
        case Mechanism.REWRITE:
            state["allowed"] = True
            operations = [make_delete("security_group_rule", plan.make_id("allow", pair.index, version - 1)),
                          make_allow_rule(plan, pair, version)]
        case Mechanism.ALLOW_RULE | Mechanism.LONG_DENIAL:
            operations = [make_allow_rule_toggle(plan, pair, version)]
        case Mechanism.INGRESS_DENY_RULE | Mechanism.EGRESS_DENY_RULE:
            rule_id = plan.make_id("deny", pair.index)
            is_ingress = pair.mechanism is Mechanism.INGRESS_DENY_RULE
            side, direction = (SERVER, "ingress") if is_ingress else (CLIENT, "egress")
            operations = [make_delete("security_group_rule", rule_id) if allowed
                          else make_rule(plan, pair, side, direction, id=rule_id, action="deny", priority=5,
                                         remote_ip_prefix=get_prefix(pair, 1 - side))]
        case Mechanism.ADDRESS_GROUP | Mechanism.SHARED_ADDRESS_GROUP:
            action = "add_addresses" if allowed else "remove_addresses"
            path = f"/v2.0/address-groups/{plan.make_id('addresses', pair.gate)}/{action}?fields=id"
            operations = [{"method": "PUT", "path": path, "body": {"addresses": list_gate_prefixes(plan, pair.gate)}}]
        case Mechanism.REMOTE_GROUP:
            operations = [make_update("port", pair.vms[CLIENT].port_id,
                                      {"security_groups": list_client_groups(plan, pair, allowed)})]
        case Mechanism.MIGRATION:
            state = {"allowed": True, "replicas": list_replicas(version)}
            operations = make_migration(pair, version)
        case Mechanism.MIGRATION_AND_RULE:
            # Every third edit changes the rule.
            toggle_count, move_count = version // 3, version - version // 3
            state = {"allowed": toggle_count % 2 == 0, "replicas": list_replicas(move_count)}
            operations = (make_migration(pair, move_count) if version % 3
                          else [make_allow_rule_toggle(plan, pair, toggle_count)])
        case Mechanism.REPLACEMENT:
            server = pair.vms[SERVER]
            operations = [make_delete("port", server.port_id),
                          make_update("port", plan.make_id("replacement", pair.index),
                                      {"fixed_ips": [{"ip_address": server.address}]})]
        case Mechanism.ROUTER_INTERFACE | Mechanism.EXTRA_ROUTE:
            operations = [make_router_toggle(plan, pair, allowed)]
        case Mechanism.CLAIM if pair.standby:
            state["allowed"] = True
            operations = [make_claim(pair.standby if version % 2 else pair.vms[SERVER])]
        case _:
            raise ValueError(f"pair {pair.index} with mechanism {pair.mechanism} has no edits")
    return operations, state
