// The tenants of one shard's ports that have left this host. A VM and its peers send here until they learn of a
// migration, and those drops belong in the tenant's counts, although the policy may no longer have the tenant.
#pragma once

#include <deque>

#include "switch/pipeline/ports.h"

namespace epochwall::datapath {

class FormerPorts {
 public:
  void Add(const LocalPort& port) {
    if (owners_.insert_or_assign(port.id, Owner{port.tenant->id, port.tenant->project_fingerprint}).second)
      ids_.push_back(port.id);
    if (ids_.size() <= kMaxPortCount) return;
    owners_.erase(ids_.front());
    ids_.pop_front();
  }

  // Returns 0 if `id` is unknown, or a restore has given its tenant's number to another project.
  TenantId FindTenant(const PortTable& ports, const Context& context, PortId id) const {
    const auto found = owners_.find(id);
    const Tenant* tenant = found != owners_.end() ? ports.FindTenant(context, found->second.tenant) : nullptr;
    return tenant != nullptr && tenant->project_fingerprint == found->second.project_fingerprint ? tenant->id
                                                                                                 : TenantId{};
  }

 private:
  static constexpr size_t kMaxPortCount = 8192;

  struct Owner {
    TenantId tenant{};
    uint64_t project_fingerprint = 0;
  };

  absl::flat_hash_map<PortId, Owner> owners_;
  std::deque<PortId> ids_;  // In the order of their first departure.
};

}  // namespace epochwall::datapath
