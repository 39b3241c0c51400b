// One request's access to the Database. Each method takes the mutex for a bounded time and returns copies, so the same
// handlers run on the foreground thread and on background threads.
//
// A write locks its own project, and the operator's also each project that it reads. Hosts and the relay set have one
// lock. IDs and project names are unique across projects, so a lookup shares a lock on the name with other lookups and
// a create or delete excludes them. That also keeps a shared address group in existence while a write refers to it.
#pragma once

#include <limits>

#include "control/api/store/caller.h"
#include "control/api/store/database.h"
#include "control/api/store/epoch_placeholder.h"

namespace epochwall::api {

inline constexpr uint64_t kUnlimitedWork = std::numeric_limits<uint64_t>::max();

struct UndoEntry {
  std::string key;
  RowValue value;  // Before the change.
};
using UndoLog = std::vector<UndoEntry>;

// Any access may throw these, LockConflict or HistoryNotLoaded. None is an answer to the request, so handlers let them
// pass.
struct WorkLimitExceeded : std::exception {};
struct WriteCancelled : std::exception {};

class RowStore;

// The secondary indexes as one RowStore sees them.
class IndexReader {
 public:
  explicit IndexReader(const RowStore& store) : store_(store) {}

  // Ordered by value, then number. In an ordered index, an absent `value` matches all.
  std::vector<uint64_t> List(Index index, uint64_t owner, std::optional<uint64_t> value) const;
  // Returns 0 if there is none.
  uint64_t FindFirst(Index index, uint64_t owner, uint64_t value) const;
  // `owner` is a project or, for rules, also a security group.
  int64_t CountResources(uint64_t owner, ResourceKind kind) const { return GetCount({owner, kind}); }
  int64_t CountMembers(uint64_t project) const { return GetCount({project, ResourceIndex::kMemberCounter}); }
  // Its SNAT addresses and routed prefixes.
  int64_t CountPublicAddresses(uint64_t project) const {
    return GetCount({project, ResourceIndex::kPublicAddressCounter});
  }
  // See AddressAllocations. These are only for a write that has read `network` or one of its ports. They show the
  // changes of writes in progress, so a public address needs a lock of its own (resources/quarantine.h).
  uint64_t FindAddressOwner(uint64_t network, const IpAddress& address) const;
  std::optional<IpAddress> FindFreeAddress(uint64_t network, const IpAddress& first, const IpAddress& last) const;

 private:
  // Stops once it has `min_count` numbers.
  std::vector<uint64_t> ReadNumbers(Index index, uint64_t owner, std::optional<uint64_t> value, size_t min_count) const;
  int64_t GetCount(const ResourceIndex::Counter& counter) const;

  const RowStore& store_;
};

class RowStore {
 public:
  struct Options {
    std::optional<TenantId> writer;  // Absent for a read, and for replaying the log, which takes no locks.
    // A background read sees a snapshot. Other requests see a background write only after Publish().
    bool is_background = false;
  };
  struct MemberPage {
    std::string key;  // Empty if the group has no page.
    std::string value;
    std::string next_key;  // Empty for the group's last page.
  };

  // On the foreground thread. The object belongs to that thread except between SetThread() calls.
  RowStore(Database& database, Options options);
  RowStore(const RowStore&) = delete;
  RowStore& operator=(const RowStore&) = delete;
  ~RowStore() { Publish(); }

  void SetThread(bool is_background) { is_on_background_thread_ = is_background; }
  // Closes the snapshot, or reveals the write and releases its locks. Later accesses are those of a foreground read.
  void Publish();
  void Lock(LockId lock, bool is_exclusive = true) const;

  // Returns the previous value.
  RowValue Set(std::string_view key, RowValue value);
  // Throws nothing, and does nothing if the write was cancelled.
  void Undo(UndoLog log);
  // Replaces `placeholder` in the resource rows that `log` names.
  void FillEpoch(const UndoLog& log, const EpochPlaceholder& placeholder, Epoch epoch);
  uint64_t AllocateNumber(uint64_t minimum);

