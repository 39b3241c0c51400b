#include "cli/backup/restored_keys.h"

#include <map>

#include "cli/backup/catalog_rows.h"

namespace epochwall::backup {
namespace {

using api::RowType;

// An entry has only a digest of its request. No other write's response has this field.
bool IsConnectionDeletion(const proto::WriteResult& result) {
  return !result.is_transaction() && result.operations_size() == 1 &&
         result.operations(0).json().starts_with(R"({"initiator_count":)");
}

std::string FindProjectId(const api::Catalog& catalog, uint64_t number) {
  const std::optional<proto::Resource> project = catalog.FindResource({api::kOperatorTenant}, number);
  return project ? project->id() : "";
}

}  // namespace

void CopyConnectionDeletionKeys(const api::Catalog& live, Epoch backup_epoch, api::Catalog& restored) {
  const int64_t log_time_ms = ReadSingleRow<proto::LogClockReading>(restored, RowType::kLogClock).time_ms();
  VisitRows(live, RowType::kIdempotency, [&](std::string_view encoded_key, std::string_view value) {
    api::RetainedKey key = api::RetainedKey::Decode(encoded_key);
    if (key.epoch <= backup_epoch || !IsConnectionDeletion(api::ParseRow<proto::IdempotencyEntry>(value).result()) ||
        FindProjectId(live, key.project) != FindProjectId(restored, key.project)) {
      return;
    }
    key.log_time_ms = log_time_ms;  // The log clock returns to the backup's reading.
    restored.LoadRow(key.Encode(), value);
  });
}

}  // namespace epochwall::backup
