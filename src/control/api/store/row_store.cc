#include "control/api/store/row_store.h"

#include "control/api/store/member_page.h"

namespace epochwall::api {
namespace {

constexpr size_t kPagesPerAccess = 16;
// Relative to one byte of a resource, which is parsed and usually rendered or written.
constexpr size_t kMemberTextBytesPerWork = 4;

LockId GetKeyLock(Index index, uint64_t owner, uint64_t value) { return absl::HashOf(index, owner, value); }

LockId GetIdLock(const Resource& resource) {
  return GetKeyLock(Index::kId, resource.kind_case(), HashText(resource.id()));
}

bool IsAddressPool(const Resource& resource) {
  return resource.network().is_external() || resource.subnet().is_external() || resource.has_subnet_pool();
}

}  // namespace

// Holds the mutex.
class RowStore::Access {
 public:
  explicit Access(const RowStore& store)
      : store_(store), guard_(store.database_.mutex(), store.is_on_background_thread_) {
    if (store.write_ != nullptr && store.write_->is_cancelled) throw WriteCancelled();
  }

  RowTables& tables() const { return store_.database_.tables(); }
  Database::Write* write() const { return store_.is_registered_ ? store_.write_.get() : nullptr; }
  RowVersion GetVersion() const {
    const bool has_snapshot = store_.is_registered_ && store_.write_ == nullptr;
    return has_snapshot ? store_.database_.GetVersion(store_.snapshot_) : store_.database_.GetVersion(write());
  }
  bool NeedsLocks() const { return store_.writer_ && store_.database_.HasWrites(); }
  void Lock(LockId lock, bool is_exclusive) const {
    if (NeedsLocks()) store_.database_.Lock(write(), lock, is_exclusive);
  }

