#include "protocol/replication/preload.h"

#include <algorithm>

#include "absl/strings/str_join.h"
#include "protocol/replication/deferred_deltas.h"

namespace epochwall::replication {

void Preload::BuildScope() {
  std::string bytes = absl::StrJoin(std::exchange(pieces, {}), "");
  proto::ControlMessage message;
  if (!ParseWithDeferredDeltas(std::exchange(bytes, {}), message)) {
    error = "the pieces are not a valid ControlMessage";
    return;
  }
  deltas = std::move(*message.mutable_update()->mutable_deltas());
  try {
    if (base_epoch == 0) {
      scope = policy::Store::LoadScope(deltas);
    } else if (base != nullptr) {
      edit = policy::Store::BuildEdit(std::move(*std::exchange(base, nullptr)), deltas);
    }
  } catch (const policy::InvalidDelta& invalid_delta) {
    error = invalid_delta.what();
  }
}

bool Preload::TruncateToResumePoint(Epoch epoch) {
  while (!resume_points.empty() && resume_points.back().epoch() > epoch) resume_points.pop_back();
  if (resume_points.empty()) return false;
  resume_points.erase(resume_points.begin(), resume_points.end() - 1);
  size_t remaining_count = resume_points.front().byte_count();
  for (std::string& piece : pieces) {
    piece.resize(std::min(piece.size(), remaining_count));
    remaining_count -= piece.size();
  }
  return remaining_count == 0;
}

policy::PrepareOptions QueuedUpdate::MakePrepareOptions() const {
  policy::PrepareOptions options;
  for (const std::shared_ptr<Preload>& preload : preloads) {
    preload->scope ? options.preloaded_scopes.push_back(preload->scope)
                   : options.prebuilt_edits.push_back(preload->edit);
  }
  return options;
}

proto::PolicyUpdate QueuedUpdate::TakeWholeUpdate() {
  if (preloads.empty()) return std::move(update);
  policy::Deltas later_deltas;
  later_deltas.Swap(update.mutable_deltas());
  for (const std::shared_ptr<Preload>& preload : preloads) {
    for (proto::ScopeDelta& delta : preload->deltas) *update.add_deltas() = std::move(delta);
  }
  for (proto::ScopeDelta& delta : later_deltas) *update.add_deltas() = std::move(delta);
  return std::move(update);
}

void MergePendingDeltas(const proto::PendingDeltas& later, proto::PendingDeltas& merged) {
  if (!later.continues_previous() || merged.scopes().empty()) {
    merged = later;
    return;
  }
  const auto is_obsolete = [&](const proto::PendingDeltas::Delta& delta) {
    return delta.epoch() <= later.base_epoch() || !std::ranges::binary_search(later.scopes(), delta.scope());
  };
  auto& deltas = *merged.mutable_deltas();
  deltas.erase(std::remove_if(deltas.begin(), deltas.end(), is_obsolete), deltas.end());
  deltas.MergeFrom(later.deltas());
  *merged.mutable_scopes() = later.scopes();
  merged.set_base_epoch(later.base_epoch());
  merged.set_epoch(later.epoch());
}

proto::PendingDeltas CopyWithoutDeltas(const proto::PendingDeltas& pending) {
  proto::PendingDeltas copy;
  *copy.mutable_scopes() = pending.scopes();
  copy.set_base_epoch(pending.base_epoch());
  copy.set_epoch(pending.epoch());
  for (const proto::PendingDeltas::Delta& delta : pending.deltas()) {
    if (delta.message().empty()) *copy.add_deltas() = delta;
  }
  return copy;
}

bool AppendPendingDeltas(const proto::PendingDeltas& pending, proto::PolicyUpdate& update) {
  if (pending.continues_previous() || pending.base_epoch() > update.snapshot_epoch() ||
      pending.epoch() != update.position().epoch()) {
    return false;
  }
  for (const proto::PendingDeltas::Delta& delta : pending.deltas()) {
    if (delta.epoch() <= update.snapshot_epoch()) continue;
    if (!std::ranges::binary_search(update.scope_list().scopes(), delta.scope())) continue;
    proto::ControlMessage message;
    if (delta.message().empty() || !ParseWithDeferredDeltas(delta.message(), message)) return false;
    for (proto::ScopeDelta& parsed : *message.mutable_update()->mutable_deltas())
      *update.add_deltas() = std::move(parsed);
  }
  return true;
}

}  // namespace epochwall::replication
