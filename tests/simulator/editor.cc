#include "editor.h"

#include "operations.h"

namespace epochwall::simulator {
namespace {

namespace json = boost::json;

enum class Kind { kNetwork = 1, kGroup, kPeers, kPort, kIngressRule, kEgressRule, kSharedGroup, kSubnet, kRouter };

json::value ChangeMember(const std::string& group_id, bool is_added, const std::string& prefix) {
  return MakeOperation("PUT", fmt::format("address-groups/{}/{}_addresses", group_id, is_added ? "add" : "remove"),
                       json::object{{"addresses", json::array{prefix}}});
}

}  // namespace

Editor::Editor(Fleet& fleet) : fleet_(fleet), world_(fleet.network.world()), client_(fleet) {
  history_.is_ipv6 = world_.random().DrawChance(0.25);
  history_.has_routers = world_.profile().router_edit_probability > 0;
  history_.has_ethernet_ports = world_.profile().has_ethernet_ports;
  has_zone_labels_ = world_.profile().fault_mix == FaultMix::kZones && world_.random().DrawChance(0.5);
}

std::string Editor::GetPrefix(size_t address_index) const {
  const IpAddress address = history_.GetAddress(address_index);
  return IpPrefix::FromAddress(address, GetBitCount(address.family)).ToString();
}

bool Editor::CreateTenants() {
  const auto wait_for_answers = [this] { return world_.RunUntil([this] { return client_.IsIdle(); }, 20s); };
  json::array hosts;
  for (const SwitchNode& node : fleet_.switches) {
    hosts.push_back(json::object{{"host_id", node.GetHostId()},
                                 {"tunnel_address", node.GetTunnelAddress().ToString()},
                                 {"machine", node.name()}});
    if (has_zone_labels_) hosts.back().as_object()["zone"] = std::to_string(node.index() % kZoneCount);
  }
  client_.Send("POST", "/v1/hosts", Wrap("hosts", hosts), [](Epoch, const json::value&) {});
  json::array operations;
  for (size_t index = 0; index < world_.profile().shared_group_count; ++index) {
    json::object group{{"id", MakeId(Kind::kSharedGroup, 0, 0, index)}, {"name", "blocked"}, {"shared", true}};
    if (index > 0) group["addresses"] = json::array{"192.0.2.1/32"};  // An empty group is never preloaded.
    operations.push_back(MakeOperation("POST", "address-groups", Wrap("address_group", group)));
  }
  history_.shared.Submit(world_.now(), {});
  client_.Send("POST", "/v1/transactions", Wrap("operations", operations),
               [this](Epoch epoch, const json::value&) { history_.shared.Acknowledge(world_.now(), epoch); });
  if (!wait_for_answers()) return false;
  for (size_t tenant = 0; tenant < kTenantCount; ++tenant) {
    client_.Send("POST", "/v1/projects", Wrap("project", Wrap("name", json::string(fmt::format("tenant-{}", tenant)))),
                 [this, tenant](Epoch, const json::value& body) {
                   CreateTenant(tenant, std::string(body.at("project").at("id").as_string()));
                 });
  }
  return wait_for_answers() && world_.violations().empty();
}

void Editor::CreateTenant(size_t tenant, const std::string& project_id) {
  json::array operations;
  const auto create = [&](const char* path, const char* key, json::object fields) {
    fields["project_id"] = project_id;
    operations.push_back(MakeOperation("POST", path, Wrap(key, std::move(fields))));
  };
  for (size_t network = 0; network < (history_.has_routers ? kNetworkCount : 1); ++network) {
    create("networks", "network", {{"id", MakeId(Kind::kNetwork, tenant, network)}});
    create(
        "subnets", "subnet",
        {{"id", MakeId(Kind::kSubnet, tenant, network)},
         {"network_id", MakeId(Kind::kNetwork, tenant, network)},
         {"ip_version", history_.is_ipv6 ? 6 : 4},
         {"cidr", history_.is_ipv6 ? fmt::format("fd00:0:0:{}::/64", network) : fmt::format("10.0.{}.0/24", network)}});
  }
  project_ids_[tenant] = project_id;
  if (world_.profile().has_flow_logs) create("log/logs", "log", {{"resource_type", "security_group"}});
  TenantPolicy policy;
  if (history_.has_routers) {
    for (size_t router = 0; router < kRouterCount; ++router)
      create("routers", "router", {{"id", MakeId(Kind::kRouter, tenant, router)}});
    policy.routing.emplace().routers.fill(0);
    AppendRouterOperations(tenant, {}, *policy.routing, operations);
  }
  json::array prefixes;
  for (size_t address = 0; address < kAddressCount; ++address) prefixes.emplace_back(GetPrefix(address));
  for (const size_t slot : kVirtualSlots) policy.slots[slot].port.owns_virtual_address = true;
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    policy.slots[slot].port.host = tenant + slot % 3;  // The first and the last VM share a host.
    create("security-groups", "security_group", {{"id", MakeId(Kind::kGroup, tenant, slot)}, {"name", "vm"}});
    create("address-groups", "address_group", {{"id", MakeId(Kind::kPeers, tenant, slot)}, {"addresses", prefixes}});
    operations.push_back(CreateIngressRule(tenant, slot));
    operations.push_back(CreateSharedGroupRule(tenant, slot, 0));
    operations.push_back(CreatePort(tenant, slot, policy.slots[slot].port));
  }
  SubmitTenantPolicy(tenant, policy, operations, [] {});
}

