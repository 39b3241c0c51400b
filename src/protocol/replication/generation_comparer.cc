#include "protocol/replication/generation_comparer.h"

#include <tuple>

namespace epochwall::replication {
namespace {

// Exporting this much twice takes a few milliseconds. No lease for the new generation is of use before the end.
constexpr size_t kSliceBytes = size_t{128} << 10;
// A smaller scope's snapshot takes a few kilobytes.
constexpr size_t kMinComparedItemCount = 128;

auto GetKey(const policy::ExportCursor& cursor) { return std::tie(cursor.section, cursor.number, cursor.member); }

}  // namespace

GenerationComparer::GenerationComparer(PolicyHistory previous, Epoch loaded_epoch)
    : previous_(std::move(previous)), loaded_epoch_(loaded_epoch), scopes_(previous_.store().ListScopes()) {
  std::erase_if(scopes_, [&](ScopeId id) {
    const policy::Scope* const scope = previous_.store().FindScope(id);
    return scope == nullptr || scope->GetItemCount() < kMinComparedItemCount;
  });
}

bool GenerationComparer::CompareNextSlice(PolicyHistory& current) {
  for (size_t byte_count = 0; !scopes_.empty() && byte_count < kSliceBytes;) {
    const ScopeId id = scopes_.back();
    const policy::Scope* const scope = current.store().FindScope(id);
    if (scope != nullptr && !current.HasChangedAfter(id, loaded_epoch_) &&
        scope->GetItemCount() == previous_.store().FindScope(id)->GetItemCount()) {
      policy::ExportCursor previous_cursor = cursor_;
      const std::string slice = current.store().ExportSlice(id, cursor_, kSliceBytes).SerializeAsString();
      byte_count += slice.size();
      if (slice == previous_.store().ExportSlice(id, previous_cursor, kSliceBytes).SerializeAsString() &&
          GetKey(cursor_) == GetKey(previous_cursor)) {
        if (cursor_.section != policy::ExportCursor::Section::kEnd) continue;
        current.SetUnchangedSince(id, previous_.GetLastChange(id));
      }
    }
    scopes_.pop_back();
    cursor_ = {};
  }
  return !scopes_.empty();
}

}  // namespace epochwall::replication
