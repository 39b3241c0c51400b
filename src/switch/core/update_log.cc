#include "switch/core/update_log.h"

#include <zlib.h>

#include <cstring>

#include "common/crypto.h"
#include "protocol/policy/partial_parse.h"
#include "protocol/replication/deferred_deltas.h"
#include "protocol/replication/messages.h"
#include "switch/conntrack/entry.h"

namespace epochwall::vswitch {
namespace {

using conntrack::PageNumber;
using conntrack::PageStore;

constexpr size_t kDigestSize = 32;
// The log takes only this part of the spare room, because other workers may grow the table before it has shrunk.
constexpr size_t kSpareRoomDivisor = 8;
constexpr Duration kRoomCheckInterval = 1ms;  // HasSpareRoom is a system call.

// A record is the size of a serialized PolicyUpdate, that update, the digests from before and after it, and a CRC-32.
constexpr size_t kHeaderSize = sizeof(uint32_t);
constexpr size_t kTrailerSize = 2 * kDigestSize + sizeof(uint32_t);

struct Record {
  std::string_view old_digest;
  std::string_view new_digest;
  std::string_view update;
};

uint32_t ComputeChecksum(std::string_view payload, uint32_t previous = 0) {
  return crc32_z(previous, reinterpret_cast<const Bytef*>(payload.data()), payload.size());
}

std::string ComputeDigest(const replication::Position& position, const policy::Store& store) {
  std::vector<ScopeId> scopes = store.ListScopes();
  std::ranges::copy(store.ListPartialGroups(), std::back_inserter(scopes));
  // A relay that lacks the position can advance these without changing it.
  for (const auto& [tenant, epoch] : store.ListLaggingTenants()) scopes.insert(scopes.end(), {tenant, ScopeId{epoch}});
  std::string bytes = replication::EncodePosition(position).SerializeAsString();
  bytes.append(reinterpret_cast<const char*>(scopes.data()), scopes.size() * sizeof(ScopeId));
  return ComputeSha256(bytes);
}

// Stops at an incomplete or damaged record.
void ParseRecords(std::string_view bytes, std::vector<Record>& records) {
  while (bytes.size() >= kHeaderSize + kTrailerSize) {
    uint32_t update_size = 0, checksum = 0;
    std::memcpy(&update_size, bytes.data(), kHeaderSize);
    if (update_size > bytes.size() - kHeaderSize - kTrailerSize) return;
    const std::string_view payload = bytes.substr(0, kHeaderSize + update_size + 2 * kDigestSize);
    std::memcpy(&checksum, &bytes[payload.size()], sizeof checksum);
    if (ComputeChecksum(payload) != checksum) return;
    const std::string_view digests = payload.substr(kHeaderSize + update_size);
    records.push_back(
        {digests.substr(0, kDigestSize), digests.substr(kDigestSize), payload.substr(kHeaderSize, update_size)});
    bytes.remove_prefix(payload.size() + sizeof checksum);
  }
}

// In the order in which they apply.
std::vector<const proto::ScopeDelta*> ListDeltas(const replication::QueuedUpdate& queued) {
  std::vector<const proto::ScopeDelta*> deltas;
  for (const std::shared_ptr<replication::Preload>& preload : queued.preloads) {
    for (const proto::ScopeDelta& delta : preload->deltas) deltas.push_back(&delta);
  }
  for (const proto::ScopeDelta& delta : queued.update.deltas()) deltas.push_back(&delta);
  return deltas;
}

}  // namespace

struct UpdateLog::Page {
  std::string_view GetBytes() const { return {bytes.data(), std::min<size_t>(byte_count, bytes.size())}; }