json::value Editor::CreateRule(const std::string& id, size_t tenant, size_t slot, json::object fields) const {
  fields["id"] = id;
  fields["security_group_id"] = MakeId(Kind::kGroup, tenant, slot);
  fields["ethertype"] = history_.is_ipv6 ? "IPv6" : "IPv4";
  return MakeOperation("POST", "security-group-rules", Wrap("security_group_rule", std::move(fields)));
}

json::value Editor::CreateIngressRule(size_t tenant, size_t slot) const {
  return CreateRule(MakeId(Kind::kIngressRule, tenant, slot), tenant, slot,
                    {{"direction", "ingress"}, {"remote_address_group_id", MakeId(Kind::kPeers, tenant, slot)}});
}

json::value Editor::CreateSharedGroupRule(size_t tenant, size_t slot, size_t version) const {
  const size_t index = version * (1 + 2 * (tenant * kSlotCount + slot)) % world_.profile().shared_group_count;
  return CreateRule(MakeId(Kind::kIngressRule, tenant, slot, 1), tenant, slot,
                    {{"direction", "ingress"},
                     {"action", "deny"},
                     {"priority", 10},
                     {"remote_address_group_id", MakeId(Kind::kSharedGroup, 0, 0, index)}});
}

json::object Editor::GetPortFields(const TenantPolicy::Port& port) const {
  json::array address_pairs;
  if (port.owns_virtual_address) address_pairs.push_back(Wrap("ip_address", json::string(GetPrefix(kVirtualAddress))));
  return {{"binding:host_id", port.is_bound ? fleet_.switches[port.host].GetHostId() : ""},
          {"admin_state_up", port.is_enabled},
          {"allowed_address_pairs", address_pairs}};
}

json::value Editor::CreatePort(size_t tenant, size_t slot, const TenantPolicy::Port& port) const {
  json::object fields = GetPortFields(port);
  fields.insert({{"id", MakeId(Kind::kPort, tenant, slot, port.generation)},
                 {"name", std::to_string(slot)},
                 {"network_id", MakeId(Kind::kNetwork, tenant, history_.GetNetwork(slot))},
                 {"fixed_ips", json::array{Wrap("ip_address", json::string(history_.GetAddress(slot).ToString()))}},
                 {"security_groups", json::array{MakeId(Kind::kGroup, tenant, slot)}}});
  if (history_.has_ethernet_ports)
    fields["mac_address"] = fmt::format("{:02x}", fmt::join(EncodeMacAddress(GetMacAddress(slot)), ":"));
  if (!history_.HasEthernetDevice(slot))
    fields["binding:profile"] = Wrap("udp_address", json::string(SwitchNode::kVmAddress.ToString()));
  return MakeOperation("POST", "ports", Wrap("port", fields));
}

