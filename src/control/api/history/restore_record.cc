#include "control/api/history/restore_record.h"

#include <fmt/format.h>

#include "control/api/history/retention.h"
#include "control/api/request/api_error.h"

namespace epochwall::api {
namespace {

proto::RestoreRecord ReadRestoreRecord(const RowStore& store) {
  return ParseRow<proto::RestoreRecord>(store.Find(MakeKey(RowType::kRestoreRecord)).value_or(""));
}

std::optional<proto::RestoreRecord::Restore> FindDiscardingRestore(const RowStore& store, Epoch epoch) {
  const proto::RestoreRecord record = ReadRestoreRecord(store);
  for (const proto::RestoreRecord::Restore& restore : record.restores()) {
    if (restore.backup_epoch() < epoch && epoch < restore.epoch()) return restore;
  }
  return std::nullopt;
}

}  // namespace

void RefuseDiscardedEpoch(const RowStore& store, std::string_view field, Epoch epoch) {
  if (const auto restore = FindDiscardingRestore(store, epoch)) {
    throw ApiError(410, "EpochDiscarded",
                   fmt::format("{} {} was discarded when a backup of epoch {} was restored as epoch {}.", field, epoch,
                               restore->backup_epoch(), restore->epoch()));
  }
}

void RefuseUnrecordedEpoch(const RowStore& store, uint64_t project, std::string_view field, Epoch epoch, Epoch head) {
  const uint64_t generation = GetGeneration(epoch);
  if (generation >= GetGeneration(head) || epoch <= GetHistoryFloor(store, project)) return;
  const proto::RestoreRecord record = ReadRestoreRecord(store);
  for (const proto::RestoreRecord::Restore& restore : record.restores()) {
    if (GetGeneration(restore.backup_epoch()) == generation) return;
  }
  const Epoch end = (generation + 1) << kGenerationShift;
  const auto has_reached_epoch = [&](uint64_t number) {
    const Epoch floor = GetHistoryFloor(store, number);
    return (epoch <= floor && floor < end) || store.FindHistoryRow(number, epoch, end, /*is_newest=*/false);
  };
  if (has_reached_epoch(project)) return;
  if (std::ranges::any_of(store.GetIndex().List(Index::kProject, Resource::kProjectSettings, std::nullopt),
                          has_reached_epoch)) {
    return;
  }
  throw ApiError(410, "EpochDiscarded",
                 fmt::format("{} {} follows the last edit known to have survived a restore by version 0.2.0 or "
                             "earlier, which may have discarded it; use an epoch that the history lists.",
                             field, epoch));
}

}  // namespace epochwall::api
