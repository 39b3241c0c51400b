#include "protocol/policy/scope.h"

#include "protocol/policy/edit.h"

namespace epochwall::policy {
namespace {

// Members that one edit may visit in place: about 0.2 ms. Beyond that, editing a copy ahead of the commit is safer.
constexpr size_t kMaxInPlaceWork = 1000;

bool IsBulkEdit(const AddressSet& addresses, const AddressGroupEdit& edit) {
  size_t work = 0;
  for (const AddressGroupEdit::Step& step : edit.steps) {
    work += addresses.EstimateWork(step.added, kMaxInPlaceWork) + addresses.EstimateWork(step.removed, kMaxInPlaceWork);
    if (work >= kMaxInPlaceWork) return true;
  }
  return false;
}

bool HasSameDefinition(const Port& current, const PortEdit& edit) {
  const auto get_fields = [](const Port& port) {
    return std::tie(port.network, port.host_number, port.binding, port.udp_address, port.disabled,
                    port.port_security_disabled, port.addresses, port.previous_hosts, port.move_count);
  };
  return get_fields(current) == get_fields(*edit.port) && std::ranges::equal(current.groups->ids, edit.security_groups);
}

}  // namespace

std::vector<ScopeId> Scope::ListSharedGroups() const {
  std::vector<ScopeId> groups;
  groups.reserve(shared_groups_.size());
  for (const auto& [number, slot] : shared_groups_) groups.push_back(ScopeId{number});
  return groups;
}

void Scope::Export(ExportCursor& cursor, size_t byte_limit, proto::ScopeDelta& slice) const {
  using enum ExportCursor::Section;
  size_t byte_count = 0;
  const auto export_items = [&]<typename Map>(const Map& items, auto encode) {
    for (auto item = items.lower_bound(typename Map::key_type{cursor.number}); item != items.end(); ++item) {
      cursor.number = ToNumber(item->first);
      if (byte_count >= byte_limit) return false;
      proto::Change& change = *slice.add_changes();
      encode(*item->second, change);
      byte_count += change.ByteSizeLong();
    }
    return true;
  };
  const auto encode_rule = [](const Rule& rule, proto::Change& change) {
    EncodeRule(rule, *change.mutable_put_rule());
  };
  const auto encode_port = [](const Port& port, proto::Change& change) {
    EncodePort(port, *change.mutable_put_port());
  };

  if (cursor.section == kStart) {
    if (connections_per_host_ != 0) {
      slice.add_changes()->mutable_put_quota()->set_connections_per_host(connections_per_host_);
    }
    cursor = {kAddressGroups};
  }
  if (cursor.section == kAddressGroups && ExportAddressGroups(cursor, byte_limit, byte_count, slice)) cursor = {kRules};
  if (cursor.section == kRules && export_items(rules_, encode_rule)) cursor = {kPorts};
  if (cursor.section == kPorts && export_items(ports_, encode_port)) cursor = {kEnd};
}

// Returns true once all are exported.
bool Scope::ExportAddressGroups(ExportCursor& cursor, size_t byte_limit, size_t& byte_count,
                                proto::ScopeDelta& slice) const {
  for (auto group = address_groups_.lower_bound(cursor.number); group != address_groups_.end(); ++group) {
    const auto& [number, slot] = *group;
    if (!slot.addresses) continue;
    if (std::exchange(cursor.number, number) != number) cursor.member = {};
    if (byte_count >= byte_limit) return false;
    proto::AddressGroupUpdate& update = *slice.add_changes()->mutable_update_address_group();
    update.set_number(number);
    const bool is_complete = slot.addresses->VisitMembersFrom(cursor.member, [&](const IpPrefix& member) {
      cursor.member = member;
      if (byte_count >= byte_limit) return false;
      byte_count += (*update.add_added() = member.Encode()).size();
      return true;
    });
    if (!is_complete) return false;
    byte_count += sizeof number;
  }
  return true;
}

void Scope::Precompute(ScopeEdit& edit) const {
  const AddressSet empty;
  for (auto& [id, group_edit] : edit.address_groups) {
    const auto found = address_groups_.find(ToNumber(id));
    const AddressSet* const current = found == address_groups_.end() ? nullptr : found->second.addresses.get();
    if (!IsBulkEdit(current ? *current : empty, group_edit)) continue;
    if (current) group_edit.replacement = std::make_shared<AddressSet>(*current);
    group_edit.replacement_differs = group_edit.ApplyTo(group_edit.replacement);
    group_edit.steps.clear();
  }
}

bool Scope::Apply(ScopeEdit& edit) {
  bool changed = false;
  if (classifies_ && ports_.empty()) address_index_.Reserve(edit.ports.size());
  for (auto& [id, port_edit] : edit.ports) changed |= port_edit.port ? PutPort(std::move(port_edit)) : DeletePort(id);
  for (auto& [id, group_edit] : edit.address_groups) changed |= EditAddressGroup(id, group_edit);
  for (auto& [id, rule] : edit.rules) changed |= rule ? PutRule(std::move(rule)) : DeleteRule(id);
  security_groups_.Compile();
  connections_per_host_ = edit.connections_per_host.value_or(connections_per_host_);
  return changed;
}

std::shared_ptr<AddressSet> Scope::GetSharedAddresses() const {
  const auto found = address_groups_.find(ToNumber(id_));
  return found == address_groups_.end() ? nullptr : found->second.addresses;
}

void Scope::LinkSharedGroup(ScopeId group, std::shared_ptr<AddressSet> addresses) {
  shared_groups_.at(ToNumber(group)).addresses = std::move(addresses);
}

bool Scope::PutPort(PortEdit edit) {
  std::unique_ptr<Port>& port = ports_.try_emplace(ports_.end(), edit.port->id)->second;
  if (port && HasSameDefinition(*port, edit)) return false;
  const GroupList* const groups = security_groups_.AcquireList(edit.security_groups);
  bool changed = true;
  if (port) {
    DetachPort(*port);
    *port = std::move(*edit.port);
  } else {
    // No verdict names a port before it exists, but the port may take over another's incoming packets.
    port = std::move(edit.port);
    changed = std::ranges::any_of(port->addresses, [&](const IpPrefix& prefix) {
      return FindPortByAddress(port->network, prefix.address) != nullptr;
    });
  }
  AttachPort(*port, groups);
  return changed;
}

bool Scope::DeletePort(PortId id) {
  const auto found = ports_.find(id);
  if (found == ports_.end()) return false;
  DetachPort(*found->second);
  ports_.erase(found);
  return true;
}

void Scope::AttachPort(Port& port, const GroupList* groups) {
  port.tenant = this;
  port.groups = groups;
  if (classifies_) address_index_.Insert(port);
}

void Scope::DetachPort(const Port& port) {
  if (classifies_) address_index_.Erase(port);
  security_groups_.ReleaseList(*port.groups);
}

bool Scope::PutRule(std::unique_ptr<Rule> rule) {
  const RuleId id = rule->id;
  if (const auto found = rules_.find(id); found != rules_.end()) {
    if (static_cast<const RuleDefinition&>(*found->second) == *rule) return false;
    DeleteRule(id);
  }
  if (Slots* const slots = GetSlots(*rule)) {
    AddressGroupSlot& slot = (*slots)[rule->remote_group];
    ++slot.rule_count;
    rule->address_group = &slot;
  }
  if (classifies_) security_groups_.InsertRule(*rule);
  rules_.try_emplace(rules_.end(), id, std::move(rule));
  return true;
}

bool Scope::DeleteRule(RuleId id) {
  const auto found = rules_.find(id);
  if (found == rules_.end()) return false;
  const Rule& rule = *found->second;
  if (classifies_) security_groups_.EraseRule(rule);
  if (Slots* const slots = GetSlots(rule)) {
    AddressGroupSlot& slot = slots->at(rule.remote_group);
    if (--slot.rule_count == 0 && (slots == &shared_groups_ || !slot.addresses)) slots->erase(rule.remote_group);
  }
  rules_.erase(found);
  return true;
}

Scope::Slots* Scope::GetSlots(const Rule& rule) {
  if (rule.remote == Rule::Remote::kAddressGroup) return &address_groups_;
  return rule.remote == Rule::Remote::kSharedAddressGroup ? &shared_groups_ : nullptr;
}

bool Scope::EditAddressGroup(AddressGroupId id, AddressGroupEdit& edit) {
  AddressGroupSlot& slot = address_groups_[ToNumber(id)];
  bool changed = edit.replacement_differs;
  if (edit.replacement) {
    slot.addresses.swap(edit.replacement);
  } else {
    edit.replacement = slot.addresses;
    changed = edit.ApplyTo(slot.addresses);
  }
  const bool is_referenced = slot.rule_count > 0 || ToNumber(id) == ToNumber(id_);
  if (slot.rule_count == 0 && !slot.addresses) address_groups_.erase(ToNumber(id));
  return changed && is_referenced;
}

}  // namespace epochwall::policy
