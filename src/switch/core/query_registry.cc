#include "switch/core/query_registry.h"

#include <utility>

#include "protocol/replication/query_timings.h"

namespace epochwall::vswitch {
namespace {

using Kind = DeletionRecords::Kind;
using Record = DeletionRecords::Record;

// Far above the time for which a controller or the CLI retries, and below the age at which an Idempotency-Key expires.
constexpr Duration kDeletionCountRetention = 10min;

}  // namespace

bool QueryRegistry::AddQuery(uint64_t query_id, uint64_t nonce) {
  if (nonce == 0) return true;
  if (const auto found = deletion_answers_.find(nonce); found != deletion_answers_.end()) {
    send_answer_(query_id, found->second);
    return false;
  }
  const bool is_new = latest_query_ids_.insert_or_assign(nonce, query_id).second;
  if (is_new) running_nonces_[query_id] = nonce;
  return is_new;
}

void QueryRegistry::SendAnswer(uint64_t query_id, std::string payload) {
  if (const auto running = running_nonces_.extract(query_id)) {
    query_id = latest_query_ids_.extract(running.mapped()).mapped();
    // A late copy must not run again in the next process, which lacks the answer.
    if (Record* const announcement = records_.FindRecord(Kind::kAnnouncement, running.mapped())) {
      answer_expiries_.emplace_back(std::exchange(announcement->expiry, Instant::min()), running.mapped());
      deletion_answers_[running.mapped()] = payload;
    }
  }
  send_answer_(query_id, std::move(payload));
}

void QueryRegistry::AnnounceDeletion(Instant now, uint64_t nonce) {
  for (; !answer_expiries_.empty() && answer_expiries_.front().first <= now; answer_expiries_.pop_front())
    deletion_answers_.erase(answer_expiries_.front().second);
  records_.GetOrAddRecord(now, Kind::kAnnouncement, nonce, replication::kDeletionLifetime);
}

Instant QueryRegistry::GetDeletionDeadline(uint64_t nonce) const {
  if (nonce == 0) return Instant::max();
  const Record* const announcement = records_.FindRecord(Kind::kAnnouncement, nonce);
  return announcement != nullptr ? announcement->expiry : Instant::min();
}

DeletionCounts& QueryRegistry::GetOrAddDeletionCounts(Instant now, uint64_t request_id) {
  return records_.GetOrAddRecord(now, Kind::kRequest, request_id, kDeletionCountRetention).counts;
}

DeletionCounts QueryRegistry::GetDeletionCounts(uint64_t request_id) const {
  const Record* const request = records_.FindRecord(Kind::kRequest, request_id);
  return request != nullptr ? request->counts : DeletionCounts();
}

}  // namespace epochwall::vswitch
