// The whole policy at the head of the log, with its recent past. Relays and controllers each hold one in memory.
//
// The past is indexed twice. By epoch, it has the sealed records, to fill another replica's gap. By scope, it has each
// delta, serialized once as a ControlMessage. Protocol Buffers merges concatenated messages, so an update for any
// switch is a concatenation of these shared pieces, and no queue is kept per switch: what a switch lacks follows from
// its epoch. A snapshot is exported in slices, and its scope's deltas are appended to it from the first slice on, so
// edits neither wait for an export nor force it to be repeated.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "absl/strings/cord.h"
#include "policy/store.h"
#include "proto/control.pb.h"
#include "replication/record.h"

namespace epochwall::replication {

// Whichever is reached first. The default holds 3.6 minutes at 300 edits/s and 6 s at 10,000.
struct LogLimits {
  size_t record_count = 65536;
  size_t byte_count = size_t{128} << 20;
};

class Replica {
 public:
  using HostList = std::shared_ptr<const std::vector<HostNumber>>;
  enum class Comparison { kMatches, kDiverged, kAhead, kOlderThanLog };

  // `configured_relays` is the relay set while the policy has none.
  explicit Replica(std::vector<proto::Relay> configured_relays, LogLimits limits = {});

  // These two throw policy::InvalidDelta, and then change nothing. `record` must follow the head.
  void Load(Position position, const policy::Deltas& snapshots);
  policy::CommitResult Append(const SealedRecord& record);

  const Position& head() const { return log_.empty() ? base_ : log_.back().position; }
  const policy::Store& store() const { return store_; }
  // Sorted by name.
  const std::vector<proto::Relay>& relays() const { return relays_; }
  // No change of the relay set is later than this.
  Epoch relay_set_epoch() const { return relay_set_epoch_; }
  size_t GetMajorityCount() const { return relays_.size() / 2 + 1; }
  size_t log_byte_count() const { return log_byte_count_; }

  Comparison Compare(const Position& position) const;
  // Adds the records after `epoch`, which must match, up to about `byte_limit`.
  void ReadRecords(Epoch epoch, size_t byte_limit, proto::LogAnswer& answer) const;
  // Sorted. The hosts that had to apply something at `epoch`, or all hosts if it is older than the log.
  std::vector<HostNumber> ListAffectedHosts(Epoch epoch) const;
  std::vector<HostNumber> ListAllHosts() const;
  // Sorted. The hosts that hold `scope` now.
  const HostList& GetHostsOfScope(ScopeId scope);

  // Appends the deltas of `scope` after `epoch`. Returns false, and appends nothing, if they are older than the log.
  bool AppendDeltas(ScopeId scope, Epoch epoch, absl::Cord& message) const;
  // Returns null unless CacheSnapshots has covered `scope`. An Append may evict it.
  const absl::Cord* FindSnapshot(ScopeId scope) const;
  // Does a bounded slice of work, and returns true once all of `scopes` are cached.
  bool CacheSnapshots(std::span<const ScopeId> scopes);

 private:
  struct Entry {
    Position position;
    std::string bytes;
    std::vector<ScopeId> scopes;  // One for each delta.
    std::vector<HostList> affected_hosts;
  };
  struct Snapshot {
    bool IsComplete() const { return cursor.section == policy::ExportCursor::Section::kEnd; }

    absl::Cord message;
    policy::ExportCursor cursor;
    size_t byte_limit = 0;  // Deltas that take `message` past this evict it.
  };
  struct ScopeHistory {
    Epoch complete_after = 0;  // `deltas` has every delta after this epoch.
    std::deque<std::pair<Epoch, std::string>> deltas;
    std::optional<Snapshot> snapshot;
    HostList hosts;  // Null until needed.
  };

  ScopeHistory& GetHistory(ScopeId scope);
  void AddDelta(Epoch epoch, const proto::ScopeDelta& delta);
  void InvalidateHostLists(const policy::CommitResult& result);
  void UpdateRelays();
  void TrimLog();

  std::vector<proto::Relay> configured_relays_;
  LogLimits limits_;
  policy::Store store_{policy::Store::Role::kDistribute};
  std::vector<proto::Relay> relays_;
  Epoch relay_set_epoch_ = 0;
  Epoch loaded_epoch_ = 0;
  Position base_;  // What the first entry follows.
  std::deque<Entry> log_;
  size_t log_byte_count_ = 0;
  absl::node_hash_map<ScopeId, ScopeHistory> histories_;  // A missing scope has not changed since loaded_epoch_.
  // Most of a switch's scopes are unchanged at each update. This table says so from the processor's cache.
  absl::flat_hash_map<ScopeId, Epoch> last_changes_;
};

}  // namespace epochwall::replication
