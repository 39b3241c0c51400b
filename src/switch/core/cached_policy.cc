#include "switch/core/cached_policy.h"

#include "common/logging.h"
#include "protocol/replication/messages.h"

namespace epochwall::vswitch {
namespace {

// In bytes, about 50 ms of building: a start or a resynchronization.
constexpr size_t kMinParallelUpdateSize = size_t{4} << 20;

}  // namespace

size_t GetUpdateSize(const proto::PolicyUpdate& update) {
  size_t size = 0;
  for (const proto::ScopeDelta& delta : update.deltas()) {
    size += delta.deferred().size();
    for (const proto::Change& change : delta.changes()) {
      size += 1 + change.update_address_group().added_size() + change.update_address_group().removed_size();
    }
  }
  return size;
}

CachedPolicy::CachedPolicy(CacheFile& file, std::string_view cluster_id, std::string_view host_id,
                           Environment& environment)
    : environment(environment), cache(file, cluster_id, host_id) {
  std::optional<proto::PolicyUpdate> cached = cache.Load();
  if (cached && !ApplyCachedUpdate(*std::move(cached))) cache.Clear();
}

bool CachedPolicy::LoadAppended() {
  std::optional<proto::PolicyUpdate> appended = cache.LoadAppended();
  return appended && (!appended->has_position() || ApplyCachedUpdate(*std::move(appended)));
}

bool CachedPolicy::ApplyCachedUpdate(proto::PolicyUpdate update) try {
  const replication::QueuedUpdate queued{std::move(update)};
  store.Commit(queued.update.position().epoch(), PrepareDeltas(queued, policy::WorkBudget()));
  RecordUpdate(queued.update);
  loaded_position = position;
  return true;
} catch (const policy::InvalidDelta& error) {
  spdlog::warn("discarding the policy cache: {}", error.what());
  return false;
}

void CachedPolicy::RecordUpdate(const proto::PolicyUpdate& update) {
  position = replication::DecodePosition(update.position());
  replication::MergePendingDeltas(update.pending_deltas(), pending_deltas);
}

policy::PreparedUpdate CachedPolicy::PrepareDeltas(const replication::QueuedUpdate& queued,
                                                   policy::WorkBudget budget) const {
  policy::PrepareOptions options = queued.MakePrepareOptions();
  options.budget = budget;
  if (GetUpdateSize(queued.update) >= kMinParallelUpdateSize) {
    options.run_in_parallel = std::bind_front(&Environment::RunInParallel, &environment);
  }
  return store.Prepare(queued.update.deltas(), std::move(options));
}

}  // namespace epochwall::vswitch