  uint64_t sequence_number;
  uint32_t byte_count;
  uint32_t is_continuation;  // Of the previous page's last record.
  std::array<char, PageStore::kPageSize - 16> bytes;
};

UpdateLog::UpdateLog(PageStore& pages, const conntrack::Storage& storage, const CachedPolicy& policy)
    : pages_(pages), storage_(storage), policy_(policy), digest_(ComputeDigest(policy.loaded_position, policy.store)) {
  static_assert(sizeof(Page) == PageStore::kPageSize);
  for (PageNumber number = 0; number < pages.page_count(); ++number) {
    if (pages.GetTag(number) == PageStore::kUpdateLogTag) page_numbers_.push_back(number);
  }
  std::ranges::sort(page_numbers_, {}, [&](PageNumber number) { return GetPage(number).sequence_number; });
  if (!page_numbers_.empty()) finished_sequence_number_ = GetPage(page_numbers_.back()).sequence_number;
}

UpdateLog::Page& UpdateLog::GetPage(PageNumber number) const {
  return *reinterpret_cast<Page*>(pages_.GetPage(number));
}

std::vector<std::string> UpdateLog::ReadPageRuns() const {
  std::vector<std::string> runs;
  for (const PageNumber number : page_numbers_) {
    const Page& page = GetPage(number);
    if (page.is_continuation == 0) runs.emplace_back();
    if (!runs.empty()) runs.back().append(page.GetBytes());
  }
  return runs;
}

void UpdateLog::ReplayUpdates(absl::FunctionRef<bool(proto::PolicyUpdate)> apply) {
  if (page_numbers_.empty()) return;
  // Usually the cache has the last record, and a start should not wait while a large log is read.
  const std::string_view last_bytes = GetPage(page_numbers_.back()).GetBytes();
  if (last_bytes.substr(0, last_bytes.size() - sizeof(uint32_t)).ends_with(digest_)) return;
  const std::vector<std::string> runs = ReadPageRuns();
  std::vector<Record> records;
  for (const std::string& run : runs) ParseRecords(run, records);
  // A policy recurs if scopes are removed and loaded again at one epoch. The removal must not be repeated.
  const auto last_cached = std::ranges::find(records.rbegin(), records.rend(), digest_, &Record::new_digest);
  for (const Record& record : std::ranges::subrange(last_cached.base(), records.end())) {
    if (record.old_digest != digest_) continue;
    proto::PolicyUpdate update;
    if (!replication::MergeWithDeferredDeltas(record.update, update) || !apply(std::move(update))) return;
    digest_ = record.new_digest;
  }
}

UpdateLog::EncodedUpdate::EncodedUpdate(const replication::QueuedUpdate& queued) : bytes(kHeaderSize, '\0') {
  AppendCachedFields(queued.update, bytes);
  for (const proto::ScopeDelta* delta : ListDeltas(queued))
    policy::AppendDeltaField(proto::PolicyUpdate::kDeltasFieldNumber, *delta, bytes);
  const auto update_size = static_cast<uint32_t>(bytes.size() - kHeaderSize);
  std::memcpy(bytes.data(), &update_size, kHeaderSize);
  checksum = ComputeChecksum(bytes);
}

bool UpdateLog::FitsOneSlice(const replication::QueuedUpdate& queued) {
  size_t byte_count = queued.update.pending_deltas().ByteSizeLong();
  for (const proto::ScopeDelta* delta : ListDeltas(queued)) byte_count += policy::GetEncodedSize(*delta);
  return byte_count <= kSliceBytes;
}

bool UpdateLog::WriteSlice(EncodedUpdate& update) {
  const std::string_view slice = std::string_view(update.bytes).substr(update.written_byte_count, kSliceBytes);
  const bool is_started = update.written_byte_count > 0 || StartRecord(update.bytes.size() + kTrailerSize);
  update.is_omitted = !is_started || !WriteBytes(slice);
  update.written_byte_count += slice.size();
  return update.is_omitted || update.written_byte_count == update.bytes.size();
}

void UpdateLog::FinishRecord(const EncodedUpdate& update) {
  std::string trailer = std::exchange(digest_, ComputeDigest(policy_.position, policy_.store));
  trailer += digest_;
  const uint32_t checksum = ComputeChecksum(trailer, update.checksum);
  trailer.append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
  if (!update.is_omitted) WriteBytes(trailer);
  reusable_page_count_ = 0;
  if (page_numbers_.empty()) return;
  const Page& last_page = GetPage(page_numbers_.back());
  finished_sequence_number_ = last_page.sequence_number;
  // The oldest pages are freed one by one, so a record that started in a continuation could be lost early.
  if (last_page.is_continuation != 0) free_byte_count_ = 0;
}

void UpdateLog::Append(const replication::QueuedUpdate& queued) {
  EncodedUpdate update(queued);
  while (!WriteSlice(update)) continue;
  FinishRecord(update);
}

void UpdateLog::FreeCachedPages(Instant now, bool is_cache_current) {
  if (is_cache_current) cached_sequence_number_ = finished_sequence_number_;
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kRetentionTime;
    expired_sequence_number_ = std::exchange(expiring_sequence_number_, cached_sequence_number_);
  }
  if (reusable_page_count_ > 0 || page_numbers_.size() <= kBasePageCount) return;
  bool lacks_room = false;
  if (now >= next_room_check_time_) {
    lacks_room = !storage_.HasSpareRoom(page_numbers_.size() * PageStore::kPageSize * kSpareRoomDivisor / 2);
    if (!lacks_room) next_room_check_time_ = now + kRoomCheckInterval;
  }
  for (size_t byte_count = 0; byte_count < kSliceBytes; byte_count += PageStore::kPageSize) {
    if (page_numbers_.size() <= kBasePageCount || (!lacks_room && !IsOldestPageExpired())) return;
    FreeOldestPage();
  }
}

