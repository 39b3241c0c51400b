#include "edge_editor.h"

#include "../operations.h"

namespace epochwall::simulator {
namespace {

namespace json = boost::json;

enum class Kind { kNetwork = 1, kSubnet, kRouter, kGroup, kPeers, kRule, kPort, kFloatingIp, kExternalNetwork };

constexpr char kPublicPrefix[] = "203.0.113.0/24";

json::array ListPeerPrefixes(size_t peer) {
  if (peer == kHairpinPeer) return {kPublicPrefix};
  return {EdgeEditor::GetPeerAddress(peer, IpFamily::kV4).ToString() + "/32",
          EdgeEditor::GetPeerAddress(peer, IpFamily::kV6).ToString() + "/128"};
}

json::value MakeGatewayInfo(bool has_snat) {
  return json::object{{"network_id", MakeId(Kind::kExternalNetwork)}, {"enable_snat", has_snat}};
}

IpAddress ReadAddress(const json::value& text) { return IpAddress::Parse(text.as_string()).value(); }

}  // namespace

IpAddress EdgeEditor::GetPeerAddress(size_t peer, IpFamily family) {
  return IpAddress::Parse(fmt::format("{}{}", family == IpFamily::kV4 ? "198.51.100." : "2001:db8:ffff::", peer + 1))
      .value();
}

std::string EdgeEditor::GetFloatingIpId(size_t tenant, size_t index) const {
  return MakeId(Kind::kFloatingIp, tenant, index, tenants_[tenant].allocation_counts[index]);
}

bool EdgeEditor::CreateTenants() {
  const auto wait_for_answers = [this] { return world_.RunUntil([this] { return client_.IsIdle(); }, 20s); };
  const auto ignore_answer = [](Epoch, const json::value&) {};
  json::array hosts;
  for (const std::deque<SwitchNode>* nodes : {&fleet_.switches, &fleet_.gateways}) {
    for (const SwitchNode& node : *nodes) {
      hosts.push_back(json::object{{"host_id", node.GetHostId()},
                                   {"tunnel_address", node.GetTunnelAddress().ToString()},
                                   {"machine", node.name()},
                                   {"gateway", node.is_gateway()}});
    }
  }
  client_.Send("POST", "/v1/hosts", Wrap("hosts", hosts), ignore_answer);
  const std::string network_id = MakeId(Kind::kExternalNetwork);
  const json::array operations{
      MakeOperation("POST", "networks", Wrap("network", json::object{{"id", network_id}, {"router:external", true}})),
      MakeOperation("POST", "subnets",
                    Wrap("subnet", json::object{{"network_id", network_id}, {"cidr", kPublicPrefix}})),
      MakeOperation(
          "POST", "subnetpools",
          Wrap("subnetpool",
               json::object{{"prefixes", json::array{"2001:db8:1::/48"}}, {"shared", true}, {"is_default", true}}))};
  client_.Send("POST", "/v1/transactions", Wrap("operations", operations), ignore_answer);
  if (!wait_for_answers()) return false;
  for (size_t tenant = 0; tenant < kTenantCount; ++tenant) {
    client_.Send("POST", "/v1/projects", Wrap("project", Wrap("name", json::string(fmt::format("tenant-{}", tenant)))),
                 [this, tenant](Epoch, const json::value& body) {
                   tenants_[tenant].project_id = body.at("project").at("id").as_string();
                   CreateTenant(tenant);
                 });
  }
  for (size_t index = 0; index < kFloatingIpCount; ++index) {
    if (!wait_for_answers()) return false;
    for (size_t tenant = 0; tenant < kTenantCount; ++tenant) AllocateFloatingIp(tenant, index);
  }
  if (!wait_for_answers() || !world_.violations().empty()) return false;
  for (size_t tenant = 0; tenant < kTenantCount; ++tenant) AllowEverything(tenant);
  return wait_for_answers();
}

// An address group lists the peers that a VM accepts connections from, and another those that it may not connect to.
void EdgeEditor::CreateTenant(size_t tenant) {
  json::array operations;
  const auto create = [&](const char* path, const char* key, json::object fields) {
    fields["project_id"] = tenants_[tenant].project_id;
    operations.push_back(MakeOperation("POST", path, Wrap(key, std::move(fields))));
  };
  const std::string network_id = MakeId(Kind::kNetwork, tenant);
  create("networks", "network", {{"id", network_id}});
  create("subnets", "subnet",
         {{"id", MakeId(Kind::kSubnet, tenant, 4)}, {"network_id", network_id}, {"cidr", "10.0.0.0/24"}});
  create("subnets", "subnet",
         {{"id", MakeId(Kind::kSubnet, tenant, 6)}, {"network_id", network_id}, {"use_default_subnetpool", true}});
  create("routers", "router",
         {{"id", MakeId(Kind::kRouter, tenant)}, {"external_gateway_info", MakeGatewayInfo(true)}});
  for (const size_t version : {4, 6}) {
    operations.push_back(MakeOperation("PUT",
                                       fmt::format("routers/{}/add_router_interface", MakeId(Kind::kRouter, tenant)),
                                       Wrap("subnet_id", json::string(MakeId(Kind::kSubnet, tenant, version)))));
  }
  EdgePolicy policy;
  for (size_t slot = 0; slot < kEdgeSlotCount; ++slot) {
    policy.slots[slot].host = tenant + slot;
    policy.slots[slot].denied_ingress.set();
    const std::string group_id = MakeId(Kind::kGroup, tenant, slot);
    create("security-groups", "security_group", {{"id", group_id}, {"name", "vm"}});
    for (const bool is_egress : {false, true}) {
      const std::string peers_id = MakeId(Kind::kPeers, tenant, slot, is_egress);
      create("address-groups", "address_group", {{"id", peers_id}});
      for (const char* ethertype : {"IPv4", "IPv6"}) {
        create("security-group-rules", "security_group_rule",
               {{"security_group_id", group_id},
                {"ethertype", ethertype},
                {"direction", is_egress ? "egress" : "ingress"},
                {"action", is_egress ? "deny" : "allow"},
                {"priority", 100},
                {"remote_address_group_id", peers_id}});
      }
    }
    create("ports", "port",
           {{"id", MakeId(Kind::kPort, tenant, slot)},
            {"name", std::to_string(slot)},
            {"network_id", network_id},
            {"security_groups", json::array{group_id}},
            {"binding:host_id", fleet_.switches[policy.slots[slot].host].GetHostId()},
            {"binding:profile", Wrap("udp_address", json::string(SwitchNode::kVmAddress.ToString()))}});
  }
  SendOperations(tenant, policy, operations);
}

void EdgeEditor::SubmitRandomEdit(size_t tenant) {
  if (tenants_[tenant].is_editing) return;
  Random& random = world_.random();
  EdgePolicy next = GetTimeline(tenant).GetLatest();
  EdgePolicy::Slot& slot = random.DrawElement(next.slots);
  const size_t index = random.DrawIndex(kFloatingIpCount);
  const double draw = random.DrawFraction();
  if (!next.is_router_up || draw < 0.005) {
    next.is_router_up = !next.is_router_up;
  } else if (draw < (next.has_snat ? 0.015 : 0.2)) {
    next.has_snat = !next.has_snat;
  } else if (!next.floating_addresses[index]) {
    return AllocateFloatingIp(tenant, index);
  } else if (draw < 0.035) {
    return ReleaseFloatingIp(tenant, index);
  } else if (draw < 0.085) {
    const bool is_moved = slot.floating_ip != index;
    for (EdgePolicy::Slot& each : next.slots) {
      if (each.floating_ip == index) each.floating_ip.reset();
    }
    if (is_moved) slot.floating_ip = index;
  } else if (draw < 0.085 + world_.profile().port_edit_probability) {
    slot.host = (slot.host + 1 + random.DrawIndex(kSwitchCount - 1)) % kSwitchCount;
  } else {
    auto& denied_peers = random.DrawChance(0.5) ? slot.denied_egress : slot.denied_ingress;
    denied_peers[random.DrawIndex(denied_peers.size())] = random.DrawChance(0.3);
  }
  SubmitPolicy(tenant, next);
}

void EdgeEditor::AllowEverything(size_t tenant) {
  EdgePolicy next = GetTimeline(tenant).GetLatest();
  next.is_router_up = next.has_snat = true;
  for (size_t slot = 0; slot < kEdgeSlotCount; ++slot) {
    next.slots[slot].denied_egress.reset();
    next.slots[slot].denied_ingress.reset();
    const auto is_free = [&] { return std::ranges::count(next.slots, slot, &EdgePolicy::Slot::floating_ip) == 0; };
    if (slot < kFloatingIpCount && next.floating_addresses[slot] && !next.slots[slot].floating_ip && is_free())
      next.slots[slot].floating_ip = slot;
  }
  SubmitPolicy(tenant, next);
}

void EdgeEditor::ReleaseFloatingIp(size_t tenant, size_t index) {
  EdgePolicy next = GetTimeline(tenant).GetLatest();
  next.floating_addresses[index].reset();
  for (EdgePolicy::Slot& slot : next.slots) {
    if (slot.floating_ip == index) slot.floating_ip.reset();
  }
  SubmitPolicy(tenant, next);
}

// The address is not associated, so no version needs it before the answer has shown it.
void EdgeEditor::AllocateFloatingIp(size_t tenant, size_t index, std::optional<IpAddress> requested_address) {
  ++tenants_[tenant].allocation_counts[index];
  tenants_[tenant].is_editing = true;
  const json::object fields{{"id", GetFloatingIpId(tenant, index)},
                            {"project_id", tenants_[tenant].project_id},
                            {"floating_network_id", MakeId(Kind::kExternalNetwork)},
                            {"floating_ip_address", requested_address ? requested_address->ToString() : ""}};
  client_.Send("POST", "/v2.0/floatingips", Wrap("floatingip", fields),
               [this, tenant, index, submitted_at = world_.now()](Epoch epoch, const json::value& body) {
                 const IpAddress address = ReadAddress(body.at("floatingip").at("floating_ip_address"));
                 world_.Trace("tenant {}: floating IP {} is {}", tenant, index, address.ToString());
                 tenures_.emplace(address, AddressTenure{tenant, false, submitted_at});
                 EdgePolicy next = GetTimeline(tenant).GetLatest();
                 next.floating_addresses[index] = address;
                 tenants_[tenant].timeline.Submit(world_.now(), next);
                 tenants_[tenant].timeline.Acknowledge(world_.now(), epoch);
                 tenants_[tenant].is_editing = false;
               });
}

void EdgeEditor::AppendRuleOperations(size_t tenant, size_t slot, const EdgePolicy::Slot& next,
                                      json::array& operations) const {
  const EdgePolicy::Slot& current = GetTimeline(tenant).GetLatest().slots[slot];
  for (const bool is_egress : {false, true}) {
    const auto member = is_egress ? &EdgePolicy::Slot::denied_egress : &EdgePolicy::Slot::denied_ingress;
    for (size_t peer = 0; peer <= kHairpinPeer; ++peer) {
      const bool is_denied = (next.*member)[peer];
      if (is_denied == (current.*member)[peer]) continue;
      const std::string path =
          fmt::format("address-groups/{}/{}_addresses", MakeId(Kind::kPeers, tenant, slot, is_egress),
                      is_denied == is_egress ? "add" : "remove");
      operations.push_back(MakeOperation("PUT", path, Wrap("addresses", ListPeerPrefixes(peer))));
    }
  }
}

void EdgeEditor::SubmitPolicy(size_t tenant, EdgePolicy next) {
  const EdgePolicy& current = GetTimeline(tenant).GetLatest();
  json::array operations;
  const auto update = [&](const char* key, const std::string& id, const char* field, json::value value) {
    operations.push_back(
        MakeOperation("PUT", fmt::format("{}s/{}", key, id), Wrap(key, Wrap(field, std::move(value)))));
  };
  if (next.is_router_up != current.is_router_up) {
    update("router", MakeId(Kind::kRouter, tenant), "admin_state_up", next.is_router_up);
  }
  if (next.has_snat != current.has_snat) {
    ++next.snat_start_count;
    update("router", MakeId(Kind::kRouter, tenant), "external_gateway_info", MakeGatewayInfo(next.has_snat));
  }
  for (size_t slot = 0; slot < kEdgeSlotCount; ++slot) {
    const std::optional<size_t> old_index = current.slots[slot].floating_ip;
    if (old_index && old_index != next.slots[slot].floating_ip)
      update("floatingip", GetFloatingIpId(tenant, *old_index), "port_id", nullptr);
  }
  for (size_t slot = 0; slot < kEdgeSlotCount; ++slot) {
    EdgePolicy::Slot& next_slot = next.slots[slot];
    AppendRuleOperations(tenant, slot, next_slot, operations);
    const std::string port_id = MakeId(Kind::kPort, tenant, slot);
    if (next_slot.floating_ip && next_slot.floating_ip != current.slots[slot].floating_ip) {
      ++next_slot.association_count;
      update("floatingip", GetFloatingIpId(tenant, *next_slot.floating_ip), "port_id", json::string(port_id));
    }
    if (next_slot.host == current.slots[slot].host) continue;
    tenants_[tenant].vms[slot].migrated_at = RealTime::max();
    update("port", port_id, "binding:host_id", json::string(fleet_.switches[next_slot.host].GetHostId()));
  }
  for (size_t index = 0; index < kFloatingIpCount; ++index) {
    if (current.floating_addresses[index] && !next.floating_addresses[index])
      operations.push_back(MakeOperation("DELETE", "floatingips/" + GetFloatingIpId(tenant, index)));
  }
  if (!operations.empty()) SendOperations(tenant, next, operations);
}

void EdgeEditor::SendOperations(size_t tenant, const EdgePolicy& next, const json::array& operations) {
  world_.Trace("tenant {}: {}", tenant, json::serialize(operations));
  tenants_[tenant].is_editing = true;
  tenants_[tenant].timeline.Submit(world_.now(), next);
  client_.Send("POST", "/v1/transactions", Wrap("operations", operations),
               [this, tenant, next, submitted_at = world_.now()](Epoch epoch, const json::value& body) {
                 world_.Trace("tenant {}: acknowledged as epoch {}", tenant, epoch);
                 tenants_[tenant].is_editing = false;
                 tenants_[tenant].timeline.Acknowledge(world_.now(), epoch);
                 for (const json::value& result : body.at("results").as_array()) {
                   if (result.is_object()) ReadResult(tenant, result, submitted_at);
                 }
                 EndTenures(tenant, [&](const IpAddress& address, const AddressTenure& tenure) {
                   return tenure.is_snat ? !next.has_snat : std::ranges::count(next.floating_addresses, address) == 0;
                 });
               });
}

void EdgeEditor::ReadResult(size_t tenant, const json::value& result, RealTime submitted_at) {
  if (const json::value* const router = result.get_object().if_contains("router")) {
    for (const json::value& each : router->at("external_gateway_info").at("external_fixed_ips").as_array())
      tenures_.emplace(ReadAddress(each.at("ip_address")), AddressTenure{tenant, true, submitted_at});
  }
  const json::value* const port = result.get_object().if_contains("port");
  if (port == nullptr) return;
  const size_t slot = std::stoul(port->at("name").as_string().c_str());
  EdgeVm& vm = tenants_[tenant].vms[slot];
  vm.port = PortId{port->at("binding:vif_details").at("port_number").to_number<uint64_t>()};
  vm.host = GetTimeline(tenant).GetLatest().slots[slot].host;
  vm.migrated_at = world_.now();
  for (const json::value& fixed_ip : port->at("fixed_ips").as_array()) {
    const IpAddress address = ReadAddress(fixed_ip.at("ip_address"));
    (address.family == IpFamily::kV4 ? vm.private_address : vm.routed_address) = address;
  }
}

void EdgeEditor::EndTenures(size_t tenant,
                            const std::function<bool(const IpAddress&, const AddressTenure&)>& has_ended) {
  for (auto& [address, tenure] : tenures_) {
    if (tenure.tenant == tenant && has_ended(address, tenure)) tenure.end = std::min(tenure.end, world_.now());
  }
}

}  // namespace epochwall::simulator
