#include "protocol/replication/update_queue.h"

#include <utility>

#include "protocol/replication/messages.h"

namespace epochwall::replication {
namespace {

void MergeUpdate(proto::PolicyUpdate later, proto::PolicyUpdate& merged) {
  merged.mutable_position()->Swap(later.mutable_position());
  for (proto::ScopeDelta& delta : *later.mutable_deltas()) *merged.add_deltas() = std::move(delta);
  if (later.has_scope_list()) merged.mutable_scope_list()->Swap(later.mutable_scope_list());
  merged.set_needs_report(merged.needs_report() || later.needs_report());
}

}  // namespace

bool UpdateQueue::CanAdd(const proto::PolicyUpdate& update) const {
  const Position& previous = received_.position;
  return update.base_epoch() == previous.epoch &&
         (update.position().epoch() > previous.epoch || DecodePosition(update.position()) == previous);
}

void UpdateQueue::Add(Instant now, proto::PolicyUpdate update) {
  received_.position = DecodePosition(update.position());
  if (update.has_scope_list()) {
    received_.scopes.clear();
    for (const uint64_t scope : update.scope_list().scopes()) received_.scopes.push_back(ScopeId{scope});
  }
  if (waiting_) return MergeUpdate(std::move(update), *waiting_);
  waiting_ = std::move(update);
  waiting_since_ = now;
}

std::optional<proto::PolicyUpdate> UpdateQueue::StartUpdate() {
  if (started_ || !waiting_) return std::nullopt;
  started_ = {received_.position, std::nullopt, waiting_since_, waiting_->needs_report(), waiting_->deltas_size() > 0};
  if (waiting_->has_scope_list()) {
    started_->scopes = received_.scopes;
    // The relay removes only the scopes that it knows of, and after DiscardUpdates it is told of none.
    AddRemovals(applied_.scopes, received_.scopes, *waiting_);
  }
  return std::exchange(waiting_, std::nullopt);
}

bool UpdateQueue::FinishUpdate(Instant now) {
  StartedUpdate finished = *std::exchange(started_, std::nullopt);
  applied_.position = std::move(finished.position);
  if (finished.scopes) applied_.scopes = *std::move(finished.scopes);
  if (finished.has_deltas) apply_latency_.Observe(now - finished.received_at);
  return finished.needs_report;
}

void UpdateQueue::DiscardUpdates() {
  started_.reset();
  waiting_.reset();
  received_ = {applied_.position, {}};
}

}  // namespace epochwall::replication
