#include "protocol/policy/edit.h"

#include <fmt/format.h>

#include "absl/strings/escaping.h"
#include "protocol/policy/link_encoding.h"
#include "protocol/policy/partial_parse.h"
#include "protocol/policy/qos_encoding.h"

namespace epochwall::policy {
namespace {

template <typename Id>
Id DecodeId(std::string_view field, uint64_t number) {
  if (number == 0) throw InvalidDelta(fmt::format("{} is 0", field));
  return Id{number};
}

template <typename Integer>
Integer DecodeBounded(std::string_view field, uint32_t value) {
  constexpr uint32_t kMaximum = std::numeric_limits<Integer>::max();
  if (value > kMaximum) throw InvalidDelta(fmt::format("{} is {}, above the maximum of {}", field, value, kMaximum));
  return static_cast<Integer>(value);
}

IpPrefix DecodePrefix(std::string_view field, std::string_view bytes) {
  if (const std::optional<IpPrefix> prefix = IpPrefix::Decode(bytes)) return *prefix;
  throw InvalidDelta(
      fmt::format("{} is 0x{}, which is no prefix", field, absl::BytesToHexString(std::string(bytes.substr(0, 32)))));
}

void DecodeMember(std::string_view bytes, bool is_removal, AddressSetEdit& edit) {
  edit.AddPrefix(DecodePrefix(is_removal ? "address_group.removed" : "address_group.added", bytes), is_removal);
}

void AddAddressSetEdit(uint64_t number, AddressSetEdit step, ScopeEdit& edit) {
  std::vector<AddressSetEdit>& steps = edit.address_groups[DecodeId<uint64_t>("address_group.number", number)].steps;
  // A large edit arrives in many parts, each of which could rebuild most of the group's nodes.
  if (steps.empty() || !steps.back().TryMerge(step)) steps.push_back(std::move(step));
}

Endpoint DecodeEndpoint(std::string_view field, const std::string& text) {
  if (text.empty()) return {};
  if (const std::optional<Endpoint> endpoint = Endpoint::Parse(text)) return *endpoint;
  throw InvalidDelta(fmt::format("{} is \"{}\", not IP:PORT", field, absl::CEscape(text.substr(0, 64))));
}

std::string EncodeEndpoint(const Endpoint& endpoint) { return endpoint == Endpoint{} ? "" : endpoint.ToString(); }

std::shared_ptr<Port> DecodePort(const proto::Port& message) {
  auto decoded = std::make_shared<Port>();
  Port& port = *decoded;
  port.id = DecodeId<PortId>("port.number", message.number());
  port.network = DecodeId<NetworkId>("port.network", message.network());
  port.host_number = HostNumber{message.host()};
  port.binding = std::max(message.binding(), kInitialBinding);
  port.mtu = std::clamp(DecodeMtu(message.mtu()), kMinNetworkMtu, kMaxNetworkMtu);
  port.udp_address = DecodeEndpoint("port.udp_address", message.udp_address());
  port.fingerprint = message.fingerprint();
  port.project_fingerprint = message.project_fingerprint();
  port.disabled = message.disabled();
  port.port_security_disabled = message.port_security_disabled();
  port.addresses.reserve(message.addresses_size());
  for (const std::string& bytes : message.addresses()) {
    const IpAddress& address = port.addresses.emplace_back(DecodePrefix("port.addresses", bytes)).address;
    if (address.family == IpFamily::kV4 && port.first_v4_address == 0) port.first_v4_address = address.low;
  }
  for (const proto::AddressClaim& claim : message.claims()) {
    const std::optional<IpAddress> address = IpAddress::Decode(claim.address());
    if (!address) throw InvalidDelta(fmt::format("port.claims.address has {} bytes", claim.address().size()));
    port.claims.push_back({*address, claim.epoch()});
  }
  if (!message.previous_hosts().empty()) port.previous_host = HostNumber{message.previous_hosts(0)};
  port.next_host = HostNumber{message.next_host()};
  port.security_groups.reserve(message.security_groups_size());
  for (const uint64_t number : message.security_groups()) {
    port.security_groups.push_back(DecodeId<SecurityGroupId>("port.security_groups", number));
    port.security_group_mask |= GetSecurityGroupBit(port.security_groups.back());
  }
  SortAndDeduplicate(port.security_groups);
  DecodePortLink(message, port);
  port.qos = DecodeQosBinding(message.qos());
  return decoded;
}

void DecodeServices(const proto::Rule& message, Rule& rule) {
  if (message.has_protocol()) rule.protocol = DecodeBounded<uint8_t>("rule.protocol", message.protocol());
  const bool is_icmp = rule.protocol && IsIcmp(*rule.protocol);
  const auto decode_bound = [&](std::string_view field, uint32_t value) -> uint16_t {
    if (!rule.protocol) throw InvalidDelta(fmt::format("{} is {} without rule.protocol", field, value));
    return is_icmp ? DecodeBounded<uint8_t>(field, value) : DecodeBounded<uint16_t>(field, value);
  };
  if (message.has_port_range_min()) rule.port_range_min = decode_bound("rule.port_range_min", message.port_range_min());
  if (message.has_port_range_max()) rule.port_range_max = decode_bound("rule.port_range_max", message.port_range_max());
  if (!rule.port_range_max) return;
  if (is_icmp && !rule.port_range_min) {
    throw InvalidDelta(fmt::format("rule.port_range_max is ICMP code {} without a type", *rule.port_range_max));
  }
  if (!is_icmp && rule.port_range_min > rule.port_range_max) {
    throw InvalidDelta(fmt::format("rule.port_range_min is {}, above rule.port_range_max of {}", *rule.port_range_min,
                                   *rule.port_range_max));
  }
}

void DecodeRemote(const proto::Rule& message, Rule& rule) {
  const auto set_group = [&](Rule::Remote remote, std::string_view field, uint64_t number) {
    rule.remote = remote;
    rule.remote_group = DecodeId<uint64_t>(field, number);
  };
  switch (message.remote_case()) {
    case proto::Rule::kRemotePrefix:
      rule.remote = Rule::Remote::kPrefix;
      rule.remote_prefix = DecodePrefix("rule.remote_prefix", message.remote_prefix());
      if (rule.remote_prefix.address.family != rule.family) {
        throw InvalidDelta(fmt::format("rule.remote_prefix is {}, but rule.ipv6 is {}", rule.remote_prefix.ToString(),
                                       message.ipv6()));
      }
      return;
    case proto::Rule::kRemoteSecurityGroup:
      return set_group(Rule::Remote::kSecurityGroup, "rule.remote_security_group", message.remote_security_group());
    case proto::Rule::kRemoteAddressGroup:
      return set_group(Rule::Remote::kAddressGroup, "rule.remote_address_group", message.remote_address_group());
    case proto::Rule::kRemoteSharedAddressGroup:
      return set_group(Rule::Remote::kSharedAddressGroup, "rule.remote_shared_address_group",
                       message.remote_shared_address_group());
    case proto::Rule::REMOTE_NOT_SET:
      return;
  }
}

Rule DecodeRule(const proto::Rule& message) {
  if (!proto::Rule::Direction_IsValid(message.direction()) || !proto::Rule::Action_IsValid(message.action())) {
    throw InvalidDelta(fmt::format("rule.direction {} or rule.action {} is unknown",
                                   static_cast<int>(message.direction()), static_cast<int>(message.action())));
  }
  Rule rule;
  rule.id = DecodeId<RuleId>("rule.number", message.number());
  rule.security_group = DecodeId<SecurityGroupId>("rule.security_group", message.security_group());
  rule.direction = message.direction() == proto::Rule::EGRESS ? Direction::kEgress : Direction::kIngress;
  rule.family = message.ipv6() ? IpFamily::kV6 : IpFamily::kV4;
  rule.deny = message.action() == proto::Rule::DENY;
  rule.priority = DecodeBounded<uint16_t>("rule.priority", message.priority());
  DecodeServices(message, rule);
  DecodeRemote(message, rule);
  return rule;
}

IpAddress DecodeAddress(std::string_view field, std::string_view bytes) {
  if (const std::optional<IpAddress> address = IpAddress::Decode(bytes)) return *address;
  throw InvalidDelta(fmt::format("{} has {} bytes, not 4 or 16", field, bytes.size()));
}

Router::Interface DecodeInterface(const proto::Router::Interface& message) {
  return {DecodePrefix("router.subnet", message.subnet()), DecodeId<NetworkId>("router.network", message.network()),
          DecodeAddress("router.address", message.address()), message.mac_address()};
}

void EncodeInterface(const Router::Interface& interface, proto::Router::Interface& message) {
  message.set_network(ToNumber(interface.network));
  message.set_subnet(interface.subnet.Encode());
  message.set_address(interface.address.Encode());
  message.set_mac_address(interface.mac_address);
}

std::shared_ptr<const Router> DecodeRouter(const proto::Router& message) {
  const auto router = std::make_shared<Router>();
  router->number = DecodeId<uint64_t>("router.number", message.number());
  for (const auto& interface : message.interfaces()) router->interfaces.push_back(DecodeInterface(interface));
  for (const auto& interface : message.disabled_interfaces())
    router->disabled_interfaces.push_back(DecodeInterface(interface));
  for (const std::string& bytes : message.snat_addresses())
    router->snat_addresses.push_back(DecodeAddress("router.snat_addresses", bytes));
  for (const std::string& bytes : message.released_snat_addresses())
    router->released_snat_addresses.push_back(DecodeAddress("router.released_snat_addresses", bytes));
  for (const proto::Router::Route& route : message.routes()) {
    router->routes.push_back(
        {DecodePrefix("router.destination", route.destination()), DecodeAddress("router.next_hop", route.next_hop())});
  }
  router->BuildIndexes();
  return router;
}

Assignment DecodeAssignment(const proto::Assignment& message) {
  return {DecodeId<uint64_t>("assignment.number", message.number()),
          DecodeId<NetworkId>("assignment.network", message.network()),
          DecodeAddress("assignment.private_address", message.private_address()),
          DecodeAddress("assignment.public_address", message.public_address()),
          DecodeBounded<uint16_t>("assignment.first_l4_port", message.first_l4_port()),
          DecodeBounded<uint16_t>("assignment.l4_port_count", message.l4_port_count()),
          message.is_suspended(),
          message.is_draining()};
}

std::unique_ptr<Host> DecodeHost(const proto::Host& message) {
  if (message.host_id().empty()) throw InvalidDelta(fmt::format("host.host_id of host {} is empty", message.number()));
  return std::make_unique<Host>(Host{
      .number = DecodeId<HostNumber>("host.number", message.number()),
      .tunnel = DecodeEndpoint("host.tunnel_address", message.tunnel_address()),
      .draining = message.draining(),
      .host_id = message.host_id(),
      .machine = message.machine(),
      .zone = message.zone(),
      .rack = message.rack(),
      .is_gateway = message.is_gateway(),
  });
}

// Snapshots are sorted, which makes the hint right.
template <typename Map>
void AssignEntry(Map& map, typename Map::key_type key, typename Map::mapped_type value) {
  map.insert_or_assign(map.end(), key, std::move(value));
}

[[noreturn]] void RejectKind(const proto::Change& change) {
  throw InvalidDelta(fmt::format("change.kind {} is not valid in this scope", static_cast<int>(change.kind_case())));
}

void DecodeChange(const proto::Change& change, ScopeEdit& edit) {
  switch (change.kind_case()) {
    case proto::Change::kPutPort:
      edit.ports.emplace_back(PortId{change.put_port().number()}, DecodePort(change.put_port()));
      return;
    case proto::Change::kDeletePort:
      edit.ports.emplace_back(PortId{change.delete_port()}, nullptr);
      return;
    case proto::Change::kPutRule:
      edit.rules.emplace_back(RuleId{change.put_rule().number()}, DecodeRule(change.put_rule()));
      return;
    case proto::Change::kDeleteRule:
      edit.rules.emplace_back(RuleId{change.delete_rule()}, std::nullopt);
      return;
    case proto::Change::kUpdateAddressGroup: {
      const proto::AddressGroupUpdate& update = change.update_address_group();
      AddressSetEdit step;
      for (const std::string& bytes : update.removed()) DecodeMember(bytes, true, step);
      for (const std::string& bytes : update.added()) DecodeMember(bytes, false, step);
      return AddAddressSetEdit(update.number(), std::move(step), edit);
    }
    case proto::Change::kDeleteAddressGroup:
      edit.address_groups[change.delete_address_group()] = {.deletes_first = true};
      return;
    case proto::Change::kPutRouter:
      edit.routers.emplace_back(change.put_router().number(), DecodeRouter(change.put_router()));
      return;
    case proto::Change::kDeleteRouter:
      edit.routers.emplace_back(change.delete_router(), nullptr);
      return;
    case proto::Change::kPutSubnet:
      edit.subnets.emplace_back(change.put_subnet().number(), DecodeSubnet(change.put_subnet()));
      return;
    case proto::Change::kDeleteSubnet:
      edit.subnets.emplace_back(change.delete_subnet(), nullptr);
      return;
    case proto::Change::kPutAssignment:
      edit.assignments.emplace_back(change.put_assignment().number(), DecodeAssignment(change.put_assignment()));
      return;
    case proto::Change::kDeleteAssignment:
      edit.assignments.emplace_back(change.delete_assignment(), std::nullopt);
      return;
    case proto::Change::kPutNetworkQos:
      edit.network_qos.emplace_back(DecodeId<NetworkId>("network_qos.network", change.put_network_qos().network()),
                                    DecodeQosBinding(change.put_network_qos().binding()));
      return;
    case proto::Change::kPutFlowLog:
      edit.flow_logs.emplace_back(change.put_flow_log().number(), DecodeFlowLog(change.put_flow_log()));
      return;
    case proto::Change::kDeleteFlowLog:
      edit.flow_logs.emplace_back(change.delete_flow_log(), std::nullopt);
      return;
    case proto::Change::kPutQuota:
      edit.connections_per_host = change.put_quota().connections_per_host();
      return;
    default:
      RejectKind(change);
  }
}

void CheckEncoding(bool is_valid) {
  if (!is_valid) throw InvalidDelta("a change is not a valid Change message");
}

void DecodeEncodedGroupUpdate(std::string_view bytes, ScopeEdit& edit) {
  AddressSetEdit step;
  std::string other_fields;
  CheckEncoding(VisitFields(bytes, [&](const EncodedField& field) {
    const bool is_removal = field.IsLengthDelimited(proto::AddressGroupUpdate::kRemovedFieldNumber);
    if (is_removal || field.IsLengthDelimited(proto::AddressGroupUpdate::kAddedFieldNumber)) {
      DecodeMember(field.value, is_removal, step);
    } else {
      other_fields += field.bytes;
    }
  }));
  proto::AddressGroupUpdate update;
  CheckEncoding(update.ParseFromString(other_fields));
  AddAddressSetEdit(update.number(), std::move(step), edit);
}

// The frequent kinds are parsed into messages that keep their buffers from one change to the next.
class EncodedChangeDecoder {
 public:
  void Decode(std::string_view bytes, ScopeEdit& edit) {
    EncodedField only_field{};
    CheckEncoding(VisitFields(bytes, [&](const EncodedField& field) {
      if (field.bytes.size() == bytes.size()) only_field = field;
    }));
    if (only_field.IsLengthDelimited(proto::Change::kUpdateAddressGroupFieldNumber)) {
      DecodeEncodedGroupUpdate(only_field.value, edit);
    } else if (only_field.IsLengthDelimited(proto::Change::kPutPortFieldNumber)) {
      Parse(only_field.value, port_);
      edit.ports.emplace_back(PortId{port_.number()}, DecodePort(port_));
    } else if (only_field.IsLengthDelimited(proto::Change::kPutRuleFieldNumber)) {
      Parse(only_field.value, rule_);
      edit.rules.emplace_back(RuleId{rule_.number()}, DecodeRule(rule_));
    } else {
      Parse(bytes, change_);
      DecodeChange(change_, edit);
    }
  }

