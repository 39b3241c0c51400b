// A port's claims of shared addresses, which select their active owners (protocol/policy/address_index.h).
#pragma once

#include "control/api/request/call.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

// PUT /v2.0/ports/ID/claim_addresses. The caller stores `port`.
void ClaimAddresses(Edit& edit, const Call& call, Resource& port);
// GET /v2.0/ports/ID/shared_addresses
std::string ListSharedAddresses(const View& view, const Call& call);
// Removes the claims of addresses that `port` no longer has.
void RemoveOrphanedClaims(proto::PortResource& port);
json::array RenderClaims(const proto::PortResource& port);

}  // namespace epochwall::api
