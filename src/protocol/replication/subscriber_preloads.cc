// The Subscriber's preloads (preload.h): receiving, suspending, resuming and building them.
#include <fmt/format.h>

#include <algorithm>

#include "common/logging.h"
#include "protocol/lease/timings.h"
#include "protocol/replication/subscriber.h"

namespace epochwall::replication {

bool Subscriber::HandlePreloadPiece(Instant now, proto::PreloadPiece& piece) {
  if (!preload_ || preload_->link != subscribed_link_ || preload_->id != piece.preload_id()) {
    if (preload_ && preload_state_ == PreloadState::kReceiving)
      suspended_preloads_.push_back(std::exchange(preload_, nullptr));
    DiscardPreload(now);
    const auto resumed = std::ranges::find_if(suspended_preloads_, [&](const auto& preload) {
      return preload->link == subscribed_link_ && preload->id == piece.preload_id();
    });
    if (resumed != suspended_preloads_.end()) {
      preload_ = std::move(*resumed);
      suspended_preloads_.erase(resumed);
    } else if (piece.is_first() && !StartPreload(piece)) {
      return false;
    }
    DiscardSuspendedPreloads(now, {piece.suspended_ids().data(), static_cast<size_t>(piece.suspended_ids_size())});
    if (!preload_) return true;  // The update that abandons a preload can pass its last piece.
    preload_state_ = PreloadState::kReceiving;
  }
  if (preload_state_ != PreloadState::kReceiving) {
    last_refusal_ = fmt::format("{}: preload_id {} has a piece after its last", GetRelayName(), piece.preload_id());
    return false;
  }
  if (piece.has_resume_point()) preload_->resume_points.push_back(piece.resume_point());
  preload_->pieces.push_back(std::move(*piece.mutable_data()));
  if (!piece.is_last()) return true;
  // The transfer has arrived, so failovers during long builds must not add up to a timeout that outlasts the lease.
  // A count of 1 still prevents rebalancing, which would restart the preload.
  abandoned_transfer_count_ = std::min(abandoned_transfer_count_, 1);
  preload_state_ = PreloadState::kBuilding;
  if (const auto lag = updates_.applied().lagging_tenants.find(preload_->scope_id);
      lag != updates_.applied().lagging_tenants.end() && lag->second == preload_->base_epoch) {
    preload_->base = owner_.CopyScope(preload_->scope_id);
  }
  // A lagging tenant also waits for the smaller scopes that the relay sends before it.
  (owner_.*(HasLaggingTenant() ? &Owner::RunLagWork : &Owner::RunPreloadWork))(
      now, PreloadBuildTask{preload_}, [this, built = std::weak_ptr(preload_)](Instant finish_time) {
        if (preload_ && preload_ == built.lock()) FinishPreload(finish_time);
      });
  return true;
}

void Subscriber::FinishPreload(Instant now) {
  if (preload_->error.empty()) {
    preload_state_ = PreloadState::kBuilt;
    return SendReport();
  }
  last_refusal_ = fmt::format("a preloaded tenant is invalid: {}", preload_->error);
  spdlog::error("{}", last_refusal_);
  CloseLink(now, preload_->link);
  DiscardPreload(now);
  next_attempt_ = now + lease::kRenewalInterval;  // The next relay's snapshot may fail too.
}

// Only the history up to the switch's own position is known to be the next relay's too.
void Subscriber::SaveResumablePreload() {
  if (!preload_ || preload_state_ != PreloadState::kReceiving) return;
  if (preload_->TruncateToResumePoint(updates_.received().position.epoch)) resumable_preload_ = preload_;
  preload_.reset();
}

bool Subscriber::StartPreload(const proto::PreloadPiece& piece) {
  preload_ =
      std::make_shared<Preload>(subscribed_link_, piece.preload_id(), ScopeId{piece.scope()}, piece.base_epoch());
  if (piece.kept_byte_count() == 0) return true;
  const std::shared_ptr<Preload> saved = std::exchange(resumable_preload_, nullptr);
  if (!saved || saved->scope_id != preload_->scope_id ||
      saved->resume_points.front().byte_count() != piece.kept_byte_count()) {
    last_refusal_ =
        fmt::format("{}: preload_id {} continues bytes that the switch lacks", GetRelayName(), piece.preload_id());
    preload_.reset();
    return false;
  }
  preload_->pieces = std::move(saved->pieces);
  preload_->resume_points = std::move(saved->resume_points);
  return true;
}

// Freeing a large tenant takes as long as many packet batches.
void Subscriber::DiscardPreload(Instant now) {
  if (!preload_) return;
  preload_->is_discarded = true;
  owner_.RunPreloadWork(now, [preload = std::exchange(preload_, nullptr)] {}, {});
}

void Subscriber::DiscardSuspendedPreloads(Instant now, std::span<const uint64_t> kept_ids) {
  for (std::shared_ptr<Preload>& suspended : suspended_preloads_) {
    if (suspended->link == subscribed_link_ && std::ranges::count(kept_ids, suspended->id) > 0) continue;
    owner_.RunPreloadWork(now, [preload = std::exchange(suspended, nullptr)] {}, {});
  }
  std::erase(suspended_preloads_, nullptr);
}

uint64_t Subscriber::GetBuiltPreloadId() const {
  return preload_ && preload_->link == subscribed_link_ && preload_state_ == PreloadState::kBuilt ? preload_->id : 0;
}

}  // namespace epochwall::replication
