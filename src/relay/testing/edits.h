// Policy edits for tests and benchmarks. Host number N has the host_id "host-N".
#pragma once

#include <string>
#include <vector>

#include "common/ip_address.h"
#include "proto/policy.pb.h"

namespace epochwall::relay::testing {

inline proto::Relay MakeRelay(size_t index) {
  proto::Relay relay;
  relay.set_name("relay-" + std::to_string(index));
  relay.set_address("127.0.0.1:" + std::to_string(7000 + index));
  return relay;
}

inline std::vector<proto::Relay> MakeRelays(size_t first_index, size_t count) {
  std::vector<proto::Relay> relays;
  relays.reserve(count);
  for (size_t index = 0; index < count; ++index) relays.push_back(MakeRelay(first_index + index));
  return relays;
}

inline proto::ScopeDelta PutRelaySet(const std::vector<proto::Relay>& relays) {
  proto::ScopeDelta delta;
  delta.add_changes()->mutable_put_relay_set()->mutable_relays()->Assign(relays.begin(), relays.end());
  return delta;
}

// Hosts 1 to `count`.
inline proto::ScopeDelta PutHosts(uint64_t count) {
  proto::ScopeDelta delta;
  for (uint64_t number = 1; number <= count; ++number) {
    proto::Host& host = *delta.add_changes()->mutable_put_host();
    host.set_number(number);
    host.set_host_id("host-" + std::to_string(number));
    host.set_tunnel_address("127.0.0.1:" + std::to_string(10000 + number));
  }
  return delta;
}

inline std::string EncodeAddress(uint64_t value) {
  return IpPrefix::FromAddress(IpAddress::FromV4(static_cast<uint32_t>(value)), 32).Encode();
}

inline proto::ScopeDelta PutPort(uint64_t tenant, uint64_t number, uint64_t host) {
  proto::ScopeDelta delta;
  delta.set_scope(tenant);
  proto::Port& port = *delta.add_changes()->mutable_put_port();
  port.set_number(number);
  port.set_network(tenant);
  port.set_host(host);
  port.add_addresses(EncodeAddress(number));
  port.add_security_groups(tenant);
  port.set_udp_address("127.0.0.1:9000");
  return delta;
}

inline proto::ScopeDelta DeletePort(uint64_t tenant, uint64_t number) {
  proto::ScopeDelta delta;
  delta.set_scope(tenant);
  delta.add_changes()->set_delete_port(number);
  return delta;
}

inline proto::ScopeDelta PutRule(uint64_t tenant, uint64_t number, uint32_t priority, uint64_t shared_group = 0) {
  proto::ScopeDelta delta;
  delta.set_scope(tenant);
  proto::Rule& rule = *delta.add_changes()->mutable_put_rule();
  rule.set_number(number);
  rule.set_security_group(tenant);
  rule.set_priority(priority % 65536);
  if (shared_group != 0) rule.set_remote_shared_address_group(shared_group);
  return delta;
}

// Adds to the address group that has the scope's number. Each address is 7 bytes on the wire.
inline proto::ScopeDelta AddAddresses(uint64_t scope, uint64_t first, uint64_t count) {
  proto::ScopeDelta delta;
  delta.set_scope(scope);
  proto::AddressGroupUpdate& update = *delta.add_changes()->mutable_update_address_group();
  update.set_number(scope);
  for (uint64_t index = 0; index < count; ++index) update.add_added(EncodeAddress(2 * (first + index)));
  return delta;
}

}  // namespace epochwall::relay::testing
