#include "control/sequencer/catalog_replica.h"

#include <fmt/format.h>

#include "common/crypto.h"

namespace epochwall::sequencer {
namespace {

constexpr uint64_t kEntriesPerRead = 128;

}  // namespace

CatalogReplica::CatalogReplica(std::string cluster_id, api::CatalogOptions catalog_options, bool defers_history)
    : cluster_id_(std::move(cluster_id)),
      catalog_options_(std::move(catalog_options)),
      defers_history_(defers_history),
      catalog_(MakeCatalogOptions()) {}

KeyRange CatalogReplica::GetNextRange() const {
  if (loader_) return loader_->GetNextRange();
  return kLogEntries.GetRange(next_entry_index_, next_entry_index_ + (is_loaded_ ? kEntriesPerRead : 1));
}

std::optional<KeyRange> CatalogReplica::FindLaterRange(size_t read_count) const {
  if (loader_) return loader_->FindRange(read_count);
  const uint64_t first_index = next_entry_index_ + read_count * kEntriesPerRead;
  if (!is_loaded_ || first_index + kEntriesPerRead > head_.fields.end_entry_index()) return std::nullopt;
  return kLogEntries.GetRange(first_index, first_index + kEntriesPerRead);
}

CatalogReplica::Progress CatalogReplica::ConsumeRead(StoreReadResult result, bool defers_rows) {
  Progress progress;
  if (!result.is_ok) return progress;
  try {
    Head head = Head::Parse(std::move(result.head), cluster_id_);
    if (head.fields.sequence() < head_.fields.sequence()) return progress;
    const bool was_loaded = is_loaded_;
    AdoptHead(std::move(head));
    if (!was_loaded) {
      LoadCheckpoint(result.values, progress);
    } else if (is_loaded_) {
      ApplyEntries(result.values, progress);
    }
    CheckPosition();
    problem_.clear();
  } catch (const StoreError& error) {
    problem_ = error.what();
    Unload();
    catalog_.BuildIndexes();
    return {};
  }
  if (!defers_rows) catalog_.BuildIndexes();
  while (!defers_rows && ApplyRows()) {
  }
  return progress;
}

bool CatalogReplica::ApplyRows() {
  constexpr size_t kRowsPerCall = 128;
  for (size_t row_count = 0; row_count < kRowsPerCall && HasDeferredRows();) row_count += applier_.ApplyPart(catalog_);
  return HasDeferredRows();
}

void CatalogReplica::ConsumeCurrentHead(std::string head_bytes) {
  if (head_bytes == head_.bytes) return;
  try {
    Head head = Head::Parse(std::move(head_bytes), cluster_id_);
    if (head.fields.sequence() <= head_.fields.sequence()) Unload();
    AdoptHead(std::move(head));
    CheckPosition();
  } catch (const StoreError& error) {
    problem_ = error.what();
    Unload();
  }
}

void CatalogReplica::ConsumeOwnWrite(Head head, const std::vector<replication::SealedRecord>& records,
                                     const replication::PartBatch& batch) {
  head_ = std::move(head);
  next_entry_index_ = head_.fields.end_entry_index();
  position_ = head_.GetPosition();
  for (const replication::SealedRecord& sealed : records) {
    if (sealed.prefix != nullptr) prefixes_.RemovePrefix(sealed.prefix->id);
    if (sealed.position.epoch <= catalog_.GetHeadEpoch()) continue;
    replication::SealedRecord parsed = replication::ParseRecord(sealed.bytes, sealed.prefix).value();
    applier_.AddRecord(parsed);
    while (ApplyRows()) {
    }
  }
  // If the result of a later write is lost, this replica reads the record that names these parts.
  prefixes_.AddWrittenParts(batch);
  catalog_.Confirm(position_.epoch);
}

void CatalogReplica::AdoptHead(Head head) {
  head_ = std::move(head);
  const bool has_next_entry =
      head_.fields.first_entry_index() <= next_entry_index_ && next_entry_index_ <= head_.fields.end_entry_index();
  if (is_loaded_ && !has_next_entry) Unload();
}

void CatalogReplica::CheckPosition() const {
  if (IsCaughtUp() && position_ != head_.GetPosition()) {
    throw StoreError(fmt::format("the log ends at epoch {} with another hash than its head, which names epoch {}",
                                 position_.epoch, head_.fields.epoch()));
  }
}

void CatalogReplica::StartLoading() {
  next_catalog_ = std::make_unique<api::Catalog>(MakeCatalogOptions());
  const auto load_row = std::bind_front(&api::Catalog::LoadRowWithoutIndexes, next_catalog_.get());
  if (const proto::PolicyCheckpoints& policy = head_.fields.policy(); defers_history_ && policy.has_checkpoint()) {
    next_catalog_->DeferHistory(policy.checkpoint().epoch());
    loader_.emplace(policy.checkpoint(), CheckpointKind::kPolicy, load_row);
  } else {
    loader_.emplace(head_.fields.checkpoint(), CheckpointKind::kFull, load_row);
  }
}

void CatalogReplica::LoadCheckpoint(const std::vector<KeyValue>& values, Progress& progress) {
  loader_ ? loader_->ConsumeValues(values) : StartLoading();
  if (!loader_->HasReadAll()) return;
  loader_->Finish();
  next_catalog_->FinishLoading(loader_->checkpoint().epoch());
  catalog_ = std::move(*std::exchange(next_catalog_, nullptr));
  ++load_count_;
  loaded_checkpoint_ = loader_->checkpoint();
  next_entry_index_ = loader_->checkpoint().end_entry_index();
  position_ = {loader_->checkpoint().epoch(), loader_->checkpoint().hash()};
  prefixes_ = loader_->TakePrefixes();
  loader_.reset();
  is_loaded_ = true;
  progress.has_loaded_checkpoint = true;
}

void CatalogReplica::ApplyEntries(const std::vector<KeyValue>& entries, Progress& progress) {
  if (entries.empty() && !IsCaughtUp()) {
    throw StoreError(fmt::format("etcd key {} is missing", kLogEntries.GetKey(next_entry_index_)));
  }
  for (const KeyValue& entry : entries) {
    CheckKey(kLogEntries, entry, next_entry_index_++);
    progress.entries.push_back(ParseLogEntry(entry, position_, prefixes_));
    for (replication::SealedRecord& sealed : progress.entries.back().records) {
      applier_.AddRecord(sealed);
      position_ = sealed.position;
    }
  }
}

void CatalogReplica::Unload() {
  is_loaded_ = false;
  applier_ = {};
  loader_.reset();
  next_catalog_.reset();
}

// Two catalogs with one seed would issue the same IDs and tokens.
api::CatalogOptions CatalogReplica::MakeCatalogOptions() {
  catalog_options_.random_seed = ComputeSha256(catalog_options_.random_seed);
  api::CatalogOptions options = catalog_options_;
  options.random_seed = ComputeSha256("catalog" + options.random_seed);
  return options;
}

}  // namespace epochwall::sequencer
