// One write in progress. Changes take effect at once, so later steps see them, and are undone unless the edit is kept.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control/api/store/random_source.h"
#include "control/api/store/view.h"

namespace epochwall::api {

inline constexpr size_t kMaxResourcesPerEdit = 5'000;
inline constexpr size_t kMaxMembersPerEdit = 200'000;
// Bounds what follows from a request, such as the ports of a network that each operation of a transaction disables.
inline constexpr uint64_t kMaxAccessedBytesPerEdit = 32 << 20;

// The dependent resources that one step of a deletion removes. Its history row holds all of them.
inline constexpr size_t kMaxDeletedBytesPerStep = 2 << 20;

// Version 1 has no placements: see placement/placement_upgrade.h.
inline constexpr uint32_t kCatalogFormatVersion = 2;

// Throws std::runtime_error if the rows were written in a format that this version cannot read.
proto::CatalogCounter ReadCounter(const RowStore& store);

// Exceeds every revision_number of the earlier generations.
constexpr uint64_t GetFirstRevision(uint64_t generation) { return generation << 32; }

class Edit : public View {
 public:
  struct Stamp {
    Epoch epoch = 0;       // May be an EpochPlaceholder's value.
    Epoch head_epoch = 0;  // When the edit began.
    int64_t time = 0;      // Seconds since 1970. 0 in an edit that no client has requested.
    proto::LogClockReading log_clock;
  };

  Edit(RowStore& store, const Caller& caller, RandomSource& random, Stamp stamp);
  Edit(const Edit&) = delete;
  Edit& operator=(const Edit&) = delete;
  ~Edit();

  // Handlers may store, render and test this for equality, but its value can be a placeholder.
  Epoch GetEpoch() const { return stamp_.epoch; }
  Epoch GetHeadEpoch() const { return stamp_.head_epoch; }
  int64_t GetTime() const { return stamp_.time; }
  const proto::LogClockReading& GetLogClock() const { return stamp_.log_clock; }
  RandomSource& GetRandomSource() { return random_; }

  // Returns a resource that is not stored yet. An empty `id` is generated.
  Resource MakeResource(const proto::Reference& project, std::string id = {});
  // For something that is no resource.
  uint64_t AllocateNumber();
  // True if this edit made `resource`.
  bool IsNew(const Resource& resource) const {
    return resource.number() >= initial_next_number_ && resource.epoch() == stamp_.epoch;
  }
  // Stores `resource`, and advances its revision once in each epoch.
  void Put(Resource& resource);
  // Advances the revision of a resource whose children changed.
  void MarkModified(uint64_t number);
  void Delete(uint64_t number);
  void SetRow(std::string key, RowValue value);
  // Adds a row that expires, dated by this edit.
  void AddRetainedRow(RowType type, uint64_t project, uint64_t tag, std::string value, bool is_generated_key = false);
  // Makes all later numbers at least `number`.
  void SkipNumbersBelow(uint64_t number);

  // These count what the request itself names, not what follows from it, and throw a 413 past the limit.
  void CountResources(size_t count);
  void CountMembers(size_t count);

  // Lifts kMaxAccessedBytesPerEdit, for an edit whose work has another bound.
  void RemoveAccessLimit() { has_access_limit_ = false; }

  // Makes this edit one step of a request that is too large for one epoch. See DeletionPhase.
  void StartDeletionStep(bool is_later_step);
  // Makes this step the controller's own, in place of an interrupted request's.
  void MarkResumed() { is_resumed_ = true; }
  bool IsResumed() const { return is_resumed_; }
  // The request's key, as IdempotencyKey::Serialize() gives it. Empty if it has none, or is no PUT.
  void SetSerializedKey(std::string key) { serialized_key_ = std::move(key); }
  const std::string& GetSerializedKey() const { return serialized_key_; }
  // An earlier attempt of this request has committed a step.
  void MarkRepeated() { is_repeated_ = true; }
  bool IsRepeated() const { return is_repeated_; }
  bool HasCommittedStep() const { return is_later_step_ || is_repeated_; }
  // Call this before deleting or rewriting a dependent resource of `byte_count` bytes. False leaves it to a later step.
  bool ReserveDeletion(size_t byte_count);
  bool NeedsAnotherStep() const { return step_byte_count_ > kMaxDeletedBytesPerStep; }

  // Returns the rows that differ from the start of the edit, with their original values, in key
  // order. Rows may be set afterwards, each once; they are appended, and count toward no limit.
  const UndoLog& FinalizeChanges();
  // Undoes every change, and finalizes the edit.
  void Discard();
  // Replaces the placeholder in the finalized rows, and dates the rows that are added from now on.
  void AssignEpoch(const EpochPlaceholder& placeholder, Epoch epoch, proto::LogClockReading log_clock);
  // Call this when the edit commits: other edits may have advanced the counter since it began.
  void WriteCounter();
  const UndoLog& GetUndoLog() const { return undo_log_; }
  UndoLog TakeUndoLog() { return std::exchange(undo_log_, {}); }

 private:
  RowStore& mutable_store_;
  RandomSource& random_;
  Stamp stamp_;
  uint64_t initial_next_number_;
  uint64_t next_number_;
  uint64_t initial_accessed_bytes_;
  UndoLog undo_log_;
  bool has_access_limit_ = true;
  bool is_later_step_ = false;
  bool is_resumed_ = false;
  bool is_repeated_ = false;
  std::string serialized_key_;
  size_t resource_count_ = 0;
  size_t member_count_ = 0;
  std::optional<size_t> step_byte_count_;  // Set in a step of a deletion.
};

}  // namespace epochwall::api
