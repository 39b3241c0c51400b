// One unit of distribution: a tenant's whole policy, or one shared address group.
#pragma once

#include "policy/model.h"

namespace epochwall::policy {

class Scope {
 public:
  ScopeId id() const { return id_; }
  // A verdict computed at this epoch or a later one still holds at the store's applied_epoch.
  Epoch last_change() const { return last_change_; }
  // 0 selects the default.
  uint32_t connections_per_host() const { return connections_per_host_; }
  // The port that receives packets for `address`, or null.
  const Port* FindPortByAddress(NetworkId network, const IpAddress& address) const;

 private:
  Epoch last_change_ = 0;
  ScopeId id_{};
  uint32_t connections_per_host_ = 0;
};

}  // namespace epochwall::policy
