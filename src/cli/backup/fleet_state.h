// The part of the log that describes machines and not policy: the hosts and relays, where each port's VM runs, which
// shared addresses it serves, and who holds its replicas. A restore cannot take any of that back, so it keeps the
// newest that it finds.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/api/catalog.h"
#include "protocol/policy/cluster_version.h"

namespace epochwall::backup {

struct FleetState {
  struct PortBinding {
    uint64_t fingerprint = 0;
    uint64_t network = 0;
    uint64_t host = 0;
    Epoch binding = 0;
    std::string udp_address;
    uint64_t previous_host = 0;
    uint64_t tenant = 0;
    google::protobuf::RepeatedPtrField<proto::AddressClaim> claims;
    // The backup's is newer.
    bool is_host_outdated = false;
    bool is_udp_address_outdated = false;
  };

  struct Assignment {
    uint64_t tenant = 0;
    std::string encoded;
  };

  static FleetState FromCatalog(const api::Catalog& catalog);

  // `delta` is incremental, or the first snapshot of its scope.
  void ApplyDelta(const proto::ScopeDelta& delta);

  Epoch epoch = 0;
  std::string source;  // For messages.
  std::optional<proto::RelaySet> relays;
  uint32_t cluster_version = policy::kPreviousClusterVersion;
  // All by number.
  std::map<uint64_t, proto::Host> hosts;
  std::map<uint64_t, PortBinding> ports;
  std::map<uint64_t, proto::HostPlacement> host_placements;
  std::map<uint64_t, proto::PlacementRecord> port_placements;
  std::map<uint64_t, Assignment> assignments;
  std::set<uint64_t> public_prefixes;
  std::vector<uint64_t> pending_delistings;  // Only a catalog has these.
};

}  // namespace epochwall::backup
