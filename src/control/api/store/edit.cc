#include "control/api/store/edit.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/api/request/api_error.h"
#include "protocol/policy/assignment_number.h"

namespace epochwall::api {

proto::CatalogCounter ReadCounter(const RowStore& store) {
  proto::CatalogCounter counter;
  counter.set_format_version(kCatalogFormatVersion);
  counter.set_next_number(ToNumber(kOperatorTenant) + 1);
  if (const RowValue value = store.Find(MakeKey(RowType::kCounter))) {
    counter = ParseRow<proto::CatalogCounter>(*value);
  }
  if (counter.format_version() == 0 || counter.format_version() > kCatalogFormatVersion) {
    throw std::runtime_error(fmt::format("the catalog has format_version {}; this program reads versions 1 to {}",
                                         counter.format_version(), kCatalogFormatVersion));
  }
  return counter;
}

Edit::Edit(RowStore& store, const Caller& caller, RandomSource& random, Stamp stamp)
    : View(store, caller),
      mutable_store_(store),
      random_(random),
      stamp_(std::move(stamp)),
      initial_next_number_(ReadCounter(store).next_number()),
      next_number_(initial_next_number_),
      initial_accessed_bytes_(store.GetAccessedBytes()) {}

Edit::~Edit() { mutable_store_.Undo(std::move(undo_log_)); }

uint64_t Edit::AllocateNumber() {
  const uint64_t number = mutable_store_.AllocateNumber(next_number_);
  if (policy::IsAssignment(PortId{number})) {
    throw ApiError(409, "NumbersExhausted",
                   "The cluster has used all numbers of its generation; the operator must restore a new backup.");
  }
  next_number_ = number + 1;
  return number;
}

Resource Edit::MakeResource(const proto::Reference& project, std::string id) {
  Resource resource;
  resource.set_number(AllocateNumber());
  resource.set_id(id.empty() ? random_.GenerateUuid() : std::move(id));
  *resource.mutable_project() = project;
  resource.set_created_at(stamp_.time);
  return resource;
}

void Edit::Put(Resource& resource) {
  if (resource.epoch() != stamp_.epoch) {
    // A restore has set the resources of earlier generations back, and an If-Match may name a discarded revision.
    const uint64_t generation = GetGeneration(next_number_);
    const uint64_t min_revision = GetGeneration(resource.number()) < generation && resource.revision_number() != 0
                                      ? GetFirstRevision(generation)
                                      : 0;
    resource.set_revision_number(std::max(resource.revision_number() + 1, min_revision));
  }
  resource.set_epoch(stamp_.epoch);
  if (stamp_.time != 0) resource.set_updated_at(stamp_.time);
  SetRow(MakeKey(RowType::kResource, resource.number()), resource.SerializeAsString());
}

void Edit::MarkModified(uint64_t number) {
  std::optional<Resource> resource = GetStore().FindResource(number);
  if (resource && resource->epoch() != stamp_.epoch) Put(*resource);
}

void Edit::Delete(uint64_t number) { SetRow(MakeKey(RowType::kResource, number), std::nullopt); }

void Edit::SetRow(std::string key, RowValue value) {
  if (has_access_limit_ && GetStore().GetAccessedBytes() - initial_accessed_bytes_ > kMaxAccessedBytesPerEdit) {
    ThrowTooLarge(fmt::format("The request reads and writes more than {} bytes of resources; make it in several steps.",
                              kMaxAccessedBytesPerEdit));
  }
  RowValue previous = mutable_store_.Set(key, std::move(value));
  undo_log_.push_back({std::move(key), std::move(previous)});
}

void Edit::AddRetainedRow(RowType type, uint64_t project, uint64_t tag, std::string value, bool is_generated_key) {
  const int64_t time = is_generated_key ? RetainedKey::kGeneratedKeyMarker : stamp_.time;
  SetRow(RetainedKey{type, project, stamp_.epoch, time, tag, stamp_.log_clock.time_ms()}.Encode(), std::move(value));
}

void Edit::SkipNumbersBelow(uint64_t number) { next_number_ = std::max(next_number_, number); }

void Edit::CountResources(size_t count) {
  resource_count_ += count;
  if (resource_count_ > kMaxResourcesPerEdit) {
    ThrowTooLarge(fmt::format("The request writes more than {} resources.", kMaxResourcesPerEdit));
  }
}

void Edit::CountMembers(size_t count) {
  member_count_ += count;
  if (member_count_ > kMaxMembersPerEdit) {
    ThrowTooLarge(fmt::format("The request adds and removes more than {} addresses.", kMaxMembersPerEdit));
  }
}

void Edit::StartDeletionStep(bool is_later_step) {
  is_later_step_ = is_later_step;
  RemoveAccessLimit();
  step_byte_count_ = 0;
}

bool Edit::ReserveDeletion(size_t byte_count) {
  if (step_byte_count_) *step_byte_count_ += byte_count;
  return !NeedsAnotherStep();
}

const UndoLog& Edit::FinalizeChanges() {
  RemoveAccessLimit();
  std::ranges::stable_sort(undo_log_, {}, &UndoEntry::key);
  const auto repeated = std::ranges::unique(undo_log_, {}, &UndoEntry::key);
  undo_log_.erase(repeated.begin(), repeated.end());
  std::erase_if(undo_log_, [&](const UndoEntry& entry) { return entry.value == GetStore().Find(entry.key); });
  return undo_log_;
}

void Edit::Discard() {
  RemoveAccessLimit();
  mutable_store_.Undo(std::exchange(undo_log_, {}));
}

void Edit::AssignEpoch(const EpochPlaceholder& placeholder, Epoch epoch, proto::LogClockReading log_clock) {
  mutable_store_.FillEpoch(undo_log_, placeholder, epoch);
  stamp_.epoch = epoch;
  stamp_.log_clock = std::move(log_clock);
}

void Edit::WriteCounter() {
  if (next_number_ == initial_next_number_) return;
  proto::CatalogCounter counter = ReadCounter(GetStore());
  counter.set_next_number(std::max(counter.next_number(), next_number_));
  SetRow(MakeKey(RowType::kCounter), counter.SerializeAsString());
}

}  // namespace epochwall::api
