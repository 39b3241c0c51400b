// From an executed edit to its response and log record. The constructor does all that takes time in proportion to the
// change, and needs no epoch, so it may run on a background thread. Commit() does the rest on the foreground thread.
#pragma once

#include <map>

#include "control/api/catalog.h"
#include "control/api/router.h"

namespace epochwall::api {

class PreparedWrite {
 public:
  // `edit` is settled, and has `placeholder`, if that is not 0, as its epoch. `key` may be null. Throws ApiError.
  PreparedWrite(const Router& router, Edit& edit, const EpochPlaceholder& placeholder, const Call& call,
                const IdempotencyKey* key, proto::WriteResult result);

  // For a background write. Returns most of the record, which Commit() then leaves out.
  std::vector<std::string> ExtractParts(size_t part_bytes);
  // The edit must have its real epoch by now. Adds placements, history, the idempotency result and the clock.
  Execution Commit();
  const std::vector<proto::ResourceChange>& placement_changes() const { return placement_changes_; }
  // For a dry run, in place of Commit().
  Deltas TakeDeltas() { return std::move(*record_.mutable_deltas()); }

 private:
  void CheckRecordSize(bool is_rollback, size_t resource_bytes) const;

  Edit& edit_;
  const EpochPlaceholder& placeholder_;
  const IdempotencyKey* key_;
  HttpResponse response_;  // Without its body.
  EpochTemplate body_;
  std::map<uint64_t, EpochTemplate> history_entries_;  // By project.
  std::map<uint64_t, std::string> reserved_ids_;       // By project.
  EpochTemplate idempotency_entry_;
  std::vector<proto::ResourceChange> placement_changes_;
  proto::LogRecord record_;
  size_t prepared_row_count_;
  EpochTemplate epoch_dependent_deltas_;  // A LogRecord.
  std::vector<size_t> extracted_value_sizes_;
};

// Commits `edit`, which has no changes and has its real epoch, only to store `response` under `key`.
Execution CommitResponse(Edit& edit, const IdempotencyKey& key, HttpResponse response);

// Sets the epoch, and adds the rows of `edit` from `first_row_index` on, with the deltas of the placements among them.
// `extracted_value_sizes`, unless empty, take the place of the values of the new history and idempotency rows.
void CompleteRecord(const Edit& edit, size_t first_row_index, proto::LogRecord& record,
                    std::span<const size_t> extracted_value_sizes = {});

}  // namespace epochwall::api
