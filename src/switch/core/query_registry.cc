#include "switch/core/query_registry.h"

#include "protocol/replication/query_timings.h"

namespace epochwall::vswitch {
namespace {

// Far above the time for which a controller or the CLI retries, and below the age at which an Idempotency-Key expires.
constexpr Duration kDeletionCountRetention = 10min;
constexpr size_t kMaxRetainedRequestCount = 65536;

}  // namespace

bool QueryRegistry::AddQuery(uint64_t query_id, uint64_t nonce) {
  if (nonce == 0) return true;
  if (const auto found = deletions_.find(nonce); found != deletions_.end() && found->second.answer) {
    send_answer_(query_id, *found->second.answer);
    return false;
  }
  const bool is_new = latest_query_ids_.insert_or_assign(nonce, query_id).second;
  if (is_new) running_nonces_[query_id] = nonce;
  return is_new;
}

void QueryRegistry::SendAnswer(uint64_t query_id, std::string payload) {
  if (const auto running = running_nonces_.extract(query_id)) {
    query_id = latest_query_ids_.extract(running.mapped()).mapped();
    if (const auto found = deletions_.find(running.mapped()); found != deletions_.end()) found->second.answer = payload;
  }
  send_answer_(query_id, std::move(payload));
}

void QueryRegistry::AnnounceDeletion(Instant now, uint64_t nonce) {
  while (!announced_nonces_.empty() && deletions_.at(announced_nonces_.front()).deadline <= now) {
    deletions_.erase(announced_nonces_.front());
    announced_nonces_.pop_front();
  }
  if (deletions_.try_emplace(nonce, Deletion{now + replication::kDeletionLifetime}).second) {
    announced_nonces_.push_back(nonce);
  }
}

Instant QueryRegistry::GetDeletionDeadline(uint64_t nonce) const {
  if (nonce == 0) return Instant::max();
  const auto found = deletions_.find(nonce);
  return found == deletions_.end() ? Instant::min() : found->second.deadline;
}

std::shared_ptr<DeletionCounts> QueryRegistry::GetOrAddDeletionCounts(Instant now, uint64_t request_id) {
  if (request_id == 0) return std::make_shared<DeletionCounts>();
  while (count_expiries_.size() > kMaxRetainedRequestCount ||
         (!count_expiries_.empty() && count_expiries_.front().first <= now)) {
    deletion_counts_.erase(count_expiries_.front().second);
    count_expiries_.pop_front();
  }
  std::shared_ptr<DeletionCounts>& counts = deletion_counts_[request_id];
  if (!counts) {
    counts = std::make_shared<DeletionCounts>();
    count_expiries_.emplace_back(now + kDeletionCountRetention, request_id);
  }
  return counts;
}

}  // namespace epochwall::vswitch