void Editor::AppendOperations(size_t tenant, size_t slot, const TenantPolicy::Slot& next, json::array& operations) {
  const TenantPolicy::Slot& current = history_.tenants[tenant].GetLatest().slots[slot];
  for (size_t address = 0; address < kAddressCount; ++address) {
    const bool denies_egress = next.denied_egress[address];
    const bool denies_ingress = next.denied_ingress[address];
    if (denies_egress != current.denied_egress[address]) {
      world_.Trace("tenant {}: {} egress {}->{}", tenant, denies_egress ? "deny" : "allow", slot, address);
      const std::string id = MakeId(Kind::kEgressRule, tenant, slot, address);
      const json::object fields{
          {"direction", "egress"}, {"action", "deny"}, {"priority", 100}, {"remote_ip_prefix", GetPrefix(address)}};
      operations.push_back(denies_egress ? CreateRule(id, tenant, slot, fields)
                                         : MakeOperation("DELETE", "security-group-rules/" + id));
    }
    if (denies_ingress != current.denied_ingress[address]) {
      world_.Trace("tenant {}: {} ingress {}->{}", tenant, denies_ingress ? "deny" : "allow", address, slot);
      operations.push_back(ChangeMember(MakeId(Kind::kPeers, tenant, slot), !denies_ingress, GetPrefix(address)));
    }
  }
  if (next.ingress_rule_version != current.ingress_rule_version) {
    world_.Trace("tenant {}: re-create the ingress rule of slot {}", tenant, slot);
    operations.push_back(MakeOperation("DELETE", "security-group-rules/" + MakeId(Kind::kIngressRule, tenant, slot)));
    operations.push_back(CreateIngressRule(tenant, slot));
    if (world_.profile().shared_group_count > 1) {
      operations.push_back(
          MakeOperation("DELETE", "security-group-rules/" + MakeId(Kind::kIngressRule, tenant, slot, 1)));
      operations.push_back(CreateSharedGroupRule(tenant, slot, next.ingress_rule_version));
    }
  }
  if (next.port == current.port) return;
  const TenantPolicy::Port& port = next.port;
  world_.Trace("tenant {}: slot {} generation {} on switch-{}{}{}{}", tenant, slot, port.generation, port.host,
               port.is_bound ? "" : ", unbound", port.is_enabled ? "" : ", disabled",
               port.owns_virtual_address ? ", owns the virtual address" : "");
  attachments_[tenant][slot].is_changing = true;
  const std::string path = "ports/" + MakeId(Kind::kPort, tenant, slot, current.port.generation);
  if (port.generation == current.port.generation) {
    operations.push_back(MakeOperation("PUT", path, Wrap("port", GetPortFields(port))));
  } else {
    operations.push_back(MakeOperation("DELETE", path));
    operations.push_back(CreatePort(tenant, slot, port));
  }
  if (port.claim_number <= current.port.claim_number) return;
  world_.Trace("tenant {}: slot {} claims the virtual address", tenant, slot);
  operations.push_back(
      MakeOperation("PUT", fmt::format("ports/{}/claim_addresses", MakeId(Kind::kPort, tenant, slot, port.generation)),
                    Wrap("addresses", json::array{history_.GetAddress(kVirtualAddress).ToString()})));
}