 private:
  const RowStore& store_;
  PriorityMutex::Guard guard_;
};

RowStore::RowStore(Database& database, Options options)
    : database_(database), writer_(options.writer), is_registered_(options.is_background) {
  if (!is_registered_) return;
  const Access access(*this);
  if (writer_) {
    write_ = std::make_unique<Database::Write>();
    database_.BeginWrite(*write_);
  } else {
    database_.OpenSnapshot(snapshot_);
  }
}

void RowStore::Publish() {
  writer_.reset();
  if (!std::exchange(is_registered_, false)) return;
  const PriorityMutex::Guard guard(database_.mutex(), is_on_background_thread_);
  write_ != nullptr ? database_.EndWrite(*write_) : database_.CloseSnapshot(snapshot_);
}

void RowStore::Lock(LockId lock, bool is_exclusive) const { Access(*this).Lock(lock, is_exclusive); }

// A tenant's write holds its own project from the start, and treats other projects' resources as missing.
void RowStore::LockForRead(const Access& access, const Resource& resource) const {
  if (resource.has_host()) {
    access.Lock(kClusterLock, false);
  } else if (writer_ == kOperatorTenant && !IsAddressPool(resource)) {
    access.Lock(resource.project().number(), true);
  }
  if (IsAddressPool(resource)) access.Lock(kAddressPoolLock, false);
  if (resource.address_group().shared()) access.Lock(GetIdLock(resource), false);
}

void RowStore::LockForUpdate(const Access& access, const RowUpdate& update) {
  if (!access.NeedsLocks()) return;
  if (GetRowType(update.key) == RowType::kRelays) access.Lock(kClusterLock, true);
  if (!update.before && !update.after) return;
  const Resource& resource = update.before ? *update.before : *update.after;
  access.Lock(resource.has_host() ? kClusterLock : resource.project().number(), true);
  if (IsAddressPool(resource) || (update.after && IsAddressPool(*update.after))) access.Lock(kAddressPoolLock, true);
  // A step of a deletion excludes new references, as the whole deletion does, and so does the end of sharing.
  if (update.before && update.after && update.after->deletion_revision() == 0 &&
      (update.after->qos_policy().shared() || !update.before->qos_policy().shared())) {
    return;
  }
  access.Lock(GetIdLock(resource), true);
  if (resource.has_project_settings()) {
    access.Lock(GetKeyLock(Index::kName, HashText(resource.name(), Resource::kProjectSettings), 0), true);
  }
}

void RowStore::CountWork(uint64_t amount) const {
  work_ += amount;
  if (work_ > work_limit_) throw WorkLimitExceeded();
}

void RowStore::CountAccess(size_t byte_count) const {
  accessed_bytes_ += byte_count;
  CountWork(byte_count);
}

RowValue RowStore::Set(std::string_view key, RowValue value) {
  CountAccess(key.size() + (value ? value->size() : 0));
  RowUpdate update(key, std::move(value));
  const Access access(*this);
  access.tables().ReadOldResource(update);
  // A deleted resource goes into the history whole.
  if (update.before && !update.after) CountWork(access.tables().Find(key)->size());
  LockForUpdate(access, update);
  return database_.Apply(access.write(), update);
}

void RowStore::Undo(UndoLog log) {
  try {
    for (auto entry = log.rbegin(); entry != log.rend(); ++entry) {
      RowUpdate update(entry->key, std::move(entry->value));
      const Access access(*this);
      access.tables().ReadOldResource(update);
      database_.Apply(access.write(), update);
    }
  } catch (const WriteCancelled&) {  // NOLINT(bugprone-empty-catch): the cancellation has restored the rows.
  }
}

void RowStore::FillEpoch(const UndoLog& log, const EpochPlaceholder& placeholder, Epoch epoch) {
  const Access access(*this);
  for (const UndoEntry& entry : log) {
    if (GetRowType(entry.key) != RowType::kResource) continue;
    access.tables().PatchResource(ReadNumber(entry.key, 1), [&](std::string& value) {
      value = placeholder.MakeMessageTemplate(std::move(value)).FillMessage(epoch);
    });
  }
}

uint64_t RowStore::AllocateNumber(uint64_t minimum) {
  const Access access(*this);
  return database_.AllocateNumber(minimum);
}

RowValue RowStore::Find(std::string_view key) const {
  const Access access(*this);
  if (GetRowType(key) == RowType::kRelays) access.Lock(kClusterLock, false);
  const std::string* value = access.GetVersion().Find(key);
  return value == nullptr ? std::nullopt : RowValue(*value);
}

bool RowStore::Contains(std::string_view key) const { return Access(*this).GetVersion().Find(key) != nullptr; }

void RowStore::VisitRowsFrom(std::string_view first_key, RowVisitor visit) const {
  Access(*this).GetVersion().VisitRowsFrom(first_key, visit);
}

size_t RowStore::GetRowCount() const { return Access(*this).tables().GetRowCount(); }

std::optional<Resource> RowStore::FindResource(uint64_t number) const {
  const std::string key = MakeKey(RowType::kResource, number);
  if (is_on_background_thread_ && !writer_) {  // Parses without the mutex.
    const RowValue value = Find(key);
    if (!value) return std::nullopt;
    CountAccess(value->size());
    return ParseRow<Resource>(*value);
  }
  const Access access(*this);
  const std::string* value = access.GetVersion().Find(key);
  if (value == nullptr) return std::nullopt;
  CountAccess(value->size());
  auto resource = ParseRow<Resource>(*value);
  if (access.NeedsLocks()) LockForRead(access, resource);
  return resource;
}

Resource RowStore::GetResource(uint64_t number) const {
  std::optional<Resource> resource = FindResource(number);
  // A background write has listed resources that it had not locked, and one was deleted since.
  if (!resource && write_ != nullptr) throw LockConflict(kClusterLock);
  return std::move(resource).value();
}

std::shared_ptr<const Resource> RowStore::GetProject(uint64_t number) const {
  const Access access(*this);
  access.Lock(number, true);
  const std::string key = MakeKey(RowType::kResource, number);
  const RowVersion version = access.GetVersion();
  if (version.IsCurrent(key)) return access.tables().GetProject(number);
  return std::make_shared<Resource>(ParseRow<Resource>(*version.Find(key)));
}

std::optional<Resource> RowStore::FindResource(ResourceKind kind, std::string_view id) const {
  for (const uint64_t number : GetIndex().List(Index::kId, kind, HashText(id))) {
    if (Resource resource = GetResource(number); resource.id() == id) return resource;
  }
  return std::nullopt;
}

std::optional<Resource> RowStore::FindByUniqueKey(uint64_t owner, std::string_view key,
                                                  absl::FunctionRef<bool(const Resource&)> matches) const {
  if (owner == 0) Access(*this).Lock(kClusterLock, false);
  for (const uint64_t number : GetIndex().List(Index::kUniqueKey, owner, HashText(key))) {
    if (Resource resource = GetResource(number); matches(resource)) return resource;
  }
  return std::nullopt;
}

// The first page also takes whatever sorts before it.
RowStore::MemberPage RowStore::FindMemberPage(uint64_t group, const IpPrefix& member) const {
  const Access access(*this);
  const Rows& rows = access.tables().GetMemberPages(group);
  if (rows.empty()) return {};
  auto row = rows.upper_bound(MakePageKey(group, member));
  if (row != rows.begin()) --row;
  CountAccess(row->second.size());
  return {row->first, row->second, std::next(row) == rows.end() ? "" : std::next(row)->first};
}

void RowStore::AppendMemberPages(uint64_t group, bool as_json, std::string& output) const {
  const std::string group_key = MakeKey(RowType::kMemberPage, group);
  std::string chunk;  // `output` grows outside the mutex.
  for (std::string next_key = group_key; !next_key.empty(); chunk.clear()) {
    {
      const Access access(*this);
      const RowVersion version = access.GetVersion();
      size_t page_count = 0;
      version.VisitRowsFrom(
          std::exchange(next_key, {}),
          [&](std::string_view key, std::string_view page) {
            if (page_count++ == kPagesPerAccess) {
              next_key = key;
            } else if (!as_json) {
              chunk += page;
            } else if (version.IsCurrent(key)) {
              chunk += access.tables().GetPageText(key, page);
            } else {
              chunk += FormatPage(page);
            }
            return next_key.empty();
          },
          group_key);
    }
    CountWork(as_json ? chunk.size() / kMemberTextBytesPerWork : chunk.size());
    output += chunk;
  }
}

std::vector<IpPrefix> RowStore::ListMembers(uint64_t group) const {
  std::string pages;
  AppendMemberPages(group, false, pages);
  return DecodePage(pages);
}

void RowStore::AppendMembersJson(uint64_t group, std::string& output) const {
  const size_t initial_size = output.size();
  AppendMemberPages(group, true, output);
  if (output.size() > initial_size) output.pop_back();
}

std::optional<RetainedRow> RowStore::FindHistoryRow(uint64_t project, Epoch first, Epoch end, bool is_newest) const {
  const Access access(*this);
  const auto [key, value] = access.GetVersion().FindHistoryRow(project, first, end, is_newest);
  // A missing row matters only if it could be a better match.
  const auto& deferred = access.tables().deferred_history();
  if (deferred && deferred->MayHaveEpoch(is_newest && value != nullptr ? key.epoch : first)) throw HistoryNotLoaded();
  if (value == nullptr) return std::nullopt;
  CountAccess(value->size());
  return RetainedRow{key, *value};
}

std::vector<std::pair<uint64_t, Epoch>> RowStore::ListReservations(uint64_t fingerprint) const {
  return Access(*this).tables().ListReservations(fingerprint);
}

RowValue RowStore::FindIdempotencyEntry(uint64_t project, uint64_t tag) const {
  const Access access(*this);
  access.Lock(absl::HashOf(project, tag), true);
  const RetainedRow* row = access.tables().GetRetainedRows(RowType::kIdempotency).FindByTag(project, tag);
  if (row == nullptr) {
    row = access.tables().GetRetainedRows(RowType::kIdempotency, /*are_generated_keys=*/true).FindByTag(project, tag);
  }
  const auto& deferred = access.tables().deferred_history();
  if (row == nullptr && deferred && deferred->MayHaveTag(project, tag)) throw HistoryNotLoaded();
  if (row == nullptr) return std::nullopt;
  CountAccess(row->value.size());
  return row->value;
}

std::vector<uint64_t> IndexReader::List(Index index, uint64_t owner, std::optional<uint64_t> value) const {
  return ReadNumbers(index, owner, value, SIZE_MAX);
}

uint64_t IndexReader::FindFirst(Index index, uint64_t owner, uint64_t value) const {
  const std::vector<uint64_t> numbers = ReadNumbers(index, owner, value, 1);
  return numbers.empty() ? 0 : numbers.front();
}

std::vector<uint64_t> IndexReader::ReadNumbers(Index index, uint64_t owner, std::optional<uint64_t> value,
                                               size_t min_count) const {
  const bool is_unique_name = index == Index::kId || (index == Index::kName && !value);
  const IndexEntry last{owner, value.value_or(UINT64_MAX), UINT64_MAX};
  std::vector<uint64_t> numbers;
  for (std::optional next = IndexEntry{owner, value.value_or(0), 0}; next && numbers.size() < min_count;) {
    const size_t initial_size = numbers.size();
    // Grows outside the mutex.
    if (initial_size > numbers.capacity() / 2) numbers.reserve(4 * initial_size);
    const RowStore::Access access(store_);
    if (is_unique_name && access.NeedsLocks()) access.Lock(GetKeyLock(index, owner, value.value_or(0)), false);
    next = access.GetVersion().ReadIndex(index, *next, last, numbers);
    store_.CountWork(numbers.size() - initial_size);
  }
  return numbers;
}

int64_t IndexReader::GetCount(const ResourceIndex::Counter& counter) const {
  return RowStore::Access(store_).GetVersion().GetCount(counter);
}

uint64_t IndexReader::FindAddressOwner(uint64_t network, const IpAddress& address) const {
  return RowStore::Access(store_).tables().GetIndex().GetAllocations().FindOwner(network, address);
}

std::optional<IpAddress> IndexReader::FindFreeAddress(uint64_t network, const IpAddress& first,
                                                      const IpAddress& last) const {
  return RowStore::Access(store_).tables().GetIndex().GetAllocations().FindFreeAddress(network, first, last);
}

}  // namespace epochwall::api
