// Where a gateway would send a new connection to a public address, as far as the caller may know.
#pragma once

#include "control/inspection/inspection.h"

namespace epochwall::inspection {

struct PublicTarget {
  PortId owner{};  // The active owner of `private_address`. 0 if no bound port has it.
  IpAddress private_address;
};

// Nothing unless `address` is a floating IP or a routed address of a project that the caller sees.
std::optional<PublicTarget> FindPublicTarget(const Inspection& inspection, const IpAddress& address);
// The targets of the selected floating IPs and routed prefixes of `tenant` (0: all). That of a prefix is `address6`.
// Each costs a pass over the tenant's ports.
std::vector<PublicTarget> ListPublicTargets(const Inspection& inspection, TenantId tenant, const IpAddress& address6,
                                            absl::FunctionRef<bool(const policy::Assignment&)> is_selected);
// Why a packet for `address` is not traced beyond the gateways, given that it has no target with an owner. Empty if it
// leaves the cluster.
std::string ExplainMissingTarget(const Inspection& inspection, const IpAddress& address);

}  // namespace epochwall::inspection
