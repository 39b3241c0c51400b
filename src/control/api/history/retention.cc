#include "control/api/history/retention.h"

#include <fmt/format.h>

#include <map>

#include "control/api/history/log_clock.h"
#include "control/api/request/api_error.h"
#include "control/api/store/reserved_ids.h"

namespace epochwall::api {
namespace {

// Spreads a backlog, as after an idle day, over the writes that follow.
constexpr int kRowsPerEdit = 16;
// Past the burst limits: enough of the smallest rows to offset the largest, and few enough for one log record.
constexpr int kRowsPerBurstEdit = 32'768;
// A project that holds less is never refused because of its neighbours' rows.
constexpr int64_t kReservedProjectBytes = 1 << 20;

const RetainedRows& GetRows(const Edit& edit, const RetentionPolicy& policy) {
  return edit.GetStore().GetRetainedRows(policy.type, policy.is_for_generated_keys);
}

// Returns the project's oldest row if it has reached `min_age` and an earlier edit wrote it, or null.
const RetainedRow* FindExpirableRow(const Edit& edit, const RetentionPolicy& policy, uint64_t project,
                                    Duration min_age) {
  const RetainedRow* row = GetRows(edit, policy).FindOldest(project);
  return row != nullptr && row->key.epoch != edit.GetEpoch() && ComputeAge(edit.GetLogClock(), row->key) >= min_age
             ? row
             : nullptr;
}

class Expiry {
 public:
  Expiry(Edit& edit, const RetentionPolicy& policy) : edit_(edit), policy_(policy), rows_(GetRows(edit, policy)) {}

  void EnforceProjectLimit(uint64_t project) {
    while (ExpireForSize(project, rows_.GetProjectBytes(project), &SizeLimits::project_bytes)) {
    }
  }

  void EnforceTotalLimit() {
    // This edit's own rows cannot expire yet, which must not shift the loss to the project with the oldest row.
    const auto has_earlier_row = [&](uint64_t project) {
      return rows_.FindOldest(project)->key.epoch != edit_.GetEpoch();
    };
    while (ExpireForSize(rows_.FindLargestProject(has_earlier_row), rows_.GetTotalBytes(), &SizeLimits::total_bytes) ||
           ExpireToAvoidRefusal()) {
    }
  }

  void EnforceAgeLimit() {
    while (row_count_ < kRowsPerEdit && ExpireOldestRow(rows_.FindOldestProject(), policy_.max_age)) {
    }
  }

  void UpdateHistoryFloors(const std::vector<uint64_t>& changed_projects) {
    for (const uint64_t project : changed_projects) {
      if (IsDeleted(project)) edit_.SetRow(MakeKey(RowType::kHistoryFloor, project), std::nullopt);
    }
    for (const auto& [project, epoch] : newest_expired_) {
      ReleaseReservedIds(edit_, project, epoch);
      if (IsDeleted(project)) continue;
      std::string value;
      AppendNumber(value, epoch);
      edit_.SetRow(MakeKey(RowType::kHistoryFloor, project), std::move(value));
    }
  }

 private:
  bool IsDeleted(uint64_t project) const { return !edit_.GetStore().Contains(MakeKey(RowType::kResource, project)); }

  bool ExpireForSize(uint64_t project, int64_t byte_count, int64_t SizeLimits::* limit) {
    if (byte_count > policy_.burst_limits.*limit) {
      return row_count_ < kRowsPerBurstEdit &&
             ExpireOldestRow(project, policy_.expires_protected_rows ? 0s : kProtectedAge);
    }
    return byte_count > policy_.usual_limits.*limit && row_count_ < kRowsPerEdit &&
           ExpireOldestRow(project, kProtectedAge);
  }

  // The largest project may have only protected rows, while idle projects' old ones fill the limit.
  bool ExpireToAvoidRefusal() {
    return rows_.GetTotalBytes() > policy_.burst_limits.total_bytes && row_count_ < kRowsPerBurstEdit &&
           ExpireOldestRow(rows_.FindOldestProject(), kProtectedAge);
  }

  bool ExpireOldestRow(uint64_t project, Duration min_age) {
    const RetainedRow* row = FindExpirableRow(edit_, policy_, project, min_age);
    if (row == nullptr) return false;
    newest_expired_[project] = row->key.epoch;
    edit_.SetRow(row->key.Encode(), std::nullopt);
    ++row_count_;
    return true;
  }

  Edit& edit_;
  const RetentionPolicy& policy_;
  const RetainedRows& rows_;
  std::map<uint64_t, Epoch> newest_expired_;
  int row_count_ = 0;
};

}  // namespace

void CheckRetentionCapacity(const Edit& edit, const RetentionPolicy& policy) {
  const uint64_t project = ToNumber(edit.GetCaller().tenant);
  const RetainedRows& rows = GetRows(edit, policy);
  const bool is_full = rows.GetTotalBytes() > policy.burst_limits.total_bytes &&
                       !FindExpirableRow(edit, policy, rows.FindOldestProject(), kProtectedAge);
  const int64_t limit = is_full ? kReservedProjectBytes : policy.burst_limits.project_bytes;
  if (rows.GetProjectBytes(project) <= limit || FindExpirableRow(edit, policy, project, kProtectedAge)) return;
  throw ApiError(429, "RateLimitExceeded",
                 fmt::format("The project's writes of the last {} s have stored {} bytes for retries; the limit is {}.",
                             ToSeconds(kProtectedAge), rows.GetProjectBytes(project), limit));
}

void ExpireRows(Edit& edit, const RetentionPolicy& policy, const std::vector<uint64_t>& projects) {
  Expiry expiry(edit, policy);
  if (edit.GetStore().IsHistoryLoaded()) {
    for (const uint64_t project : projects) expiry.EnforceProjectLimit(project);
    expiry.EnforceTotalLimit();
    expiry.EnforceAgeLimit();
  }
  if (policy.type == RowType::kHistory) expiry.UpdateHistoryFloors(projects);
}

Epoch GetHistoryFloor(const RowStore& store, uint64_t project) {
  const RowValue value = store.Find(MakeKey(RowType::kHistoryFloor, project));
  return value ? ReadNumber(*value) : 0;
}

}  // namespace epochwall::api
