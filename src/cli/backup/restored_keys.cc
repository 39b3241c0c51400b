#include "cli/backup/restored_keys.h"

#include "absl/container/flat_hash_set.h"
#include "cli/backup/catalog_rows.h"

namespace epochwall::backup {
namespace {

using api::RowType;

std::string FindResourceId(const api::Catalog& catalog, uint64_t number) {
  const std::optional<proto::Resource> resource = catalog.FindResource({api::kOperatorTenant}, number);
  return resource ? resource->id() : "";
}

std::string MakeTombstone(std::string_view value) {
  const auto entry = api::ParseRow<proto::IdempotencyEntry>(value);
  proto::IdempotencyEntry tombstone;
  tombstone.set_key_digest(entry.key_digest());
  tombstone.set_request_digest(entry.request_digest());
  tombstone.set_precedes_restore(true);
  tombstone.mutable_result()->add_operations()->set_status(409);  // A controller of 0.3.0 replays this.
  return tombstone.SerializeAsString();
}

}  // namespace

void AddKeyTombstones(const api::Catalog& live, api::Catalog& restored) {
  // Each is unique within a project.
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> saved_tags;
  absl::flat_hash_set<std::pair<uint64_t, Epoch>> saved_epochs;
  VisitRows(restored, RowType::kIdempotency, [&](std::string_view encoded_key, std::string_view) {
    const api::RetainedKey key = api::RetainedKey::Decode(encoded_key);
    saved_tags.emplace(key.project, key.tag);
    saved_epochs.emplace(key.project, key.epoch);
  });
  const int64_t log_time_ms = ReadSingleRow<proto::LogClockReading>(restored, RowType::kLogClock).time_ms();
  Epoch last_epoch = live.GetHeadEpoch();
  VisitRows(live, RowType::kIdempotency, [&](std::string_view encoded_key, std::string_view value) {
    api::RetainedKey key = api::RetainedKey::Decode(encoded_key);
    if (saved_tags.contains({key.project, key.tag})) return;
    if (FindResourceId(live, key.project) != FindResourceId(restored, key.project)) return;
    // Another cluster's backup may have used the epoch.
    while (!saved_epochs.emplace(key.project, key.epoch).second) key.epoch = ++last_epoch;
    key.log_time_ms = log_time_ms;  // The log clock returns to the backup's reading.
    restored.LoadRow(key.Encode(), MakeTombstone(value));
  });
}

}  // namespace epochwall::backup
