// Builders of policy changes, for tests and benchmarks.
#pragma once

#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "policy/store.h"

namespace epochwall::policy::testing {

inline IpAddress ParseAddress(std::string_view text) { return IpAddress::Parse(text).value(); }
inline IpPrefix ParsePrefix(std::string_view text) { return IpPrefix::Parse(text).value(); }

inline proto::Change PutPort(uint64_t number, uint64_t network, uint64_t host,
                             const std::vector<std::string>& addresses, const std::vector<uint64_t>& security_groups) {
  proto::Change change;
  proto::Port& port = *change.mutable_put_port();
  port.set_number(number);
  port.set_network(network);
  port.set_host(host);
  for (const std::string& address : addresses) port.add_addresses(ParsePrefix(address).Encode());
  port.mutable_security_groups()->Add(security_groups.begin(), security_groups.end());
  return change;
}

// Allows all IPv4 traffic until the caller narrows it.
inline proto::Change PutRule(uint64_t number, uint64_t security_group, proto::Rule::Direction direction) {
  proto::Change change;
  proto::Rule& rule = *change.mutable_put_rule();
  rule.set_number(number);
  rule.set_security_group(security_group);
  rule.set_direction(direction);
  rule.set_priority(1000);
  return change;
}

inline proto::Change UpdateGroup(uint64_t number, const std::vector<std::string>& added,
                                 const std::vector<std::string>& removed = {}) {
  proto::Change change;
  proto::AddressGroupUpdate& update = *change.mutable_update_address_group();
  update.set_number(number);
  for (const std::string& prefix : added) update.add_added(ParsePrefix(prefix).Encode());
  for (const std::string& prefix : removed) update.add_removed(ParsePrefix(prefix).Encode());
  return change;
}

inline Deltas MakeDeltas(uint64_t scope, const std::vector<proto::Change>& changes,
                         proto::ScopeDelta::Kind kind = proto::ScopeDelta::INCREMENTAL) {
  Deltas deltas;
  proto::ScopeDelta& delta = *deltas.Add();
  delta.set_scope(scope);
  delta.set_kind(kind);
  delta.mutable_changes()->Add(changes.begin(), changes.end());
  return deltas;
}

// The lines of a file under ../shared/data; none if it is absent.
inline std::vector<std::string> ReadDataLines(const std::string& path) {
  std::ifstream file("../shared/data/" + path);
  std::vector<std::string> lines;
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  return lines;
}

// A ClassBench file as ingress rules of one group: source prefix, protocol and destination ports, first line first.
inline std::vector<proto::Change> ReadClassBenchRules(const std::string& name, uint64_t security_group,
                                                      uint64_t first_number) {
  std::vector<proto::Change> changes;
  for (const std::string& line : ReadDataLines("classbench/" + name)) {
    std::istringstream fields(line.substr(1));
    std::string source, ignored, protocol;
    uint32_t first_port = 0, last_port = 0;
    fields >> source >> ignored >> ignored >> ignored >> ignored >> first_port >> ignored >> last_port >> protocol;
    changes.push_back(PutRule(first_number + changes.size(), security_group, proto::Rule::INGRESS));
    proto::Rule& rule = *changes.back().mutable_put_rule();
    rule.set_priority(changes.size());
    rule.set_action(changes.size() % 3 == 0 ? proto::Rule::DENY : proto::Rule::ALLOW);
    rule.set_remote_prefix(ParsePrefix(source).Encode());
    if (protocol.ends_with("/0x00")) continue;
    rule.set_protocol(std::stoul(protocol, nullptr, 16));
    if (rule.protocol() != 6 && rule.protocol() != 17) continue;
    rule.set_port_range_min(first_port);
    rule.set_port_range_max(last_port);
  }
  return changes;
}

}  // namespace epochwall::policy::testing
