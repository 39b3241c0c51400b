#include "api/retention.h"

#include <map>

namespace epochwall::api {
namespace {

// Spreads a backlog, as after an idle day, over the writes that follow. Only the burst limits override it.
constexpr int kRowsPerEdit = 16;

class Expiry {
 public:
  Expiry(Edit& edit, const RetentionPolicy& policy)
      : edit_(edit), policy_(policy), index_(edit.GetStore().GetRetention(policy.type)) {}

  void EnforceProjectLimit(uint64_t project) {
    while (ExpireForSize(project, index_.GetProjectBytes(project), policy_.project_bytes)) {
    }
  }

  void EnforceTotalLimit() {
    while (ExpireForSize(index_.FindLargestProject(), index_.GetTotalBytes(), policy_.total_bytes)) {
    }
  }

  void EnforceAgeLimit() {
    while (row_count_ < kRowsPerEdit && ExpireOldestRow(index_.FindOldestProject(), policy_.max_age_seconds)) {
    }
  }

  void RaiseHistoryFloors() {
    for (const auto& [project, epoch] : newest_expired_) {
      if (edit_.GetStore().Find(MakeKey(RowType::kResource, project)) == nullptr) continue;
      std::string value;
      AppendNumber(value, epoch);
      edit_.SetRow(MakeKey(RowType::kHistoryFloor, project), std::move(value));
    }
  }

 private:
  bool ExpireForSize(uint64_t project, int64_t byte_count, int64_t limit) {
    if (byte_count > kBurstFactor * limit) return ExpireOldestRow(project, std::nullopt);
    return byte_count > limit && row_count_ < kRowsPerEdit && ExpireOldestRow(project, kProtectedAgeSeconds);
  }

  bool ExpireOldestRow(uint64_t project, std::optional<int64_t> min_age_seconds) {
    const auto* row = edit_.GetStore().FindFirst(MakeKey(policy_.type, project));
    if (row == nullptr) return false;
    const RetainedKey key = RetainedKey::Decode(row->first);
    if (key.epoch == edit_.GetEpoch() || (min_age_seconds && edit_.GetTime() - key.time < *min_age_seconds))
      return false;
    edit_.SetRow(row->first, std::nullopt);
    newest_expired_[project] = key.epoch;
    ++row_count_;
    return true;
  }

  Edit& edit_;
  const RetentionPolicy& policy_;
  const RetentionIndex& index_;
  std::map<uint64_t, Epoch> newest_expired_;
  int row_count_ = 0;
};

}  // namespace

void ExpireRows(Edit& edit, const RetentionPolicy& policy, const std::vector<uint64_t>& projects) {
  Expiry expiry(edit, policy);
  for (const uint64_t project : projects) expiry.EnforceProjectLimit(project);
  expiry.EnforceTotalLimit();
  expiry.EnforceAgeLimit();
  if (policy.type == RowType::kHistory) expiry.RaiseHistoryFloors();
}

Epoch GetHistoryFloor(const RowStore& store, uint64_t project) {
  const std::string* value = store.Find(MakeKey(RowType::kHistoryFloor, project));
  return value == nullptr ? 0 : ReadNumber(*value);
}

}  // namespace epochwall::api