bool UpdateLog::IsOldestPageExpired() const {
  return GetPage(page_numbers_.front()).sequence_number < expired_sequence_number_;
}

void UpdateLog::FreeOldestPage() {
  pages_.FreePage(page_numbers_.front());
  page_numbers_.pop_front();
}

bool UpdateLog::StartRecord(size_t byte_count) {
  if (byte_count <= free_byte_count_) return true;
  const size_t added_count = (byte_count + sizeof(Page::bytes) - 1) / sizeof(Page::bytes);
  const size_t total_count = page_numbers_.size() + added_count;
  const size_t spare_byte_count = total_count * PageStore::kPageSize * kSpareRoomDivisor;
  if (total_count > kBasePageCount && (total_count > kMaxPageCount || !storage_.HasSpareRoom(spare_byte_count))) {
    const size_t excess_count = total_count - std::max(page_numbers_.size(), kBasePageCount);
    if (byte_count > kSliceBytes &&
        (excess_count >= page_numbers_.size() ||
         GetPage(page_numbers_[excess_count - 1]).sequence_number >= cached_sequence_number_)) {
      return false;
    }
    reusable_page_count_ = excess_count;
  }
  return AddPage(/*is_continuation=*/false);
}

bool UpdateLog::WriteBytes(std::string_view bytes) {
  while (!bytes.empty()) {
    if (free_byte_count_ == 0 && !AddPage(/*is_continuation=*/true)) return false;
    Page& page = GetPage(page_numbers_.back());
    const size_t size = bytes.copy(&page.bytes[page.byte_count], free_byte_count_);
    conntrack::OrderStores();
    page.byte_count += size;
    free_byte_count_ -= size;
    bytes.remove_prefix(size);
  }
  return true;
}

bool UpdateLog::AddPage(bool is_continuation) {
  if (reusable_page_count_ > 0) {
    --reusable_page_count_;
    FreeOldestPage();
  }
  const PageNumber number = pages_.AllocatePage(PageStore::kUpdateLogTag);
  if (number == 0) return false;
  Page& page = GetPage(number);
  page.sequence_number = page_numbers_.empty() ? 1 : GetPage(page_numbers_.back()).sequence_number + 1;
  page.is_continuation = is_continuation ? 1 : 0;
  page_numbers_.push_back(number);
  free_byte_count_ = page.bytes.size();
  return true;
}

}  // namespace epochwall::vswitch
