// A TAP device's name has only 11 characters of its port's ID, which the client may choose. A machine resolves the name
// from policies that may lag, and a device may outlive its port. So a name belongs to one project from its port's
// binding on, and stays reserved for that project afterwards (reserved_ids.h).
#pragma once

#include <span>

#include "proto/catalog.pb.h"

namespace epochwall::api {

class RowStore;

// Whether `resource` is a port with a binding that has no udp_address.
bool HasDeviceName(const proto::Resource& resource);
// The owner in Index::kName.
uint64_t HashDeviceName(const proto::Resource& port);
// As stored in a kReservedIds row.
uint64_t ComputeDeviceNameFingerprint(const proto::Resource& port);
// Throws ApiError if one of `changes`, which `store` already has, takes another project's name.
void CheckDeviceNames(const RowStore& store, std::span<const proto::ResourceChange> changes);

}  // namespace epochwall::api
