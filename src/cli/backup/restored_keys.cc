#include "cli/backup/restored_keys.h"

#include <set>

#include "cli/backup/catalog_rows.h"

namespace epochwall::backup {
namespace {

using api::RowType;

// An entry has only a digest of its request. No other write's response has this field.
bool IsConnectionDeletion(const proto::WriteResult& result) {
  return !result.is_transaction() && result.operations_size() == 1 &&
         result.operations(0).json().starts_with(R"({"initiator_count":)");
}

bool IsKeptChange(const proto::ResourceChange& change) {
  const proto::Resource& before = change.before();
  const proto::Resource& after = change.after();
  if (before.has_host() || after.has_host()) return true;
  return change.has_before() && change.has_after() &&
         (before.port().host().id() != after.port().host().id() ||
          before.port().udp_address() != after.port().udp_address() ||
          before.project_settings().tokens_size() != after.project_settings().tokens_size());
}

std::set<Epoch> ListKeptEpochs(const api::Catalog& live, Epoch backup_epoch) {
  std::set<Epoch> epochs;
  VisitRows(live, RowType::kHistory, [&](std::string_view key, std::string_view value) {
    const Epoch epoch = api::RetainedKey::Decode(key).epoch;
    if (epoch > backup_epoch && std::ranges::any_of(api::ParseRow<proto::HistoryEntry>(value).changes(), IsKeptChange))
      epochs.insert(epoch);
  });
  return epochs;
}

// A key with such an epoch was kept by that restore, which discarded its history.
bool IsDiscardedEpoch(const proto::RestoreRecord& record, Epoch epoch) {
  return std::ranges::any_of(record.restores(), [&](const auto& restore) {
    return restore.backup_epoch() < epoch && epoch < restore.epoch();
  });
}

std::string FindResourceId(const api::Catalog& catalog, uint64_t number) {
  const std::optional<proto::Resource> resource = catalog.FindResource({api::kOperatorTenant}, number);
  return resource ? resource->id() : "";
}

// After an import, `restored` may use a number of `result` for another resource. A replay would show that one's lists.
bool HasConflictingNumber(const proto::WriteResult& result, const api::Catalog& restored) {
  return std::ranges::any_of(result.operations(), [&](const proto::OperationResult& operation) {
    return std::ranges::any_of(operation.resources(), [&](const proto::Resource& resource) {
      const std::string id = FindResourceId(restored, resource.number());
      return !id.empty() && id != resource.id();
    });
  });
}

}  // namespace

void CopyKeysOfKeptWrites(const api::Catalog& live, Epoch backup_epoch, api::Catalog& restored) {
  const int64_t log_time_ms = ReadSingleRow<proto::LogClockReading>(restored, RowType::kLogClock).time_ms();
  const std::set<Epoch> kept_epochs = ListKeptEpochs(live, backup_epoch);
  const auto record = ReadSingleRow<proto::RestoreRecord>(live, RowType::kRestoreRecord);
  VisitRows(live, RowType::kIdempotency, [&](std::string_view encoded_key, std::string_view value) {
    api::RetainedKey key = api::RetainedKey::Decode(encoded_key);
    if (key.epoch <= backup_epoch) return;
    const auto entry = api::ParseRow<proto::IdempotencyEntry>(value);
    const bool is_kept =
        kept_epochs.contains(key.epoch) || IsDiscardedEpoch(record, key.epoch) || IsConnectionDeletion(entry.result());
    if (!is_kept || HasConflictingNumber(entry.result(), restored)) return;
    if (FindResourceId(live, key.project) != FindResourceId(restored, key.project)) return;
    key.log_time_ms = log_time_ms;  // The log clock returns to the backup's reading.
    restored.LoadRow(key.Encode(), value);
  });
}

}  // namespace epochwall::backup
