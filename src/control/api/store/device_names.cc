#include "control/api/store/device_names.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "control/api/request/api_error.h"
#include "control/api/store/reserved_ids.h"
#include "control/api/store/resource_ids.h"

namespace epochwall::api {
namespace {

bool IsNameOfOtherProject(const RowStore& store, const Resource& port) {
  const uint64_t hash = HashDeviceName(port);
  const uint64_t project = port.project().number();
  store.Lock(hash);
  const IndexReader index = store.GetIndex();
  // A project may give thousands of ports one name, and only its first needs the check.
  if (index.FindFirst(Index::kName, hash, project) != port.number()) return false;
  return index.List(Index::kName, hash, std::nullopt).size() > index.List(Index::kName, hash, project).size() ||
         IsFingerprintReserved(store, project, ComputeDeviceNameFingerprint(port));
}

}  // namespace

bool HasDeviceName(const Resource& resource) {
  const proto::PortResource& port = resource.port();
  return (port.has_host() && port.udp_address().empty()) ||
         (port.has_inactive_host() && port.inactive_udp_address().empty());
}

// The salt is no resource's kind.
uint64_t HashDeviceName(const Resource& port) { return HashText(GetTapDeviceName(port.id()), /*salt=*/-1); }

uint64_t ComputeDeviceNameFingerprint(const Resource& port) { return ComputeFingerprint(GetTapDeviceName(port.id())); }

void CheckDeviceNames(const RowStore& store, std::span<const proto::ResourceChange> changes) {
  for (const proto::ResourceChange& change : changes) {
    const Resource& port = change.after();
    if (!HasDeviceName(port) || HasDeviceName(change.before()) || !IsNameOfOtherProject(store, port)) continue;
    throw ApiError(409, "DeviceNameInUse",
                   fmt::format("Port {} cannot be bound, because its device name {} belongs to another project. Use a "
                               "port whose id differs in its first 11 characters.",
                               port.id(), GetTapDeviceName(port.id())));
  }
}

}  // namespace epochwall::api
