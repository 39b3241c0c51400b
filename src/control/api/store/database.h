// The rows that concurrent requests share (journal/large-requests.md).
//
// The foreground thread, the sequencer's, executes small requests whole and commits every write. Large requests run on
// background threads, which hold the mutex only for one access at a time.
//
// Every write changes the tables in place. A background write records before-images, through which all other requests
// go on seeing the committed rows. A snapshot keeps those of the writes in progress when it was opened, and collects
// the before-images of every later change. So no read waits, and no write waits for a read.
//
// Writes are serializable by two-phase locking; RowStore decides what each access locks. A foreground write holds the
// mutex throughout, so it only checks the locks. No thread waits for a lock: a conflict aborts the write, and the
// sequencer queues it again.
#pragma once

#include <exception>
#include <memory>
#include <set>
#include <vector>

#include "control/api/store/port_statuses.h"
#include "control/api/store/priority_mutex.h"
#include "control/api/store/row_version.h"

namespace epochwall::api {

// A project's number, one of the constants below, or the hash of a unique name or a public address.
using LockId = uint64_t;
// Covers the hosts and the relay set.
inline constexpr LockId kClusterLock = 0;
// Covers the external networks, their subnets and the subnet pools. Writes that allocate from them share it.
inline constexpr LockId kAddressPoolLock = UINT64_MAX;

struct LockConflict : std::exception {
  explicit LockConflict(LockId id) : lock(id) {}
  LockId lock;
};

// Every method needs mutex().
class Database {
 public:
  enum class LockMode : uint8_t {
    kShared,
    // Another write has relied on the locked state too, so what the holder has checked about its users may be outdated.
    kSharedWithoutUpgrade,
    kExclusive,
  };
  struct Write {
    std::shared_ptr<BeforeImages> images = std::make_shared<BeforeImages>();
    absl::flat_hash_map<LockId, LockMode> locks;
    bool is_cancelled = false;
    std::set<std::string> hosts_with_changed_ports;
  };
  // The first set is the snapshot's own.
  using Snapshot = std::vector<std::shared_ptr<BeforeImages>>;

  explicit Database(bool uses_keystone = false) : uses_keystone_(uses_keystone) {}

  void OpenSnapshot(Snapshot& snapshot);
  void CloseSnapshot(const Snapshot& snapshot) { std::erase(snapshots_, &snapshot); }
  void BeginWrite(Write& write) { writes_.push_back(&write); }
  // Reveals the write's changes and releases its locks.
  void EndWrite(const Write& write);
  // Undoes and ends every background write.
  void CancelWrites();

  // In these, `write` is null for the foreground.
  RowVersion GetVersion(const Write* write) const;
  RowVersion GetVersion(const Snapshot& snapshot) const;
  // Throws LockConflict.
  void Lock(Write* write, LockId lock, bool is_exclusive);
  // Returns the previous value.
  RowValue Apply(Write* write, RowUpdate& update);
  // Returns a resource number of at least `minimum` that no write in progress has.
  uint64_t AllocateNumber(uint64_t minimum);
  // Keeps later writes from getting the numbers of one that is undone.
  void ReserveNumbersBelow(uint64_t number) { first_unreserved_number_ = std::max(first_unreserved_number_, number); }

  bool HasWrites() const { return !writes_.empty(); }
  PriorityMutex& mutex() { return mutex_; }
  RowTables& tables() { return tables_; }
  // With Keystone: the host_id of each port of an instance that has changed since the last call.
  std::set<std::string> TakeHostsWithChangedPorts() { return std::exchange(hosts_with_changed_ports_, {}); }

  // These need no mutex. Only the foreground thread may use the statuses.
  bool uses_keystone() const { return uses_keystone_; }
  std::shared_ptr<const PortStatuses>& port_statuses() { return port_statuses_; }

 private:
  const bool uses_keystone_;
  std::shared_ptr<const PortStatuses> port_statuses_ = std::make_shared<PortStatuses>();
  std::set<std::string> hosts_with_changed_ports_;
  PriorityMutex mutex_;
  RowTables tables_;
  std::vector<Write*> writes_;
  std::vector<Snapshot*> snapshots_;
  uint64_t last_sequence_ = 0;
  uint64_t first_unreserved_number_ = 0;
};

}  // namespace epochwall::api
