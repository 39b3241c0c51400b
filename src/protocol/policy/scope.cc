#include "protocol/policy/scope.h"

#include "protocol/policy/edit.h"

namespace epochwall::policy {
namespace {

constexpr size_t kChangesPerRule = 4;  // Each level of the classifier rebuilds its sets of groups.
constexpr size_t kLogsPerChange = 4;   // Each is copied.

bool HasSameDefinition(const Port& one, const Port& other) {
  const auto get_fields = [](const Port& port) {
    return std::tie(port.network, port.host_number, port.binding, port.udp_address, port.mtu, port.disabled,
                    port.port_security_disabled, port.addresses, port.previous_host, port.next_host, port.fingerprint,
                    port.project_fingerprint, port.claims);
  };
  const bool has_same_link = one.link && other.link ? *one.link == *other.link : one.link == other.link;
  return get_fields(one) == get_fields(other) && one.security_groups == other.security_groups &&
         one.mac_address == other.mac_address && has_same_link;
}

size_t CountItems(const Port& port) { return 1 + port.addresses.size() + port.security_groups.size(); }

// Sorts pairs by their first half, and of those that share it keeps the last.
template <typename Changes>
void KeepLastChanges(Changes& changes) {
  const auto get_key = &Changes::value_type::first;
  if (std::ranges::adjacent_find(changes, std::greater_equal(), get_key) == changes.end()) return;
  std::ranges::reverse(changes);
  std::ranges::stable_sort(changes, {}, get_key);
  changes.erase(std::ranges::unique(changes, {}, get_key).begin(), changes.end());
}

// Whether the edit deletes rules and creates them again under new numbers.
bool IsRenumbering(const std::vector<Rule>& removed, const std::vector<Rule>& added) {
  return std::ranges::equal(removed, added, [](Rule old_rule, const Rule& rule) {
    old_rule.id = rule.id;
    return old_rule == rule;
  });
}

}  // namespace

const Port* Scope::FindPort(PortId id) const {
  const auto* const found = ports_.Find(id);
  return found ? found->second.get() : nullptr;
}

bool Scope::HasAddressGroup(uint64_t number) const {
  const auto* const found = address_groups_.groups().Find(number);
  return found != nullptr && found->second.addresses != nullptr;
}

std::vector<ScopeId> Scope::ListSharedGroups() const {
  std::vector<ScopeId> groups;
  shared_groups_.groups().VisitAll([&](const auto& group) { groups.push_back(ScopeId{group.first}); });
  return groups;
}

EditReach Scope::Apply(ScopeEdit& edit, WorkBudget& budget) {
  // A new port, subnet, limit or quota changes no verdict, but a packet on any host may depend on it.
  bool is_unbounded = !classifies_ && (!edit.ports.empty() || !edit.subnets.empty() || !edit.network_qos.empty() ||
                                       edit.connections_per_host);
  budget.ChargeChanges(edit.network_qos.size());
  for (const auto& change : std::exchange(edit.network_qos, {}))
    network_qos_.Update({&change.first, 1}, {&change, change.second.policy != 0 ? size_t{1} : 0});
  if (!edit.flow_logs.empty()) {
    is_unbounded |= !classifies_;
    budget.ChargeChanges(edit.flow_logs.size() + (flow_logs_ ? flow_logs_->logs().size() / kLogsPerChange : 0));
    flow_logs_ = FlowLogTable::ApplyChanges(flow_logs_.get(), std::exchange(edit.flow_logs, {}));
  }
  link_table_.ApplySubnetChanges(std::exchange(edit.subnets, {}), budget);
  const bool removes_port = std::ranges::any_of(
      edit.ports, [&](const auto& change) { return change.second == nullptr && FindPort(change.first) != nullptr; });
  is_unbounded |= ApplyPorts(edit, budget);
  is_unbounded |= route_table_.ApplyChanges(std::exchange(edit.routers, {}), budget);
  KeepLastChanges(edit.assignments);
  is_unbounded |= assignment_table_.ApplyChanges(std::exchange(edit.assignments, {}), budget);
  port_filter_.set_matches_any_address(HasAssignments());
  EditReach reach = ApplyRules(edit, budget);
  if (removes_port) reach.AddPortRemoval();
  is_unbounded |= address_groups_.Apply(std::move(edit.address_groups), id_, port_filter_, classifies_, budget);
  connections_per_host_ = edit.connections_per_host.value_or(connections_per_host_);
  return is_unbounded ? EditReach::MakeUnbounded() : reach;
}

void Scope::RecordChange(Epoch epoch, const EditReach& reach, Epoch base_epoch) {
  const Epoch previous_change = std::max(last_change_, last_removal_);
  if (previous_change != epoch && (reach.has_port_removal() || !reach.IsEmpty())) {
    previous_change_ = previous_change;
    last_change_base_ = base_epoch;
  }
  if (reach.has_port_removal()) last_removal_ = epoch;
  if (reach.IsEmpty()) return;
  last_change_ = epoch;
  bounded_reach_.Add(reach);
  if (!bounded_reach_.is_unbounded()) return;
  last_unbounded_change_ = epoch;
  bounded_reach_ = {};
}

void Scope::CopyChangeEpochs(const Scope& current) {
  last_change_ = current.last_change_;
  last_removal_ = current.last_removal_;
  previous_change_ = current.previous_change_;
  last_change_base_ = current.last_change_base_;
  last_unbounded_change_ = current.last_unbounded_change_;
  bounded_reach_ = current.bounded_reach_;
}

std::shared_ptr<const AddressSet> Scope::GetSharedAddresses() const {
  const auto* const found = address_groups_.groups().Find(ToNumber(id_));
  return found ? found->second.addresses : nullptr;
}

void Scope::LinkSharedGroup(ScopeId group, const Scope* definition) {
  shared_groups_.LinkGroup(ToNumber(group), definition ? definition->GetSharedAddresses() : nullptr);
}

bool Scope::ApplyPorts(ScopeEdit& edit, WorkBudget& budget) {
  KeepLastChanges(edit.ports);
  std::vector<PortId> erasures;
  std::vector<std::pair<PortId, std::shared_ptr<Port>>> puts;
  std::vector<const Port*> removed, added;
  bool changed = false;
  for (const auto& [id, new_port] : edit.ports) {
    const Port* const port = new_port.get();
    const Port* const old_port = FindPort(id);
    if (old_port) {
      budget.ChargeChanges(old_port->addresses.size());
      // A removed port's addresses may pass to another owner.
      changed = changed || (port ? !HasSameDefinition(*old_port, *port) : HasSharedAddresses());
      port_item_count_ -= CountItems(*old_port);
      erasures.push_back(id);
      removed.push_back(old_port);
    }
    if (!port) continue;
    budget.ChargeChanges(port->addresses.size());
    // No verdict names a port before it exists, but the port may take over another's incoming packets.
    const auto may_have_receiver = [&](const IpPrefix& prefix) {
      return FindPortByAddress(port->network, prefix.address) != nullptr ||
             (route_table_.HasInterfaces() && WasEverBound(*port));
    };
    changed = changed || (!old_port && std::ranges::any_of(port->addresses, may_have_receiver));
    port_item_count_ += CountItems(*port);
    puts.emplace_back(id, new_port);
    port_filter_.AddPort(*port);
    added.push_back(port);
  }
  if (classifies_) {  // While `ports_` still owns the removed ones.
    address_index_.Update(removed, added);
    link_table_.UpdatePorts(removed, added);
  }
  ports_.Update(erasures, puts);
  return changed;
}

EditReach Scope::ApplyRules(ScopeEdit& edit, WorkBudget& budget) {
  KeepLastChanges(edit.rules);
  budget.ChargeChanges(kChangesPerRule * edit.rules.size());
  std::vector<RuleId> erasures;
  std::vector<Rule> removed, added;
  added.reserve(edit.rules.size());
  AddressGroups::Edits shared_group_edits;
  const auto count_reference = [&](const Rule& rule, int difference) {
    if (rule.remote == Rule::Remote::kAddressGroup) {
      edit.address_groups[rule.remote_group].rule_count_difference += difference;
    } else if (rule.remote == Rule::Remote::kSharedAddressGroup) {
      shared_group_edits[rule.remote_group].rule_count_difference += difference;
    }
  };
  for (const auto& [id, rule] : std::exchange(edit.rules, {})) {
    if (const Rule* const old_rule = rules_.Find(id)) {
      if (rule == *old_rule) continue;
      count_reference(*old_rule, -1);
      erasures.push_back(id);
      removed.push_back(*old_rule);
    }
    if (!rule) continue;
    count_reference(*rule, 1);
    added.push_back(*rule);
  }
  rules_.Update(erasures, added);
  if (classifies_) classifier_.Update(removed, added);
  shared_groups_.Apply(std::move(shared_group_edits), id_, port_filter_, classifies_, budget);
  EditReach reach;
  if (!classifies_ && IsRenumbering(removed, added)) return reach;  // A verdict only names other rules.
  for (const std::vector<Rule>* const rules : {&removed, &added}) {
    for (const Rule& rule : *rules) {
      if (port_filter_.MayMatch(rule)) reach.AddRule(rule);
    }
  }
  return reach;
}

}  // namespace epochwall::policy
