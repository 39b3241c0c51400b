#include "editor.h"

namespace epochwall::simulator {
namespace {

namespace json = boost::json;

enum class Kind { kNetwork = 1, kGroup, kPeers, kPort, kIngressRule, kEgressRule, kSharedGroup };

std::string MakeId(Kind kind, size_t tenant = 0, size_t slot = 0, size_t detail = 0) {
  return fmt::format("{:08x}-{:04x}-4000-8{:03x}-{:012x}", static_cast<int>(kind), tenant, slot, detail);
}

json::value MakeOperation(const char* method, const std::string& path, json::value body = nullptr) {
  json::object operation{{"method", method}, {"path", "/v2.0/" + path}};
  if (!body.is_null()) operation["body"] = std::move(body);
  return operation;
}

json::value ChangeMember(const std::string& group_id, bool is_added, const std::string& prefix) {
  return MakeOperation("PUT", fmt::format("address-groups/{}/{}_addresses", group_id, is_added ? "add" : "remove"),
                       json::object{{"addresses", json::array{prefix}}});
}

json::value Wrap(const char* key, json::value value) { return json::object{{key, std::move(value)}}; }

}  // namespace

Editor::Editor(Fleet& fleet)
    : fleet_(fleet),
      world_(fleet.network.world()),
      client_(fleet),
      moves_vms_(world_.random().DrawChance(world_.profile().moving_vms_probability)) {
  history_.is_ipv6 = world_.random().DrawChance(0.25);
}

std::string Editor::GetPrefix(size_t slot) const {
  const IpAddress address = history_.GetAddress(slot);
  return IpPrefix::FromAddress(address, GetBitCount(address.family)).ToString();
}

bool Editor::CreateTenants() {
  const auto wait_for_answers = [this] { return world_.RunUntil([this] { return client_.IsIdle(); }, 20s); };
  json::array hosts;
  for (const SwitchNode& node : fleet_.switches) {
    hosts.push_back(json::object{{"host_id", node.GetHostId()},
                                 {"tunnel_address", node.GetTunnelAddress().ToString()},
                                 {"machine", node.name()}});
  }
  client_.Send("POST", "/v1/hosts", Wrap("hosts", hosts), [](Epoch, const json::value&) {});
  const json::object group{{"id", MakeId(Kind::kSharedGroup)}, {"name", "blocked"}, {"shared", true}};
  history_.shared.Submit(world_.now(), {});
  client_.Send("POST", "/v1/transactions",
               Wrap("operations", json::array{MakeOperation("POST", "address-groups", Wrap("address_group", group))}),
               [this](Epoch, const json::value&) { history_.shared.Acknowledge(world_.now()); });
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
  create("networks", "network", {{"id", MakeId(Kind::kNetwork, tenant)}});
  create("subnets", "subnet",
         {{"network_id", MakeId(Kind::kNetwork, tenant)},
          {"ip_version", history_.is_ipv6 ? 6 : 4},
          {"cidr", history_.is_ipv6 ? "fd00::/64" : "10.0.0.0/24"}});
  TenantPolicy policy;
  json::array prefixes;
  for (size_t slot = 0; slot < kSlotCount; ++slot) prefixes.emplace_back(GetPrefix(slot));
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    policy.slots[slot].host = tenant + slot % 3;  // The first and the last VM share a host.
    create("security-groups", "security_group", {{"id", MakeId(Kind::kGroup, tenant, slot)}, {"name", "vm"}});
    create("address-groups", "address_group", {{"id", MakeId(Kind::kPeers, tenant, slot)}, {"addresses", prefixes}});
    operations.push_back(CreateIngressRule(tenant, slot));
    operations.push_back(CreateRule(MakeId(Kind::kIngressRule, tenant, slot, 1), tenant, slot,
                                    {{"direction", "ingress"},
                                     {"action", "deny"},
                                     {"priority", 10},
                                     {"remote_address_group_id", MakeId(Kind::kSharedGroup)}}));
    operations.push_back(CreatePort(tenant, slot, policy));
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

json::value Editor::CreatePort(size_t tenant, size_t slot, const TenantPolicy& policy) const {
  const json::object port{
      {"id", MakeId(Kind::kPort, tenant, slot, policy.slots[slot].generation)},
      {"name", std::to_string(slot)},
      {"network_id", MakeId(Kind::kNetwork, tenant)},
      {"fixed_ips", json::array{Wrap("ip_address", json::string(history_.GetAddress(slot).ToString()))}},
      {"security_groups", json::array{MakeId(Kind::kGroup, tenant, slot)}},
      {"binding:host_id", fleet_.switches[policy.slots[slot].host].GetHostId()},
      {"binding:profile", Wrap("udp_address", json::string(SwitchNode::kVmAddress.ToString()))}};
  return MakeOperation("POST", "ports", Wrap("port", port));
}

void Editor::SubmitTenantPolicy(size_t tenant, const TenantPolicy& policy, const json::array& operations, Action next) {
  history_.tenants[tenant].Submit(world_.now(), policy);
  if (std::ranges::any_of(placements_[tenant], &Placement::is_changing)) observe_placements_();
  client_.Send(
      "POST", "/v1/transactions", Wrap("operations", operations),
      [this, tenant, policy, next = std::move(next)](Epoch epoch, const json::value& body) {
        world_.Trace("tenant {}: acknowledged as epoch {}", tenant, epoch);
        history_.tenants[tenant].Acknowledge(world_.now());
        for (const json::value& result : body.at("results").as_array()) {
          const json::value* const port = result.is_object() ? result.get_object().if_contains("port") : nullptr;
          if (port == nullptr) continue;
          const size_t slot = std::stoul(port->at("name").as_string().c_str());
          const PortId number{port->at("binding:vif_details").at("port_number").to_number<uint64_t>()};
          const VmId vm{tenant, slot, policy.slots[slot].generation};
          Placement& placement = placements_[tenant][slot];
          std::vector<size_t> previous_hosts = placement.previous_hosts;
          if (placement.epoch != 0) previous_hosts.insert(previous_hosts.begin(), placement.host);
          std::erase(previous_hosts, policy.slots[slot].host);
          placement = {vm, policy.slots[slot].host, number, epoch, world_.now(), previous_hosts};
          observe_placements_();
          if (ports_.try_emplace(number, vm).first->second != vm) {
            world_.ReportViolation("P4", world_.now(), fmt::format("port number {} was reused", ToNumber(number)));
          }
        }
        next();
      });
}

void Editor::StartEditing() {
  for (size_t tenant = 0; tenant < kTenantCount; ++tenant) ScheduleEdit(400ms, &Editor::EditTenant, tenant);
  ScheduleEdit(6s, &Editor::EditSharedGroup, 0);
}

void Editor::ScheduleEdit(Duration max_delay, void (Editor::*edit)(size_t), size_t tenant) {
  world_.ScheduleAfter(world_.random().DrawDuration(0s, max_delay), [this, edit, tenant, period = editing_period_] {
    if (period == editing_period_) (this->*edit)(tenant);
  });
}

void Editor::EditTenant(size_t tenant) {
  TenantPolicy policy = history_.tenants[tenant].GetLatest();
  json::array operations;
  if (moves_vms_ && world_.random().DrawChance(world_.profile().port_edit_probability)) {
    AddPortEdit(tenant, policy, operations);
    if (world_.random().DrawChance(0.3)) AddPortEdit(tenant, policy, operations);
  } else {
    while (operations.empty()) AddRuleEdit(tenant, policy, operations);
  }
  SubmitTenantPolicy(tenant, policy, operations, [this, tenant, period = editing_period_] {
    if (period == editing_period_) ScheduleEdit(world_.profile().max_edit_interval, &Editor::EditTenant, tenant);
  });
}

void Editor::AddRuleEdit(size_t tenant, TenantPolicy& policy, json::array& operations) {
  Random& random = world_.random();
  const size_t initiator = random.DrawIndex(kSlotCount);
  const size_t responder = random.DrawIndex(kSlotCount);
  if (initiator == responder || (tenant == 0 && initiator < responder)) {
    if (!random.DrawChance(0.2)) return;
    world_.Trace("tenant {}: re-create the ingress rule of slot {}", tenant, responder);
    operations.push_back(
        MakeOperation("DELETE", "security-group-rules/" + MakeId(Kind::kIngressRule, tenant, responder)));
    return operations.push_back(CreateIngressRule(tenant, responder));
  }
  // Moving the denial from one half to the other is the case in which checking halves separately goes wrong.
  constexpr std::array kDenials{Denial::kEgress, Denial::kIngress, Denial::kNone, Denial::kNone};
  AddPairEdit(tenant, initiator, responder, random.DrawElement(kDenials), policy, operations);
}

void Editor::AddPairEdit(size_t tenant, size_t initiator, size_t responder, Denial denial, TenantPolicy& policy,
                         json::array& operations) const {
  const bool denies_egress = denial == Denial::kEgress;
  const bool denies_ingress = denial == Denial::kIngress;
  auto egress = policy.slots[initiator].denied_egress[responder];
  auto ingress = policy.slots[responder].denied_ingress[initiator];
  const std::string rule_id = MakeId(Kind::kEgressRule, tenant, initiator, responder);
  if (denies_egress && !egress) {
    operations.push_back(CreateRule(
        rule_id, tenant, initiator,
        {{"direction", "egress"}, {"action", "deny"}, {"priority", 100}, {"remote_ip_prefix", GetPrefix(responder)}}));
  }
  if (!denies_egress && egress) operations.push_back(MakeOperation("DELETE", "security-group-rules/" + rule_id));
  if (denies_ingress != ingress) {
    operations.push_back(ChangeMember(MakeId(Kind::kPeers, tenant, responder), !denies_ingress, GetPrefix(initiator)));
  }
  egress = denies_egress;
  ingress = denies_ingress;
  if (operations.empty()) return;
  world_.Trace("tenant {}: slot {}->{} egress {}, ingress {}", tenant, initiator, responder,
               denies_egress ? "deny" : "allow", denies_ingress ? "deny" : "allow");
}

void Editor::SetDenials(const std::function<bool(size_t initiator, size_t responder)>& is_denied) {
  for (size_t tenant = 0; tenant < kTenantCount; ++tenant) {
    TenantPolicy policy = history_.tenants[tenant].GetLatest();
    json::array operations;
    for (size_t initiator = 0; initiator < kSlotCount; ++initiator) {
      for (size_t responder = 0; responder < kSlotCount; ++responder) {
        const Denial denial = is_denied(initiator, responder) ? Denial::kIngress : Denial::kNone;
        if (initiator != responder) AddPairEdit(tenant, initiator, responder, denial, policy, operations);
      }
    }
    if (!operations.empty()) SubmitTenantPolicy(tenant, policy, operations, [] {});
  }
  if (history_.shared.GetLatest().blocked_slots.any()) EditSharedGroup(0);
  StopEditing();
}

void Editor::AddPortEdit(size_t tenant, TenantPolicy& policy, json::array& operations) {
  Random& random = world_.random();
  const size_t slot_index = random.DrawIndex(kSlotCount);
  if (std::exchange(placements_[tenant][slot_index].is_changing, true)) return;
  TenantPolicy::Slot& slot = policy.slots[slot_index];
  slot.host = (slot.host + 1 + random.DrawIndex(fleet_.switches.size() - 1)) % fleet_.switches.size();
  const std::string path = "ports/" + MakeId(Kind::kPort, tenant, slot_index, slot.generation);
  if (tenant == 0 || random.DrawChance(0.5)) {
    world_.Trace("tenant {}: migrate slot {} to switch-{}", tenant, slot_index, slot.host);
    const json::value binding = Wrap("binding:host_id", json::string(fleet_.switches[slot.host].GetHostId()));
    return operations.push_back(MakeOperation("PUT", path, Wrap("port", binding)));
  }
  world_.Trace("tenant {}: replace slot {} on switch-{}", tenant, slot_index, slot.host);
  ++slot.generation;
  operations.push_back(MakeOperation("DELETE", path));
  operations.push_back(CreatePort(tenant, slot_index, policy));
}

// Only the last slot, which never opens one of tenant 0's always-allowed connections.
void Editor::EditSharedGroup(size_t) {
  SharedPolicy policy = history_.shared.GetLatest();
  const bool is_blocked = policy.blocked_slots.flip(kSlotCount - 1)[kSlotCount - 1];
  world_.Trace("operator: {} slot {}", is_blocked ? "block" : "unblock", kSlotCount - 1);
  history_.shared.Submit(world_.now(), policy);
  const json::array operations{ChangeMember(MakeId(Kind::kSharedGroup), is_blocked, GetPrefix(kSlotCount - 1))};
  client_.Send("POST", "/v1/transactions", Wrap("operations", operations),
               [this, period = editing_period_](Epoch epoch, const json::value&) {
                 world_.Trace("operator: acknowledged as epoch {}", epoch);
                 history_.shared.Acknowledge(world_.now());
                 if (period == editing_period_) ScheduleEdit(8s, &Editor::EditSharedGroup, 0);
               });
}

void Editor::CheckStoredPolicy() {
  for (size_t tenant = 0; tenant < kTenantCount; ++tenant) {
    for (size_t slot = 0; slot < kSlotCount; ++slot) {
      client_.Send("GET", "/v2.0/address-groups/" + MakeId(Kind::kPeers, tenant, slot), nullptr,
                   [this, tenant, slot](Epoch, const json::value& body) {
                     const json::array& members = body.at("address_group").at("addresses").as_array();
                     const auto& denied = history_.tenants[tenant].GetLatest().slots[slot].denied_ingress;
                     for (size_t peer = 0; peer < kSlotCount; ++peer) {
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
