#include "protocol/policy/edit.h"
#include "protocol/policy/link_encoding.h"
#include "protocol/policy/qos_encoding.h"
#include "protocol/policy/scope.h"

namespace epochwall::policy {

void Scope::Export(ExportCursor& cursor, size_t byte_limit, proto::ScopeDelta& slice) const {
  using enum ExportCursor::Section;
  size_t byte_count = 0;
  const auto export_item = [&](uint64_t number, const auto& encode) {
    cursor.number = number;
    if (byte_count >= byte_limit) return false;
    proto::Change& change = *slice.add_changes();
    encode(change);
    byte_count += change.ByteSizeLong();
    return true;
  };
  const auto export_rule = [&](const Rule& rule) {
    return export_item(ToNumber(rule.id), [&](proto::Change& change) { EncodeRule(rule, *change.mutable_put_rule()); });
  };
  const auto export_router = [&](const auto& router) {
    return export_item(router.first,
                       [&](proto::Change& change) { EncodeRouter(*router.second, *change.mutable_put_router()); });
  };
  const auto export_subnet = [&](const auto& subnet) {
    return export_item(subnet.first,
                       [&](proto::Change& change) { EncodeSubnet(*subnet.second, *change.mutable_put_subnet()); });
  };
  const auto export_network_qos = [&](const auto& entry) {
    return export_item(ToNumber(entry.first), [&](proto::Change& change) {
      change.mutable_put_network_qos()->set_network(ToNumber(entry.first));
      EncodeQosBinding(entry.second, *change.mutable_put_network_qos()->mutable_binding());
    });
  };
  const auto export_assignment = [&](const auto& assignment) {
    return export_item(assignment.first, [&](proto::Change& change) {
      EncodeAssignment(assignment.second, *change.mutable_put_assignment());
    });
  };
  const auto export_port = [&](const auto& port) {
    return export_item(ToNumber(port.first),
                       [&](proto::Change& change) { EncodePort(*port.second, *change.mutable_put_port()); });
  };

  if (cursor.section == kStart) {
    if (IsLagging()) slice.set_max_epoch(max_epoch_);
    if (connections_per_host_ != 0) {
      slice.add_changes()->mutable_put_quota()->set_connections_per_host(connections_per_host_);
    }
    if (flow_logs_) {
      for (const auto& [number, log] : flow_logs_->logs())
        EncodeFlowLog(log, *slice.add_changes()->mutable_put_flow_log());
    }
    cursor = {kAddressGroups};
  }
  if (cursor.section == kAddressGroups && ExportAddressGroups(cursor, byte_limit, byte_count, slice)) cursor = {kRules};
  if (cursor.section == kRules && rules_.VisitFrom(RuleId{cursor.number}, export_rule)) cursor = {kRouters};
  if (cursor.section == kRouters && route_table_.routers().VisitFrom(cursor.number, export_router))
    cursor = {kAssignments};
  if (cursor.section == kAssignments && assignment_table_.assignments().VisitFrom(cursor.number, export_assignment))
    cursor = {kSubnets};
  if (cursor.section == kSubnets && link_table_.subnets().VisitFrom(cursor.number, export_subnet))
    cursor = {kNetworkQos};
  if (cursor.section == kNetworkQos && network_qos_.VisitFrom(NetworkId{cursor.number}, export_network_qos))
    cursor = {kPorts};
  if (cursor.section == kPorts && ports_.VisitFrom(PortId{cursor.number}, export_port)) cursor = {kEnd};
}

// Returns true once all are exported.
bool Scope::ExportAddressGroups(ExportCursor& cursor, size_t byte_limit, size_t& byte_count,
                                proto::ScopeDelta& slice) const {
  const uint64_t first_number = cursor.number;
  return address_groups_.groups().VisitFrom(first_number, [&](const std::pair<uint64_t, AddressGroup>& entry) {
    const auto& [number, group] = entry;
    if (!group.addresses) return true;
    if (std::exchange(cursor.number, number) != number) cursor.member = {};
    if (byte_count >= byte_limit) return false;
    proto::AddressGroupUpdate& update = *slice.add_changes()->mutable_update_address_group();
    update.set_number(number);
    const IpPrefix first_member = cursor.member;
    const bool is_complete = group.addresses->VisitMembersFrom(first_member, [&](const IpPrefix& member) {
      cursor.member = member;
      if (byte_count >= byte_limit) return false;
      byte_count += (*update.add_added() = member.Encode()).size();
      return true;
    });
    byte_count += sizeof number;
    return is_complete;
  });
}

}  // namespace epochwall::policy
