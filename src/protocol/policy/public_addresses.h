// Maps a public address, and for SNAT an L4 port, to its assignment in any tenant. An IPv6 assignment has a /64.
#pragma once

#include "protocol/policy/assignment_table.h"

namespace epochwall::policy {

class PublicAddresses {
 public:
  struct Entry {
    auto operator<=>(const Entry&) const = default;

    IpAddress address;
    uint16_t first_l4_port = 0;
    uint64_t assignment = 0;
    uint16_t l4_port_count = 0;
    TenantId tenant{};
  };

  // Null if there is none. A lagging tenant may still have an address that has moved on; the newer assignment wins.
  const Entry* Find(const IpAddress& address, uint16_t l4_port) const;
  // Whether any assignment has `address`, or a block of its L4 ports.
  bool Contains(const IpAddress& address) const;
  // Either version may be null. It takes O(change x log size) if one was derived from the other.
  void UpdateTenant(TenantId tenant, const Scope* old_version, const Scope* new_version);

 private:
  const Entry* FindFloor(const IpAddress& address, uint16_t l4_port) const;

  PersistentSet<Entry, NoSummary, 16> entries_;
};

}  // namespace epochwall::policy
