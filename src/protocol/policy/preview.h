// A store's scopes as an edit would leave them, for a dry run. It shares their unchanged parts, so it costs only as
// much as the edit, and once constructed it is independent of the store and usable on any thread.
#pragma once

#include <map>

#include "protocol/policy/store.h"

namespace epochwall::policy {

class Preview {
 public:
  explicit Preview(const Store& store);

  // Deltas of the cluster scope and of placement scopes change no verdict, and are ignored. Throws InvalidDelta.
  void Apply(const Deltas& deltas);
  Verdict ComputeVerdict(TenantId tenant, PortId initiator, PortId responder, const Flow& flow) const;
  bool IsPortBound(TenantId tenant, PortId id) const;
  // Where a new connection would go. 0 if that port cannot receive.
  // `pinned_port`, which may be 0, takes precedence while it can receive.
  PortId FindResponder(TenantId tenant, PortId initiator, const Flow& flow, PortId pinned_port = {}) const;
  Epoch base_epoch() const { return base_epoch_; }

 private:
  const Scope* FindScope(ScopeId id) const;

  Epoch base_epoch_;
  std::map<ScopeId, Scope> scopes_;
};

}  // namespace epochwall::policy
