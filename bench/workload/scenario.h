// A scenario is everything that a workload file and its seed determine: tenants, VMs, policy, traffic and edits.
//
// Connections are never listed. A bundle stands for all connections from one VM to one service of another, which
// differ only in the client's port. Rules do not match on that port, so a bundle has one verdict at any epoch, and
// the cost of planning and judging a run follows the number of bundles, not of connections.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/workload/run_time.h"
#include "common/ip_address.h"
#include "proto/bench.pb.h"
#include "proto/workload.pb.h"

namespace epochwall::workload {

// Names an API resource within a run. 0 means "none".
using ObjectId = uint32_t;

inline constexpr uint32_t kNoIndex = UINT32_MAX;

struct Rule {
  enum class Remote : uint8_t { kAny, kPrefix, kSecurityGroup, kAddressGroup };

  ObjectId id = 0;
  ObjectId security_group = 0;
  bool is_egress = false;
  bool is_deny = false;
  uint16_t priority = 1000;
  uint8_t protocol = 0;   // 0: any.
  uint16_t min_port = 0;  // 0: any.
  uint16_t max_port = 0;
  Remote remote = Remote::kAny;
  ObjectId remote_group = 0;
  IpPrefix remote_prefix;
};

struct AddressGroup {
  ObjectId id = 0;
  std::vector<uint32_t> tenants;  // Those that reference it. With more than one, it is the operator's shared group.
  std::vector<IpPrefix> prefixes;
};

struct Vm {
  ObjectId port_id = 0;
  uint32_t tenant = 0;
  uint32_t host = 0;
  IpAddress address;
  bool exists_initially = true;
  uint32_t previous_vm = kNoIndex;                   // The same port, on the host that it migrates from.
  const proto::WorkloadEvent* evacuation = nullptr;  // The EVACUATE_VMS event that moves it here.
};

struct Tenant {
  // The tenant's VMs on one host.
  struct Site {
    uint32_t host = 0;
    std::vector<uint32_t> vms;
  };

  std::string name;
  const proto::FeaturedTenant* featured = nullptr;
  IpPrefix subnet;
  ObjectId network_id = 0;
  ObjectId base_group = 0;              // The security group of all its ports.
  ObjectId spare_group = 0;             // Attached and detached by edits.
  uint32_t client_group = 0;            // Index of the address group that covers its subnet.
  uint32_t revocable_group = kNoIndex;  // Index in the workload and in Scenario::address_groups.
  std::vector<Rule> rules;
  std::vector<Site> sites;
  std::vector<uint32_t> vms;  // Those in `sites`.
  uint32_t address_count = 0;
  uint32_t probe_set_count = 0;

  bool IsHostile() const { return featured && featured->hostile(); }
};

struct Bundle {
  uint32_t client_vm = 0;
  uint32_t server_vm = 0;
  proto::TrafficPattern pattern;

  // The long-lived connections that it opens before the run.
  uint32_t CountInitialConnections() const {
    const bool is_opened = pattern.kind() == proto::TrafficPattern::LONG_LIVED && !pattern.has_continued_bundle();
    return is_opened ? pattern.connection_count() : 0;
  }
};

struct Change {
  enum class Kind : uint8_t {
    kCreateRule,
    kDeleteRule,
    kAddAddress,
    kRemoveAddress,
    kAttachSpareGroup,
    kDetachSpareGroup,
    kCreatePort,
    kDeletePort,
    kMigratePort,
  };

  Kind kind{};
  uint32_t index = 0;  // Of the address group or the VM.
  IpPrefix prefix;
  Rule rule;
};

// One API write. Several changes form a transaction.
struct Edit {
  enum class Origin : uint8_t { kBackground, kBurst, kMeasured, kEvent };

  RunTime time = 0;
  uint32_t tenant = kNoIndex;  // kNoIndex: the operator.
  std::vector<Change> changes;
  Origin origin = Origin::kBackground;
  uint32_t predecessor = kNoIndex;  // An edit that must be acknowledged first.
  uint32_t probe_set = kNoIndex;
  bool is_deny = false;        // Only with a probe set: whether the edit denies it or allows it.
  RunTime unbatched_time = 0;  // Before batch_interval_ms moved it to the start of its batch.
};

// Connections on every host that a series of edits reaches, whose verdict each of these edits inverts.
struct ProbeSet {
  std::vector<uint32_t> hosts;
  std::vector<RunTime> edit_times;
};

struct Scenario {
  ObjectId AllocateId() { return ++last_id; }

  const proto::Workload* workload = nullptr;
  std::vector<Tenant> tenants;
  std::vector<Vm> vms;
  std::vector<AddressGroup> address_groups;
  std::vector<Bundle> bundles;
  std::vector<ProbeSet> probe_sets;
  std::vector<Edit> edits;  // Not in time order.
  ObjectId last_id = 0;
};

// `workload` must be valid and outlive the result. Throws std::invalid_argument if its parts do not fit together.
Scenario BuildScenario(const proto::Workload& workload);
// Returns indexes of `edits`. Within a batch they keep the order of their arrival, so measured edits do not come first.
std::vector<uint32_t> SortEditsBySubmission(const std::vector<Edit>& edits);

}  // namespace epochwall::workload
