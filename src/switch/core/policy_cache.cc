#include "switch/core/policy_cache.h"

#include <fmt/format.h>
#include <zlib.h>

#include <cstring>

#include "protocol/policy/partial_parse.h"
#include "protocol/policy/store.h"
#include "protocol/replication/deferred_deltas.h"

namespace epochwall::vswitch {
namespace {

constexpr int kFormatVersion = 2;
constexpr size_t kMinCompactionBytes = size_t{64} << 10;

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

std::string EncodeUpdate(const proto::PolicyUpdate& update) {
  proto::PolicyUpdate header;
  *header.mutable_position() = update.position();
  std::string payload = header.SerializeAsString();
  for (const proto::ScopeDelta& delta : update.deltas()) {
    policy::AppendDeltaField(proto::PolicyUpdate::kDeltasFieldNumber, delta, payload);
  }
  return payload;
}

// Throws InvalidDelta.
proto::PolicyUpdate ConvertToSnapshots(const proto::PolicyUpdate& history) {
  policy::Store store(policy::Store::Role::kDistribute);
  store.Apply(history.position().epoch(), history.deltas());
  proto::PolicyUpdate snapshots;
  *snapshots.mutable_position() = history.position();
  for (const ScopeId scope : store.ListScopes()) *snapshots.add_deltas() = store.ExportScope(scope);
  return snapshots;
}

}  // namespace

PolicyCache::PolicyCache(CacheFile& file, std::string_view cluster_id, std::string_view host_id)
    : file_(file),
      header_(FormatHeader(kFormatVersion, cluster_id, host_id)),
      version1_header_(FormatHeader(1, cluster_id, host_id)) {}

std::optional<proto::PolicyUpdate> PolicyCache::Load() {
  const std::string bytes = file_.Read();
  Contents contents = Parse(bytes, header_);
  if (!contents.update) {
    Clear();
    contents = Parse(bytes, version1_header_);
    needs_snapshots_ = contents.update.has_value();
    return std::move(contents.update);
  }
  if (contents.valid_size == bytes.size()) {
    written_size_ = bytes.size();
  } else {
    // The next Append replaces the file, so that no part of the invalid tail can be read as a later record.
    unwritten_ = bytes.substr(0, contents.valid_size);
  }
  base_size_ = contents.base_size;
  checksum_ = contents.checksum;
  return std::move(contents.update);
}

void PolicyCache::Clear() {
  written_size_ = base_size_ = checksum_ = 0;
  unwritten_ = std::string();
  AddRecord(header_);
}

bool PolicyCache::Append(const proto::PolicyUpdate& update) {
  if (is_lost_) return false;
  if (const std::string payload = EncodeUpdate(update); !payload.empty()) AddRecord(payload);
  if (base_size_ == 0) base_size_ = unwritten_.size();
  const size_t size = written_size_ + unwritten_.size();
  if (size > base_size_ + GetCompactionThreshold(header_, base_size_) && !Compact()) {
    is_lost_ = true;
    return false;
  }
  if (!(written_size_ == 0 ? file_.Replace(unwritten_) : file_.WriteAt(written_size_, unwritten_))) return false;
  written_size_ += std::exchange(unwritten_, std::string()).size();
  return true;
}

PolicyCache::Contents PolicyCache::Parse(std::string_view bytes, std::string_view header) {
  Contents contents;
  std::string_view remaining = bytes;
  if (TakeRecord(remaining, contents.checksum) != header) return {};
  while (const std::optional<std::string_view> payload = TakeRecord(remaining, contents.checksum)) {
    proto::PolicyUpdate update;
    if (!replication::MergeWithDeferredDeltas(*payload, update)) return {};
    contents.valid_size = bytes.size() - remaining.size();
    if (!contents.update) {
      contents.update.emplace();
      contents.base_size = contents.valid_size;
    }
    *contents.update->mutable_position() = update.position();
    for (proto::ScopeDelta& delta : *update.mutable_deltas()) *contents.update->add_deltas() = std::move(delta);
  }
  return contents;
}

void PolicyCache::AddRecord(std::string_view payload) {
  checksum_ = ContinueChecksum(checksum_, payload);
  const RecordHeader header{static_cast<uint32_t>(payload.size()), checksum_};
  unwritten_.append(reinterpret_cast<const char*>(&header), sizeof header).append(payload);
}

std::optional<proto::PolicyUpdate> PolicyCache::ReadHistory() {
  Contents contents = Parse(file_.Read().substr(0, written_size_) + unwritten_, header_);
  if (is_lost_ || contents.valid_size != written_size_ + unwritten_.size()) return std::nullopt;
  return std::move(contents.update);
}

bool PolicyCache::Compact() {
  const std::optional<proto::PolicyUpdate> history = ReadHistory();
  if (!history) return false;
  try {
    const std::string snapshots = ConvertToSnapshots(*history).SerializeAsString();
    Clear();
    AddRecord(snapshots);
  } catch (const policy::InvalidDelta&) {
    return false;
  }
  base_size_ = unwritten_.size();
  return true;
}

}  // namespace epochwall::vswitch
