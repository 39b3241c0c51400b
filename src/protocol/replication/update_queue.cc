#include "protocol/replication/update_queue.h"

#include <utility>

#include "protocol/replication/messages.h"

namespace epochwall::replication {
namespace {

void MergeUpdate(proto::PolicyUpdate later, proto::PolicyUpdate& merged) {
  merged.mutable_position()->Swap(later.mutable_position());
  for (proto::ScopeDelta& delta : *later.mutable_deltas()) *merged.add_deltas() = std::move(delta);
  if (later.has_scope_list()) merged.mutable_scope_list()->Swap(later.mutable_scope_list());
  if (later.has_pending_deltas()) {
    MergePendingDeltas(later.pending_deltas(), *merged.mutable_pending_deltas());
  } else {
    merged.clear_pending_deltas();
  }
  merged.set_needs_report(merged.needs_report() || later.needs_report());
}

void MergeUpdate(QueuedUpdate later, QueuedUpdate& merged) {
  for (std::shared_ptr<Preload>& preload : later.preloads) {
    // It is installed first, so the earlier deltas of its scope, a REMOVAL among them, must not apply.
    policy::Deltas& deltas = *merged.update.mutable_deltas();
    const auto is_replaced = [&](const proto::ScopeDelta& delta) {
      return preload->scope != nullptr && ScopeId{delta.scope()} == preload->scope->id();
    };
    deltas.erase(std::remove_if(deltas.begin(), deltas.end(), is_replaced), deltas.end());
    merged.preloads.push_back(std::move(preload));
  }
  MergeUpdate(std::move(later.update), merged.update);
}

}  // namespace

bool UpdateQueue::CanAdd(const proto::PolicyUpdate& update) const {
  const Position& previous = received_.position;
  return update.base_epoch() == previous.epoch &&
         (update.position().epoch() > previous.epoch || DecodePosition(update.position()) == previous);
}

void UpdateQueue::Add(Instant now, QueuedUpdate queued) {
  const proto::PolicyUpdate& update = queued.update;
  received_.position = DecodePosition(update.position());
  if (update.has_scope_list()) {
    received_.scopes.clear();
    for (const uint64_t scope : update.scope_list().scopes()) received_.scopes.push_back(ScopeId{scope});
    received_.pending_scopes.clear();
    for (const uint64_t scope : update.scope_list().pending_scopes())
      received_.pending_scopes.push_back(ScopeId{scope});
  }
  for (const proto::ScopeDelta& delta : update.deltas()) {
    if (delta.max_epoch() != 0) {
      received_.lagging_tenants[TenantId{delta.scope()}] = delta.max_epoch();
    } else if (delta.has_max_epoch() || delta.kind() != proto::ScopeDelta::INCREMENTAL) {
      received_.lagging_tenants.erase(TenantId{delta.scope()});
    }
  }
  if (waiting_) return MergeUpdate(std::move(queued), *waiting_);
  waiting_ = std::move(queued);
  waiting_since_ = now;
}

std::optional<QueuedUpdate> UpdateQueue::StartUpdate() {
  if (started_ || !waiting_) return std::nullopt;
  started_ = {received_.position, std::nullopt, waiting_since_, waiting_->update.needs_report(),
              waiting_->update.deltas_size() > 0};
  if (waiting_->update.has_scope_list() || received_.lagging_tenants != applied_.lagging_tenants) {
    started_->state = received_;
  }
  if (waiting_->update.has_scope_list()) {
    // The relay removes only the scopes that it knows of, and after DiscardUpdates it is told of none.
    AddRemovals(applied_.scopes, received_.scopes, waiting_->update);
  }
  return std::exchange(waiting_, std::nullopt);
}

bool UpdateQueue::FinishUpdate(Instant now) {
  StartedUpdate finished = *std::exchange(started_, std::nullopt);
  applied_.position = std::move(finished.position);
  if (finished.state) applied_ = *std::move(finished.state);
  if (finished.has_deltas) apply_latency_.Observe(now - finished.received_at);
  return finished.needs_report;
}

void UpdateQueue::DiscardUpdates() {
  started_.reset();
  waiting_.reset();
  received_ = {applied_.position, {}};
}

void UpdateQueue::AddRemovalOfTenants(Instant now) {
  if (applied_.scopes.size() <= 1) return;
  QueuedUpdate queued;
  *queued.update.mutable_position() = EncodePosition(applied_.position);
  queued.update.set_base_epoch(applied_.position.epoch);
  queued.update.mutable_scope_list()->add_scopes(ToNumber(ScopeId::kCluster));
  Add(now, std::move(queued));
}

}  // namespace epochwall::replication