void Editor::AppendRouterOperations(size_t tenant, const Routing& current, const Routing& next,
                                    json::array& operations) const {
  if (next == current) return;
  const json::object route{{"destination", GetPrefix(kVirtualAddress)},
                           {"nexthop", history_.GetAddress(kNextHopSlot).ToString()}};
  const auto append = [&](size_t router, const std::string& action, const json::value& body) {
    world_.Trace("tenant {}: router {} {} {}", tenant, router, action, json::serialize(body));
    operations.push_back(
        MakeOperation("PUT", fmt::format("routers/{}/{}", MakeId(Kind::kRouter, tenant, router), action), body));
  };
  const auto change_route = [&](const Routing& routing, const std::string& verb) {
    if (routing.has_extra_route)
      append(routing.routers[kAddressNetworks[kNextHopSlot]].value(), verb + "_extraroutes",
             Wrap("router", Wrap("routes", json::array(1, route))));
  };
  change_route(current, "remove");
  for (size_t network = 0; network < kNetworkCount; ++network) {
    const std::optional<size_t> old_router = current.routers[network], new_router = next.routers[network];
    if (old_router == new_router) continue;
    const json::value body = Wrap("subnet_id", json::string(MakeId(Kind::kSubnet, tenant, network)));
    if (old_router) append(*old_router, "remove_router_interface", body);
    if (new_router) append(*new_router, "add_router_interface", body);
  }
  change_route(next, "add");
}

void Editor::EditTenant(size_t tenant, Edit edit, Action on_acknowledged) {
  queues_[tenant].emplace_back(std::move(edit), std::move(on_acknowledged));
  if (queues_[tenant].size() == 1) SubmitNextEdit(tenant);
}

void Editor::SubmitNextEdit(size_t tenant) {
  TenantPolicy policy = history_.tenants[tenant].GetLatest();
  queues_[tenant].front().first(policy);
  json::array operations;
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    TenantPolicy::Port& port = policy.slots[slot].port;
    const bool is_new = port.generation != history_.tenants[tenant].GetLatest().slots[slot].port.generation;
    if (is_new) port.creation_number = ++policy.last_number;
    if (is_new || !port.owns_virtual_address) port.claim_number = 0;
    AppendOperations(tenant, slot, policy.slots[slot], operations);
  }
  if (const std::optional<Routing>& routing = history_.tenants[tenant].GetLatest().routing; routing && policy.routing)
    AppendRouterOperations(tenant, *routing, *policy.routing, operations);
  const Action finish = [this, tenant] {
    queues_[tenant].front().second();
    queues_[tenant].pop_front();
    if (!queues_[tenant].empty()) SubmitNextEdit(tenant);
  };
  operations.empty() ? finish() : SubmitTenantPolicy(tenant, policy, operations, finish);
}

void Editor::SubmitTenantPolicy(size_t tenant, const TenantPolicy& policy, const json::array& operations, Action next) {
  history_.tenants[tenant].Submit(world_.now(), policy);
  client_.Send("POST", "/v1/transactions", Wrap("operations", operations),
               [this, tenant, policy, next = std::move(next)](Epoch epoch, const json::value& body) {
                 world_.Trace("tenant {}: acknowledged as epoch {}", tenant, epoch);
                 history_.tenants[tenant].Acknowledge(world_.now(), epoch);
                 for (const json::value& result : body.at("results").as_array()) {
                   const json::value* port = result.is_object() ? result.get_object().if_contains("port") : nullptr;
                   if (port == nullptr) continue;
                   const size_t slot = std::stoul(port->at("name").as_string().c_str());
                   const PortId id{port->at("binding:vif_details").at("port_number").to_number<uint64_t>()};
                   UpdateAttachment({tenant, slot, policy.slots[slot].port.generation}, id, policy.slots[slot].port);
                 }
                 next();
               });
}

void Editor::RegisterPort(PortId id, const VmId& vm) {
  if (ports_.try_emplace(id, vm).first->second != vm) {
    world_.ReportViolation("P4", world_.now(), fmt::format("port number {} was reused", ToNumber(id)));
  }
}

void Editor::UpdateAttachment(const VmId& vm, PortId id, const TenantPolicy::Port& settings) {
  RegisterPort(id, vm);
  if (history_.HasEthernetDevice(vm.slot)) {
    for (SwitchNode& node : fleet_.switches) node.AttachEthernetDevice(id);
  }
  Attachment& attachment = attachments_[vm.tenant][vm.slot];
  const size_t vm_host = attachment.GetVmHost(world_.now());
  const bool is_late = attachment.port == id && vm_host != settings.host &&
                       world_.random().DrawChance(world_.profile().late_migration_probability);
  const Duration delay = is_late ? world_.random().DrawDuration(0s, 3s) : 0s;
  attachment = {vm, id, settings, world_.now(), vm_host, world_.now() + delay};
}

