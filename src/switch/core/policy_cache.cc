#include "switch/core/policy_cache.h"

#include <fmt/format.h>
#include <zlib.h>

#include <cstring>
#include <map>

#include "protocol/policy/partial_parse.h"
#include "protocol/policy/store.h"
#include "protocol/replication/deferred_deltas.h"
#include "protocol/replication/preload.h"

namespace epochwall::vswitch {
namespace {

constexpr int kFormatVersion = 4;  // See docs/formats.md, "Versions".
constexpr size_t kMinCompactionBytes = size_t{64} << 10;
constexpr size_t kExportSliceBytes = size_t{256} << 10;  // An unencoded slice is ten times as large.

struct RecordHeader {
  uint32_t payload_size;
  uint32_t checksum;
};

std::string FormatHeader(int version, std::string_view cluster_id, std::string_view host_id) {
  return fmt::format("epochwall policy cache {}\n{}\n{}", version, cluster_id, host_id);
}

uint32_t ContinueChecksum(uint32_t previous, std::string_view payload) {
  return crc32_z(previous, reinterpret_cast<const Bytef*>(payload.data()), payload.size());
}

// Removes the first record from `bytes` and returns its payload, if it is whole and continues `checksum`.
std::optional<std::string_view> TakeRecord(std::string_view& bytes, uint32_t& checksum) {
  RecordHeader header{};
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  const std::string_view payload = bytes.substr(sizeof header, header.payload_size);
  if (payload.empty() || payload.size() != header.payload_size) return std::nullopt;
  if (ContinueChecksum(checksum, payload) != header.checksum) return std::nullopt;
  checksum = header.checksum;
  bytes.remove_prefix(sizeof header + payload.size());
  return payload;
}

// Replaying the updates after the first is part of the start-up time, so they may not outgrow it. The share differs
// by host, from a quarter up, because the hosts of one tenant get the same updates and would all compact at once.
size_t GetCompactionThreshold(std::string_view header, size_t base_size) {
  const size_t share_in_1024ths = 256 + ContinueChecksum(0, header) % 768;
  return std::max(kMinCompactionBytes, base_size * share_in_1024ths / 1024);
}

constexpr int kDeltasField = proto::PolicyUpdate::kDeltasFieldNumber;

// One update with the deltas of all of `updates` and the position of the last.
std::optional<proto::PolicyUpdate> MergeUpdates(const std::vector<std::string_view>& updates) {
  if (updates.empty()) return std::nullopt;
  proto::PolicyUpdate merged;
  proto::PendingDeltas pending;
  for (const std::string_view update : updates) {
    merged.clear_position();
    merged.clear_pending_deltas();
    if (!replication::MergeWithDeferredDeltas(update, merged)) return std::nullopt;
    replication::MergePendingDeltas(merged.pending_deltas(), pending);
  }
  if (merged.has_pending_deltas()) *merged.mutable_pending_deltas() = std::move(pending);
  return merged;
}

void CheckEncoding(bool is_valid) {
  if (!is_valid) throw policy::InvalidDelta("a cached update is malformed");
}

// This and the next throw InvalidDelta.
void AppendSnapshot(ScopeId scope, const std::vector<std::string_view>& encoded_deltas, std::string& output) {
  policy::Store store(policy::Store::Role::kDistribute);
  for (const std::string_view encoded : encoded_deltas) {
    policy::Deltas deltas;
    CheckEncoding(policy::ParseDeferredDelta(encoded, *deltas.Add()));
    store.Apply(1, deltas);
  }
  if (!store.HasScope(scope)) return;
  for (policy::ExportCursor cursor; cursor.section != policy::ExportCursor::Section::kEnd;) {
    policy::AppendDeltaField(kDeltasField, store.ExportSlice(scope, cursor, kExportSliceBytes), output);
  }
}

void AppendCompactedUpdate(const std::vector<std::string_view>& updates, std::string& output) {
  struct ScopeHistory {
    std::vector<std::string_view> deltas;
    bool has_new_edits = false;
  };
  std::map<ScopeId, ScopeHistory> histories;
  proto::PolicyUpdate update;
  proto::PendingDeltas pending;
  for (const std::string_view& encoded_update : updates) {
    std::vector<std::string_view> deltas;
    update.Clear();
    CheckEncoding(policy::MergeOtherFields(encoded_update, kDeltasField, update, deltas));
    replication::MergePendingDeltas(update.pending_deltas(), pending);
    for (const std::string_view encoded : deltas) {
      proto::ScopeDelta delta;
      std::vector<std::string_view> changes;
      CheckEncoding(policy::MergeOtherFields(encoded, proto::ScopeDelta::kChangesFieldNumber, delta, changes));
      ScopeHistory& history = histories[ScopeId{delta.scope()}];
      if (delta.kind() != proto::ScopeDelta::INCREMENTAL) history = {};
      if (delta.kind() != proto::ScopeDelta::REMOVAL) history.deltas.push_back(encoded);
      history.has_new_edits = history.deltas.size() > 1 && &encoded_update != &updates.front();
    }
  }
  *update.mutable_pending_deltas() = std::move(pending);
  AppendCachedFields(update, output);
  for (const auto& [scope, history] : histories) {
    if (history.has_new_edits) {
      AppendSnapshot(scope, history.deltas, output);
      continue;
    }
    for (const std::string_view delta : history.deltas) {
      policy::AppendFieldHeader(kDeltasField, delta.size(), output);
      output += delta;
    }
  }
}

}  // namespace

void AppendCachedFields(const proto::PolicyUpdate& update, std::string& output) {
  proto::PolicyUpdate fields;
  *fields.mutable_position() = update.position();
  if (update.pending_deltas().scopes_size() > 0) *fields.mutable_pending_deltas() = update.pending_deltas();
  fields.AppendToString(&output);
}

PolicyCache::PolicyCache(CacheFile& file, std::string_view cluster_id, std::string_view host_id)
    : file_(file),
      header_(FormatHeader(kFormatVersion, cluster_id, host_id)),
      previous_header_(FormatHeader(kFormatVersion - 1, cluster_id, host_id)) {}

std::optional<proto::PolicyUpdate> PolicyCache::Load() {
  const std::string bytes = file_.Read();
  Contents contents = Parse(bytes, previous_header_);
  has_previous_header_ = !contents.updates.empty();
  if (!has_previous_header_) contents = Parse(bytes, header_);
  std::optional<proto::PolicyUpdate> update = MergeUpdates(contents.updates);
  if (!update) {
    Clear();
    return std::nullopt;
  }
  if (contents.valid_size == bytes.size()) {
    written_size_ = bytes.size();
  } else {
    // The next Append replaces the file, so that no part of the invalid tail can be read as a later record.
    unwritten_ = bytes.substr(0, contents.valid_size);
  }
  base_size_ = contents.base_size;
  checksum_ = contents.checksum;
  return update;
}

std::optional<proto::PolicyUpdate> PolicyCache::LoadAppended() {
  const std::optional<std::string> bytes = unwritten_.empty() ? file_.ReadFrom(written_size_) : std::nullopt;
  if (!bytes) return std::nullopt;
  std::vector<std::string_view> updates;
  std::string_view remaining = *bytes;
  while (const std::optional<std::string_view> payload = TakeRecord(remaining, checksum_)) updates.push_back(*payload);
  if (!remaining.empty()) return std::nullopt;
  written_size_ += bytes->size();
  return updates.empty() ? proto::PolicyUpdate() : MergeUpdates(updates);
}

void PolicyCache::Clear() {
  written_size_ = base_size_ = checksum_ = 0;
  has_previous_header_ = false;
  unwritten_ = std::string();
  AddRecord([&](std::string& output) { output += header_; });
}

bool PolicyCache::Append(const proto::PolicyUpdate& update) {
  if (is_lost_) return false;
  AddRecord([&](std::string& output) {
    AppendCachedFields(update, output);
    for (const proto::ScopeDelta& delta : update.deltas()) policy::AppendDeltaField(kDeltasField, delta, output);
  });
  if (base_size_ == 0) base_size_ = unwritten_.size();
  return Flush();
}

bool PolicyCache::Flush() {
  if (is_lost_ || is_rebuilding_) return false;
  const size_t size = written_size_ + unwritten_.size();
  const bool needs_compaction = has_previous_header_ || size > base_size_ + GetCompactionThreshold(header_, base_size_);
  if (needs_compaction && !Compact()) {
    is_lost_ = true;
    return false;
  }
  if (!(written_size_ == 0 ? file_.Replace(unwritten_) : file_.WriteAt(written_size_, unwritten_))) return false;
  written_size_ += std::exchange(unwritten_, std::string()).size();
  return true;
}

void PolicyCache::VerifyFile() {
  if (written_size_ != 0 && !unwritten_.empty()) Flush();
  if (is_lost_ || written_size_ == 0) return;
  if (!unwritten_.empty()) {
    // The append has failed again. After a compaction, the next Flush replaces the file instead.
    is_lost_ = !Compact();
    return;
  }
  const Contents contents = Parse(file_.Read(), has_previous_header_ ? previous_header_ : header_);
  is_lost_ = contents.valid_size != written_size_ || contents.checksum != checksum_;
}

void PolicyCache::StartRebuild() {
  Clear();
  is_lost_ = false;
  is_rebuilding_ = true;
}

// Compaction drops the deltas that precede their scope's snapshot.
void PolicyCache::FinishRebuild() {
  is_rebuilding_ = false;
  is_lost_ = !Compact();
}

PolicyCache::Contents PolicyCache::Parse(std::string_view bytes, std::string_view header) {
  Contents contents;
  std::string_view remaining = bytes;
  if (TakeRecord(remaining, contents.checksum) != header) return {};
  while (const std::optional<std::string_view> payload = TakeRecord(remaining, contents.checksum)) {
    contents.valid_size = bytes.size() - remaining.size();
    if (contents.updates.empty()) contents.base_size = contents.valid_size;
    contents.updates.push_back(*payload);
  }
  return contents;
}

void PolicyCache::AddRecord(absl::FunctionRef<void(std::string& output)> append_payload) {
  const size_t offset = unwritten_.size();
  unwritten_.append(sizeof(RecordHeader), '\0');
  append_payload(unwritten_);
  const std::string_view payload = std::string_view(unwritten_).substr(offset + sizeof(RecordHeader));
  checksum_ = ContinueChecksum(checksum_, payload);
  const RecordHeader header{static_cast<uint32_t>(payload.size()), checksum_};
  std::memcpy(&unwritten_[offset], &header, sizeof header);
}

bool PolicyCache::Compact() {
  // The unwritten records are parsed apart, because appending them would copy the whole file.
  const std::string written = file_.Read();
  const std::string unwritten = std::exchange(unwritten_, {});
  std::vector<std::string_view> payloads;
  uint32_t checksum = 0;
  for (std::string_view bytes : {std::string_view(written).substr(0, written_size_), std::string_view(unwritten)}) {
    while (const std::optional<std::string_view> payload = TakeRecord(bytes, checksum)) payloads.push_back(*payload);
    if (!bytes.empty()) return false;
  }
  try {
    Clear();
    unwritten_.reserve(written.size() + unwritten.size());
    AddRecord([&](std::string& output) { AppendCompactedUpdate({payloads.begin() + 1, payloads.end()}, output); });
  } catch (const policy::InvalidDelta&) {
    return false;
  }
  base_size_ = unwritten_.size();
  return true;
}

}  // namespace epochwall::vswitch