 private:
  static void Parse(std::string_view bytes, google::protobuf::Message& message) {
    CheckEncoding(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  }

  proto::Port port_;
  proto::Rule rule_;
  proto::Change change_;
};

}  // namespace

void DecodeChanges(const proto::ScopeDelta& delta, ScopeEdit& edit) {
  for (const proto::Change& change : delta.changes()) DecodeChange(change, edit);
  if (delta.deferred().empty()) return;
  if (!delta.changes().empty()) throw InvalidDelta("changes and deferred are both set");
  EncodedChangeDecoder decoder;
  CheckEncoding(VisitFields(delta.deferred(), [&](const EncodedField& field) {
    if (field.IsLengthDelimited(proto::ScopeDelta::kChangesFieldNumber)) decoder.Decode(field.value, edit);
  }));
}

void DecodeChange(const proto::Change& change, ClusterEdit& edit) {
  switch (change.kind_case()) {
    case proto::Change::kPutHost:
      return AssignEntry(edit.hosts, HostNumber{change.put_host().number()}, DecodeHost(change.put_host()));
    case proto::Change::kDeleteHost:
      return AssignEntry(edit.hosts, HostNumber{change.delete_host()}, nullptr);
    case proto::Change::kPutPublicPrefix:
      return AssignEntry(edit.public_prefixes, change.put_public_prefix().number(),
                         DecodePrefix("public_prefix.prefix", change.put_public_prefix().prefix()));
    case proto::Change::kDeletePublicPrefix:
      return AssignEntry(edit.public_prefixes, change.delete_public_prefix(), std::nullopt);
    case proto::Change::kPutQosPolicy:
      return AssignEntry(edit.qos_policies, DecodeId<uint64_t>("qos_policy.number", change.put_qos_policy().number()),
                         DecodeQosLimits(change.put_qos_policy()));
    case proto::Change::kDeleteQosPolicy:
      return AssignEntry(edit.qos_policies, change.delete_qos_policy(), std::nullopt);
    case proto::Change::kPutRelaySet:
      for (const proto::Relay& relay : change.put_relay_set().relays())
        DecodeEndpoint("relay.address", relay.address());
      edit.relay_set = change.put_relay_set();
      return;
    case proto::Change::kPutClusterVersion:
      edit.version = change.put_cluster_version();
      if (edit.version <= kClusterVersion) return;
      throw InvalidDelta(fmt::format("cluster version {} is above this release's, {}", edit.version, kClusterVersion));
    default:
      RejectKind(change);
  }
}

void EncodeClaim(const AddressClaim& claim, proto::AddressClaim& message) {
  message.set_address(claim.address.Encode());
  message.set_epoch(claim.epoch);
}

void EncodePort(const Port& port, proto::Port& message) {
  message.set_number(ToNumber(port.id));
  message.set_network(ToNumber(port.network));
  message.set_host(ToNumber(port.host_number));
  if (port.binding != kInitialBinding) message.set_binding(port.binding);
  for (const IpPrefix& prefix : port.addresses) message.add_addresses(prefix.Encode());
  for (const SecurityGroupId group : port.security_groups) message.add_security_groups(ToNumber(group));
  if (port.previous_host != HostNumber{}) message.add_previous_hosts(ToNumber(port.previous_host));
  message.set_next_host(ToNumber(port.next_host));
  for (const AddressClaim& claim : port.claims) EncodeClaim(claim, *message.add_claims());
  message.set_udp_address(EncodeEndpoint(port.udp_address));
  message.set_fingerprint(port.fingerprint);
  message.set_project_fingerprint(port.project_fingerprint);
  message.set_disabled(port.disabled);
  message.set_port_security_disabled(port.port_security_disabled);
  message.set_mtu(EncodeMtu(port.mtu));
  EncodePortLink(port, message);
  if (port.qos.policy != 0) EncodeQosBinding(port.qos, *message.mutable_qos());
}

void EncodeRule(const Rule& rule, proto::Rule& message) {
  message.set_number(ToNumber(rule.id));
  message.set_security_group(ToNumber(rule.security_group));
  message.set_direction(rule.direction == Direction::kEgress ? proto::Rule::EGRESS : proto::Rule::INGRESS);
  message.set_ipv6(rule.family == IpFamily::kV6);
  message.set_action(rule.deny ? proto::Rule::DENY : proto::Rule::ALLOW);
  message.set_priority(rule.priority);
  if (rule.protocol) message.set_protocol(*rule.protocol);
  if (rule.port_range_min) message.set_port_range_min(*rule.port_range_min);
  if (rule.port_range_max) message.set_port_range_max(*rule.port_range_max);
  switch (rule.remote) {
    case Rule::Remote::kAny:
      return;
    case Rule::Remote::kPrefix:
      return message.set_remote_prefix(rule.remote_prefix.Encode());
    case Rule::Remote::kSecurityGroup:
      return message.set_remote_security_group(rule.remote_group);
    case Rule::Remote::kAddressGroup:
      return message.set_remote_address_group(rule.remote_group);
    case Rule::Remote::kSharedAddressGroup:
      return message.set_remote_shared_address_group(rule.remote_group);
  }
}

void EncodeRouter(const Router& router, proto::Router& message) {
  message.set_number(router.number);
  for (const auto& interface : router.interfaces) EncodeInterface(interface, *message.add_interfaces());
  for (const auto& interface : router.disabled_interfaces)
    EncodeInterface(interface, *message.add_disabled_interfaces());
  for (const IpAddress& address : router.snat_addresses) message.add_snat_addresses(address.Encode());
  for (const IpAddress& address : router.released_snat_addresses) message.add_released_snat_addresses(address.Encode());
  for (const Router::ExtraRoute& route : router.routes) {
    proto::Router::Route& encoded = *message.add_routes();
    encoded.set_destination(route.destination.Encode());
    encoded.set_next_hop(route.next_hop.Encode());
  }
}

void EncodeAssignment(const Assignment& assignment, proto::Assignment& message) {
  message.set_number(assignment.number);
  message.set_network(ToNumber(assignment.network));
  message.set_private_address(assignment.private_address.Encode());
  message.set_public_address(assignment.public_address.Encode());
  message.set_first_l4_port(assignment.first_l4_port);
  message.set_l4_port_count(assignment.l4_port_count);
  message.set_is_suspended(assignment.is_suspended);
  message.set_is_draining(assignment.is_draining);
}

void EncodeHost(const Host& host, proto::Host& message) {
  message.set_number(ToNumber(host.number));
  message.set_host_id(host.host_id);
  message.set_tunnel_address(EncodeEndpoint(host.tunnel));
  message.set_machine(host.machine);
  message.set_zone(host.zone);
  message.set_rack(host.rack);
  message.set_draining(host.draining);
  message.set_is_gateway(host.is_gateway);
}

}  // namespace epochwall::policy
