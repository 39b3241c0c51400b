// A Bloom filter of the security groups and address blocks (/16 or /48) that a scope's ports have, or have had since it
// was loaded. A rule or an address group member for which it answers false matches no connection.
#pragma once

#include <bitset>

#include "protocol/policy/address_set.h"
#include "protocol/policy/rule.h"

namespace epochwall::policy {

class PortFilter {
 public:
  void AddPort(const Port& port);
  // For a tenant with assignments, whose connections may have any remote address.
  void set_matches_any_address(bool matches) { matches_any_address_ = matches; }
  bool MayMatch(const Rule& rule) const;
  bool MayMatch(const AddressSetEdit& edit) const;

 private:
  static constexpr int kIndexBitCount = 9;

  static size_t GetIndex(uint64_t key) { return key * kFibonacciMultiplier >> (64 - kIndexBitCount); }
  bool MayOwnAddressBetween(const IpAddress& first, const IpAddress& last) const;

  std::bitset<size_t{1} << kIndexBitCount> security_groups_;
  std::bitset<size_t{1} << kIndexBitCount> blocks_;
  bool matches_any_address_ = false;
};

}  // namespace epochwall::policy
