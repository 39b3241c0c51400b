#include "control/api/prepared_write.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>

#include "control/api/delta_builder.h"
#include "control/api/history/changes.h"
#include "control/api/history/history.h"
#include "control/api/history/retention.h"
#include "control/api/record_parts.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/cluster.h"
#include "control/api/store/cluster_version_row.h"
#include "control/api/store/device_names.h"
#include "control/api/store/former_hosts.h"
#include "control/api/store/reserved_ids.h"

namespace epochwall::api {
namespace {

constexpr size_t kRetainedRowOverheadBytes = 64;
// The counter, the clock, the digests of an idempotency entry, and what the catalog's owner adds.
constexpr size_t kCommitBytes = 256;

std::vector<proto::ScopeDelta> BuildDeltas(const RowStore& store, const UndoLog& settled,
                                           const std::vector<proto::ResourceChange>& changes) {
  DeltaBuilder builder;
  for (const proto::ResourceChange& change : changes) builder.Add(change);
  if (std::ranges::binary_search(settled, MakeKey(RowType::kRelays), {}, &UndoEntry::key)) {
    builder.AddRelays(FindRelays(store).value());
  }
  if (std::ranges::binary_search(settled, MakeKey(RowType::kClusterVersion), {}, &UndoEntry::key)) {
    builder.AddClusterVersion(ReadClusterVersion(store));
  }
  return builder.Finish();
}

void AddRows(const RowStore& store, std::span<const UndoEntry> changed_rows, proto::LogRecord& record,
             std::span<const size_t> extracted_value_sizes = {}) {
  for (const UndoEntry& entry : changed_rows) {
    proto::RowChange& row = *record.add_rows();
    row.set_key(entry.key);
    if (!extracted_value_sizes.empty() && !entry.value && IsImmutableRow(entry.key)) {
      row.set_separate_value_size(extracted_value_sizes.front());
      extracted_value_sizes = extracted_value_sizes.subspan(1);
    } else if (RowValue value = store.Find(entry.key)) {
      row.set_value(std::move(*value));
    }
  }
}

size_t CountRemovedBytes(const proto::HistoryEntry& entry) {
  size_t byte_count = 0;
  for (const proto::ResourceChange& change : entry.changes()) {
    const size_t old_size = change.before().ByteSizeLong();
    byte_count += old_size - std::min(old_size, change.after().ByteSizeLong()) + change.removed_members().size();
  }
  return byte_count;
}

// Omits the fields that a rollback advances, so that an entry and its inverse have the same count.
size_t CountChangedBytes(const proto::HistoryEntry& entry) {
  using google::protobuf::io::CodedOutputStream;
  size_t byte_count = 0;
  for (const proto::ResourceChange& change : entry.changes()) {
    byte_count += change.added_members().size() + change.removed_members().size();
    for (const Resource* resource : {&change.before(), &change.after()}) {
      if (resource->number() == 0) continue;
      byte_count += resource->ByteSizeLong() - CodedOutputStream::VarintSize64(resource->epoch()) -
                    CodedOutputStream::VarintSize64(resource->revision_number());
    }
  }
  return byte_count;
}

void ExpireKeysAndStoreClock(Edit& edit) {
  const std::vector<uint64_t> projects = {ToNumber(edit.GetCaller().tenant)};
  ExpireRows(edit, kIdempotencyRetention, projects);
  ExpireRows(edit, kGeneratedKeyRetention, projects);
  edit.SetRow(MakeKey(RowType::kLogClock), edit.GetLogClock().SerializeAsString());
}

}  // namespace

Execution CommitResponse(Edit& edit, const IdempotencyKey& key, HttpResponse response) {
  key.StoreResponse(edit, response);
  ExpireKeysAndStoreClock(edit);
  Execution execution{.response = std::move(response)};
  CompleteRecord(edit, 0, execution.record.emplace());
  return execution;
}

void CompleteRecord(const Edit& edit, size_t first_row_index, proto::LogRecord& record,
                    std::span<const size_t> extracted_value_sizes) {
  const auto rows = std::span(edit.GetUndoLog()).subspan(first_row_index);
  record.set_epoch(edit.GetEpoch());
  std::vector<proto::ScopeDelta> deltas;
  AppendPlacementDeltas(edit.GetStore(), rows, deltas);
  for (proto::ScopeDelta& delta : deltas) *record.add_deltas() = std::move(delta);
  AddRows(edit.GetStore(), rows, record, extracted_value_sizes);
}

PreparedWrite::PreparedWrite(const Router& router, Edit& edit, const EpochPlaceholder& placeholder, const Call& call,
                             const IdempotencyKey* key, proto::WriteResult result)
    : edit_(edit),
      placeholder_(placeholder),
      key_(key),
      response_(router.RenderWriteResult(&edit.GetStore(), result)),
      prepared_row_count_(edit.GetUndoLog().size()) {
  if (key != nullptr) {
    idempotency_entry_ =
        placeholder.MakeMessageTemplate(key->EncodeEntry(edit.GetCaller(), std::move(result), response_, placeholder));
  }
  body_ = placeholder.MakeJsonTemplate(std::move(response_.body));
  std::vector<proto::ResourceChange> changes = ListResourceChanges(edit.GetStore(), edit.GetUndoLog());
  CheckDeviceNames(edit.GetStore(), changes);
  for (proto::ScopeDelta& delta : BuildDeltas(edit.GetStore(), edit.GetUndoLog(), changes)) {
    *record_.add_deltas() = std::move(delta);
  }
  std::ranges::copy_if(changes, std::back_inserter(placement_changes_),
                       std::bind_front(AffectsPlacement, std::cref(edit)));
  reserved_ids_ = EncodeReservedIds(changes);
  const bool is_rollback = call.HasPath({"v1", "rollback"});
  size_t resource_bytes = 0;
  for (const auto& [project, entry] : BuildHistoryEntries(edit.GetCaller(), call, std::move(changes))) {
    resource_bytes = std::max(resource_bytes, is_rollback ? CountChangedBytes(entry) : CountRemovedBytes(entry));
    history_entries_[project] = placeholder.MakeMessageTemplate(entry.SerializeAsString());
  }
  AddRows(edit.GetStore(), edit.GetUndoLog(), record_);
  CheckRecordSize(is_rollback, resource_bytes);
}

void PreparedWrite::CheckRecordSize(bool is_rollback, size_t resource_bytes) const {
  size_t record_bytes = record_.ByteSizeLong() + kCommitBytes;
  for (const auto& [project, entry] : history_entries_) record_bytes += entry.bytes.size() + kRetainedRowOverheadBytes;
  for (const auto& [project, ids] : reserved_ids_) record_bytes += ids.size() + kRetainedRowOverheadBytes;
  if (key_ != nullptr) record_bytes += idempotency_entry_.bytes.size() + kRetainedRowOverheadBytes;
  const auto check_limit = [&](std::string_view verb, size_t byte_count, size_t limit) {
    if (byte_count <= limit) return;
    ThrowTooLarge(fmt::format("The change {} {} bytes, too many for one epoch, whose limit is {}; {}.", verb,
                              byte_count, limit,
                              is_rollback ? "roll back to a later epoch first" : "make it in several steps"));
  };
  if (is_rollback) {
    check_limit("replaces", resource_bytes, kMaxRollbackBytes);
    check_limit("logs", record_bytes, kMaxRollbackRecordBytes);
  } else {
    check_limit("logs", record_bytes, kMaxChangeBytes);
    check_limit("removes", resource_bytes, kMaxRemovedBytes);
  }
}

std::vector<std::string> PreparedWrite::ExtractParts(size_t part_bytes) {
  proto::LogRecord fields;
  fields.mutable_rows()->Swap(record_.mutable_rows());
  // Relays replace no placeholder, and the catalog's owner must see a change of the relay set.
  if (EpochTemplate deltas = placeholder_.MakeMessageTemplate(record_.SerializeAsString()); !deltas.offsets.empty()) {
    epoch_dependent_deltas_ = std::move(deltas);
    TakeDeltas();
  } else if (std::ranges::count(record_.deltas(), ToNumber(ScopeId::kCluster), &proto::ScopeDelta::scope) == 0) {
    *fields.mutable_deltas() = TakeDeltas();
  }
  std::vector<std::string_view> values;
  values.reserve(history_entries_.size() + 1);
  for (const auto& [project, entry] : history_entries_) values.push_back(entry.bytes);
  if (key_ != nullptr) values.push_back(idempotency_entry_.bytes);
  for (const std::string_view value : values) extracted_value_sizes_.push_back(value.size());
  return SplitIntoParts(fields, values, part_bytes);
}

Execution PreparedWrite::Commit() {
  const Epoch epoch = edit_.GetEpoch();
  Execution execution{.response = std::move(response_), .needs_another_step = edit_.NeedsAnotherStep()};
  execution.response.body = std::move(body_).FillJson(epoch);
  execution.response.headers["X-Epochwall-Epoch"] = std::to_string(epoch);

  edit_.WriteCounter();
  UpdatePlacements(edit_, placement_changes_);
  std::vector<uint64_t> projects;
  for (auto& [project, entry] : history_entries_) {
    edit_.AddRetainedRow(RowType::kHistory, project, 0, std::move(entry).FillMessage(epoch));
    projects.push_back(project);
  }
  for (auto& [project, ids] : reserved_ids_)
    edit_.SetRow(MakeKey(RowType::kReservedIds, project, epoch), std::move(ids));
  UpdateFormerHosts(edit_, placement_changes_, projects);
  ExpireRows(edit_, kHistoryRetention, projects);
  if (key_ != nullptr) key_->StoreEntry(edit_, std::move(idempotency_entry_).FillMessage(epoch));
  ExpireKeysAndStoreClock(edit_);

  if (!epoch_dependent_deltas_.bytes.empty()) {
    record_ = ParseRow<proto::LogRecord>(std::move(epoch_dependent_deltas_).FillMessage(epoch));
  }
  record_.set_epoch_placeholder(placeholder_.value());
  CompleteRecord(edit_, prepared_row_count_, record_, extracted_value_sizes_);
  execution.record = std::move(record_);
  return execution;
}

}  // namespace epochwall::api
