#include "protocol/replication/preload.h"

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
    scope = policy::Store::LoadScope(deltas);
  } catch (const policy::InvalidDelta& invalid_delta) {
    error = invalid_delta.what();
  }
}

std::vector<std::shared_ptr<const policy::Scope>> QueuedUpdate::ListPreloadedScopes() const {
  std::vector<std::shared_ptr<const policy::Scope>> scopes;
  scopes.reserve(preloads.size());
  for (const std::shared_ptr<Preload>& preload : preloads) scopes.push_back(preload->scope);
  return scopes;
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

}  // namespace epochwall::replication
