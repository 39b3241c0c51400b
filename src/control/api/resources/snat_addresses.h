// A router's public addresses for source NAT: first those that a client has requested, or else one, and then those
// that the router has added because the others were full. An added one goes with its last block.
//
// A released address stays allocated while a port has a block of it, because a large router's ports take several
// epochs.
#pragma once

#include "control/api/resources/public_addresses.h"

namespace epochwall::api {

// The first block of an address, with the well-known ports, is never used.
inline constexpr uint32_t kSnatBlockSize = 1024;
inline constexpr uint32_t kSnatBlocksPerAddress = (UINT16_MAX + 1) / kSnatBlockSize - 1;
inline constexpr size_t kMaxRequestedAddressCount = 64;  // In `external_fixed_ips`.

// Takes `enable_snat` and `external_fixed_ips`. `router` has its new external network, and the addresses that it had in
// `old_network`. Call UpdateAssignmentsOfRouter after this or the next.
void ReadSnatSettings(Edit& edit, FieldReader& gateway, uint64_t old_network, Resource& router);
void ReleaseSnatAddresses(uint64_t network, Resource& router);
void RenderSnatSettings(const proto::RouterResource& router, json::object& gateway);
// Those that `external_fixed_ips` omits, so that it stays as a client has written it.
json::array RenderAdditionalSnatAddresses(const proto::RouterResource& router);

// Stores `router` with one more address. Returns false if its external network has no IPv4 subnet. May throw a 409.
bool AddSnatAddress(Edit& edit, Resource& router);
// Starts the quarantine of the added and released addresses that have no block, and then stores `router`.
void FreeUnusedSnatAddresses(Edit& edit, Resource& router);
// The numbers of the ports that have a block of a released address. One may repeat.
std::vector<uint64_t> ListPortsOfReleasedAddresses(const View& view, const Resource& router);

}  // namespace epochwall::api