void Editor::SetDenials(const std::function<bool(size_t opener, size_t responder)>& is_denied) {
  for (size_t tenant = 0; tenant < kTenantCount; ++tenant) {
    EditTenant(tenant, [is_denied](TenantPolicy& policy) {
      for (size_t responder = 0; responder < kSlotCount; ++responder) {
        policy.slots[responder].denied_egress.reset();
        for (size_t opener = 0; opener < kAddressCount; ++opener) {
          policy.slots[responder].denied_ingress[opener] = is_denied(opener, responder);
        }
      }
    });
  }
  if (history_.shared.GetLatest().blocked_addresses.any()) ToggleSharedGroup([] {});
}

void Editor::Migrate(size_t tenant, size_t slot, size_t host) {
  EditTenant(tenant, [slot, host](TenantPolicy& policy) { policy.slots[slot].port.host = host; });
}

const Attachment* Editor::ResolveOwner(size_t tenant, size_t address) const {
  if (address != kVirtualAddress) return &attachments_[tenant][address];
  TenantPolicy acknowledged;
  for (size_t slot = 0; slot < kSlotCount; ++slot) acknowledged.slots[slot].port = attachments_[tenant][slot].settings;
  const std::optional<size_t> slot = acknowledged.FindActiveSlot({}, address);
  return slot ? &attachments_[tenant][*slot] : nullptr;
}

PortId Editor::FindPort(const VmId& vm) const {
  const auto found = std::ranges::find(ports_, vm, &std::pair<const PortId, VmId>::second);
  return found != ports_.end() ? found->first : PortId{};
}

// Only the last slot, which never opens one of tenant 0's always-allowed connections.
void Editor::ToggleSharedGroup(Action on_acknowledged) {
  SharedPolicy policy = history_.shared.GetLatest();
  const bool is_blocked = policy.blocked_addresses.flip(kSlotCount - 1)[kSlotCount - 1];
  world_.Trace("operator: {} slot {}", is_blocked ? "block" : "unblock", kSlotCount - 1);
  history_.shared.Submit(world_.now(), policy);
  json::array operations;
  for (size_t index = 0; index < world_.profile().shared_group_count; ++index)
    operations.push_back(ChangeMember(MakeId(Kind::kSharedGroup, 0, 0, index), is_blocked, GetPrefix(kSlotCount - 1)));
  client_.Send("POST", "/v1/transactions", Wrap("operations", operations),
               [this, next = std::move(on_acknowledged)](Epoch epoch, const json::value&) {
                 world_.Trace("operator: acknowledged as epoch {}", epoch);
                 history_.shared.Acknowledge(world_.now(), epoch);
                 next();
               });
}

void Editor::CheckStoredPolicy() {
  for (size_t tenant = 0; tenant < kTenantCount; ++tenant) {
    for (size_t slot = 0; slot < kSlotCount; ++slot) {
      client_.Send("GET", "/v2.0/address-groups/" + MakeId(Kind::kPeers, tenant, slot), nullptr,
                   [this, tenant, slot](Epoch, const json::value& body) {
                     const json::array& members = body.at("address_group").at("addresses").as_array();
                     const auto& denied = history_.tenants[tenant].GetLatest().slots[slot].denied_ingress;
                     for (size_t peer = 0; peer < kAddressCount; ++peer) {
                       if (std::count(members.begin(), members.end(), json::value(GetPrefix(peer))) == !denied[peer])
                         continue;
                       world_.ReportViolation("P1", world_.now(),
                                              fmt::format("tenant {} lost an edit of slot {}", tenant, slot));
                     }
                   });
    }
  }
}

}  // namespace epochwall::simulator
