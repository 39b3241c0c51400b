// The packets and bytes of each port and tenant on this host. A restart keeps them, and a wipe resets them.
//
// A port's record stays after the port has left, because its total is the sum over all hosts. To bound their number,
// such records are eventually merged into their tenant's own, those of deleted ports first. So a tenant's sum never
// falls.
//
// Only the control thread calls the store. A shard adds to its ports' counts, which are read without its lock.
#pragma once

#include <optional>

#include "absl/container/btree_map.h"
#include "switch/pipeline/record_pool.h"
#include "switch/pipeline/reports.h"

namespace epochwall::datapath {

struct UsageRecord {
  TrafficUsage usage;
  TenantId tenant{};
  PortId port{};             // 0 in the tenant's own record.
  uint64_t fingerprint = 0;  // Of the port or the project. A restore may give a number to another one.
  uint64_t generation = 0;   // Only in the tenant's own record: that of its last PutTenant.
  std::array<uint64_t, 4> padding{};
};
// No two shards write to a cache line.
static_assert(sizeof(UsageRecord) == 128);

class UsageStore {
 public:
  static constexpr size_t kMaxDepartedPortCount = 16'384;

  explicit UsageStore(conntrack::PageStore& pages);

  // Precedes AttachPort.
  void PutTenant(TenantId tenant, uint64_t fingerprint, uint64_t generation);
  // Frees the tenant's records, except that those of attached ports are only reset.
  void EraseTenant(TenantId tenant);
  // May be repeated, for a new `fingerprint`. The result is valid until DetachPort.
  TrafficUsage& AttachPort(TenantId tenant, PortId port, uint64_t fingerprint);
  void DetachPort(TenantId tenant, PortId port, bool is_deleted);

  // Visits the tenants' own records.
  void VisitTenants(absl::FunctionRef<void(const UsageRecord&)> visit) const;
  // These three omit what has had no packet. The first two are sorted by number.
  std::vector<UsageView> ListTenants(TenantId first, TenantId last) const;
  std::vector<UsageView> ListPorts(TenantId tenant, PortId first, PortId last) const;
  std::vector<UsageView> ListAttachedPorts() const;

 private:
  using Key = std::pair<TenantId, PortId>;
  // The lowest is merged first.
  struct Departure {
    auto operator<=>(const Departure&) const = default;

    bool may_exist = false;
    uint64_t sequence = 0;
  };
  struct Item {
    UsageRecord* record = nullptr;
    std::optional<Departure> departure;
  };

  void MarkDeparted(Item& item, bool may_exist);
  void MergeIntoTenant(UsageRecord& record);
  void EraseItem(Key key);

  RecordPool<UsageRecord> pool_;
  absl::btree_map<Key, Item> items_;
  absl::btree_map<Departure, Key> departures_;
  uint64_t departure_count_ = 0;
};

}  // namespace epochwall::datapath
