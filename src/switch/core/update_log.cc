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

// The payload is the digest before the update, the digest after it, and the serialized PolicyUpdate.
struct RecordHeader {
  uint32_t payload_size;
  uint32_t checksum;
};

struct Record {
  std::string_view old_digest;
  std::string_view new_digest;
  std::string_view update;
};

uint32_t ComputeChecksum(std::string_view payload) {
  return crc32_z(0, reinterpret_cast<const Bytef*>(payload.data()), payload.size());
}

std::string ComputeDigest(const replication::Position& position, const policy::Store& store) {
  const std::vector<ScopeId> scopes = store.ListScopes();
  std::string bytes = replication::EncodePosition(position).SerializeAsString();
  bytes.append(reinterpret_cast<const char*>(scopes.data()), scopes.size() * sizeof(ScopeId));
  return ComputeSha256(bytes);
}

// Stops at an incomplete or damaged record.
void ParseRecords(std::string_view bytes, std::vector<Record>& records) {
  RecordHeader header{};
  for (; bytes.size() >= sizeof header; bytes.remove_prefix(sizeof header + header.payload_size)) {
    std::memcpy(&header, bytes.data(), sizeof header);
    const std::string_view payload = bytes.substr(sizeof header, header.payload_size);
    if (payload.size() != header.payload_size || payload.size() < 2 * kDigestSize) return;
    if (ComputeChecksum(payload) != header.checksum) return;
    records.push_back(
        {payload.substr(0, kDigestSize), payload.substr(kDigestSize, kDigestSize), payload.substr(2 * kDigestSize)});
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
  uint64_t sequence_number;
  uint32_t byte_count;
  uint32_t is_continuation;  // Of the previous page's last record.
  std::array<char, PageStore::kPageSize - 16> bytes;
};

UpdateLog::UpdateLog(PageStore& pages, const CachedPolicy& policy)
    : pages_(pages), policy_(policy), digest_(ComputeDigest(policy.loaded_position, policy.store)) {
  static_assert(sizeof(Page) == PageStore::kPageSize);
  for (PageNumber number = 0; number < pages.page_count(); ++number) {
    if (pages.GetTag(number) == PageStore::kUpdateLogTag) page_numbers_.push_back(number);
  }
  std::ranges::sort(page_numbers_, {}, [&](PageNumber number) { return GetPage(number).sequence_number; });
}

UpdateLog::Page& UpdateLog::GetPage(PageNumber number) const {
  return *reinterpret_cast<Page*>(pages_.GetPage(number));
}

std::vector<std::string> UpdateLog::ReadPageRuns() const {
  std::vector<std::string> runs;
  for (const PageNumber number : page_numbers_) {
    const Page& page = GetPage(number);
    if (page.is_continuation == 0) runs.emplace_back();
    if (!runs.empty()) runs.back().append(page.bytes.data(), std::min<size_t>(page.byte_count, page.bytes.size()));
  }
  return runs;
}

void UpdateLog::ReplayUpdates(absl::FunctionRef<bool(proto::PolicyUpdate)> apply) {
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

void UpdateLog::Append(const replication::QueuedUpdate& queued) {
  const std::string old_digest = std::exchange(digest_, ComputeDigest(policy_.position, policy_.store));
  const std::vector<const proto::ScopeDelta*> deltas = ListDeltas(queued);
  size_t update_size = 0;
  for (const proto::ScopeDelta* delta : deltas) {
    update_size += policy::GetEncodedSize(*delta);
    if (update_size > kMaxUpdateSize) return;
  }
  std::string record = std::string(sizeof(RecordHeader), '\0') + old_digest + digest_;
  AppendCachedFields(queued.update, record);
  for (const proto::ScopeDelta* delta : deltas)
    policy::AppendDeltaField(proto::PolicyUpdate::kDeltasFieldNumber, *delta, record);
  const std::string_view payload = std::string_view(record).substr(sizeof(RecordHeader));
  const RecordHeader header{static_cast<uint32_t>(payload.size()), ComputeChecksum(payload)};
  std::memcpy(record.data(), &header, sizeof header);
  WriteRecord(record);
}

void UpdateLog::WriteRecord(std::string_view record) {
  if (record.size() > free_byte_count_ && !AddPage(/*is_continuation=*/false)) return;
  do {
    Page& page = GetPage(page_numbers_.back());
    const size_t size = record.copy(&page.bytes[page.byte_count], free_byte_count_);
    conntrack::OrderStores();
    page.byte_count += size;
    free_byte_count_ -= size;
    record.remove_prefix(size);
  } while (!record.empty() && AddPage(/*is_continuation=*/true));
  // The oldest pages are freed one by one, so a record that started in a continuation could be lost early.
  if (GetPage(page_numbers_.back()).is_continuation != 0) free_byte_count_ = 0;
}

bool UpdateLog::AddPage(bool is_continuation) {
  if (page_numbers_.size() >= kMaxPageCount) {
    pages_.FreePage(page_numbers_.front());
    page_numbers_.pop_front();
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
