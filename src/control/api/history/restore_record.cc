#include "control/api/history/restore_record.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"

namespace epochwall::api {

proto::RestoreRecord ReadRestoreRecord(const RowStore& store) {
  return ParseRow<proto::RestoreRecord>(store.Find(MakeKey(RowType::kRestoreRecord)).value_or(""));
}

void RefuseDiscardedEpoch(const RowStore& store, std::string_view field, Epoch epoch) {
  const proto::RestoreRecord record = ReadRestoreRecord(store);
  for (const proto::RestoreRecord::Restore& restore : record.restores()) {
    if (epoch <= restore.backup_epoch() || epoch >= restore.epoch()) continue;
    throw ApiError(410, "EpochDiscarded",
                   fmt::format("{} {} was discarded when a backup of epoch {} was restored as epoch {}.", field, epoch,
                               restore.backup_epoch(), restore.epoch()));
  }
}

}  // namespace epochwall::api