  RowValue Find(std::string_view key) const;
  bool Contains(std::string_view key) const;
  // Visits rows of every type, in key order. Holds the mutex throughout.
  void VisitRowsFrom(std::string_view first_key, RowVisitor visit) const;
  size_t GetRowCount() const;

  std::optional<Resource> FindResource(uint64_t number) const;
  std::optional<Resource> FindResource(ResourceKind kind, std::string_view id) const;
  // `number` comes from an index or a reference, so the resource exists.
  Resource GetResource(uint64_t number) const;
  // The same, usually without parsing.
  std::shared_ptr<const Resource> GetProject(uint64_t number) const;
  // Returns the first resource in Index::kUniqueKey under `key` that `matches`.
  std::optional<Resource> FindByUniqueKey(uint64_t owner, std::string_view key,
                                          absl::FunctionRef<bool(const Resource&)> matches) const;
  IndexReader GetIndex() const { return IndexReader(*this); }
  // As of this object's construction, like a snapshot's rows.
  const PortStatuses& GetPortStatuses() const { return *port_statuses_; }
  bool IsWrite() const { return writer_.has_value(); }
  bool UsesKeystone() const { return database_.uses_keystone(); }

  // Returns the page that `member` belongs in. Only for a write that has read `group`.
  MemberPage FindMemberPage(uint64_t group, const IpPrefix& member) const;
  std::vector<IpPrefix> ListMembers(uint64_t group) const;
  // Appends `"PREFIX","PREFIX"`.
  void AppendMembersJson(uint64_t group, std::string& output) const;

  // Only for the foreground thread, which alone changes these rows.
  const RetainedRows& GetRetainedRows(RowType type, bool are_generated_keys = false) const {
    return database_.tables().GetRetainedRows(type, are_generated_keys);
  }
  const PlacementRows& GetPlacements() const { return database_.tables().GetPlacements(); }
  bool IsHistoryLoaded() const { return !database_.tables().deferred_history(); }
  // See RowVersion. A snapshot's `end` must not exceed the epoch after its head.
  std::optional<RetainedRow> FindHistoryRow(uint64_t project, Epoch first, Epoch end, bool is_newest) const;
  RowValue FindIdempotencyEntry(uint64_t project, uint64_t tag) const;
  // See RowTables. Only for a write that has looked up the ID, and so excludes its deletion.
  std::vector<std::pair<uint64_t, Epoch>> ListReservations(uint64_t fingerprint) const;

  // The bytes parsed and written so far, which rate limits use as a measure of work.
  uint64_t GetAccessedBytes() const { return accessed_bytes_; }
  // Work is the accessed bytes plus an equivalent for index entries and rendered members. Past `limit`, accesses throw
  // WorkLimitExceeded.
  void SetWorkLimit(uint64_t limit) { work_limit_ = limit; }
  void CountWork(uint64_t amount) const;

 private:
  friend class IndexReader;
  class Access;

  void CountAccess(size_t byte_count) const;
  void LockForRead(const Access& access, const Resource& resource) const;
  static void LockForUpdate(const Access& access, const RowUpdate& update);
  // Appends the group's pages, as stored or as JSON.
  void AppendMemberPages(uint64_t group, bool as_json, std::string& output) const;

  Database& database_;
  std::shared_ptr<const PortStatuses> port_statuses_ = database_.port_statuses();
  std::optional<TenantId> writer_;
  // These outlive Publish(), so that the thread that destroys the store frees them.
  std::unique_ptr<Database::Write> write_;
  Database::Snapshot snapshot_;
  bool is_registered_;
  bool is_on_background_thread_ = false;
  uint64_t work_limit_ = kUnlimitedWork;
  mutable uint64_t work_ = 0;
  mutable uint64_t accessed_bytes_ = 0;
};

}  // namespace epochwall::api
