// Stands for a block of SNAT ports or a routed prefix where an address is expected: in AddressAllocations, which needs
// consecutive values, and in quarantine rows. The keys are in IPv6's multicast range, so none is a public address.
#pragma once

#include "common/ip_address.h"
#include "proto/policy.pb.h"

namespace epochwall::api {

// `public_address` is an encoded IPv4 address. The key's low word is the block's index.
inline IpAddress MakeBlockKey(const std::string& public_address, uint32_t first_l4_port, uint32_t l4_port_count) {
  return {IpFamily::kV6, uint64_t{0xff01} << 48 | IpAddress::Decode(public_address).value().low,
          first_l4_port / l4_port_count};
}
inline IpAddress MakeBlockKey(const proto::Assignment& block) {
  return MakeBlockKey(block.public_address(), block.first_l4_port(), block.l4_port_count());
}

// For the /64 that contains `address`. The key's low word is that prefix.
inline IpAddress MakePrefixKey(const IpAddress& address) {
  return {IpFamily::kV6, uint64_t{0xff02} << 48, address.high};
}

// See resources/quarantine.h. Project 0 stands for all that is not allocated.
inline IpAddress MakeRestoreKey(uint64_t project) { return {IpFamily::kV6, uint64_t{0xff03} << 48, project}; }
// A project whose assignments are being updated, and one that waits for a free public address.
inline IpAddress MakePendingKey(uint64_t project) { return {IpFamily::kV6, uint64_t{0xff04} << 48, project}; }
inline IpAddress MakeRetryKey(uint64_t project) { return {IpFamily::kV6, uint64_t{0xff05} << 48, project}; }

}  // namespace epochwall::api
