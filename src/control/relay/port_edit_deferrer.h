// Selects the port edits that need not wake all of their tenant's hosts.
//
// A port's own host is one end of all its connections, so it enforces a deletion alone. A new port's first packets
// carry a stamp that their receivers adopt. What remains is a packet to the new port from a switch that lacks it. If
// that switch knows no owner of the address, it holds the packet and asks its relay for an update. So a port may appear
// lazily unless its address has, or has just had, another owner. The other hosts get such edits with their next grant,
// well within the deadline that the leases keep in any case.
//
// Only bursts in large tenants are deferred. See journal/port-edits.md.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "proto/log.pb.h"
#include "protocol/policy/store.h"

namespace epochwall::relay {

class PortEditDeferrer {
 public:
  // Call it after each record has been applied to `store`, with that commit's result.
  std::vector<TenantId> SelectDeferredTenants(Instant now, const policy::Store& store, const proto::LogRecord& record,
                                              const policy::CommitResult& result, size_t min_port_count);

 private:
  // The addresses that a tenant's ports own. It disregards their networks, which a router may join.
  class OwnerCounts {
   public:
    void Count(const policy::Port& port, int difference);
    // Whether all of the port's prefixes are single addresses, with `expected_count` owners each.
    bool HasOwnerCount(const policy::Port& port, int expected_count) const;

   private:
    absl::flat_hash_map<IpAddress, int> addresses_;
    std::map<IpPrefix, int> prefixes_;
  };
  struct Tenant {
    Instant last_edit_time = Instant::min();
    size_t burst_length = 0;
    // The rest exists from the tenant's first burst on.
    std::optional<policy::PersistentMap<PortId, std::shared_ptr<policy::Port>>> ports;  // Before the next record.
    OwnerCounts owners;
    OwnerCounts former_owners;  // Which a switch may still send to.
    std::deque<std::pair<Instant, std::shared_ptr<policy::Port>>> removed_ports;
  };

  // Returns whether all of `changes` may be deferred.
  static bool ApplyChanges(Instant now, const policy::Scope& scope, std::span<const policy::PortChange> changes,
                           Tenant& tenant);

  std::map<TenantId, Tenant> tenants_;
  Instant next_eviction_time_ = Instant::min();
};

}  // namespace epochwall::relay
