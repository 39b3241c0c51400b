#include "switch/pipeline/flow_log_queue.h"

namespace epochwall::datapath {
namespace {

// How far a project may run ahead of its rate. Cuts and resumptions have priority: a flood of opens leaves them room.
constexpr Duration kMaxBurst = 2s;
constexpr Duration kMaxDeferredBurst = 3s;
constexpr Duration kMaxPriorityBurst = 5s;
// The second half of the queue is for the projects that are within this of their rate.
constexpr Duration kMaxBurstInBacklog = 1s;
// Leaves room for the records that shards have not pushed yet.
constexpr size_t kMaxSizeForDeferredRecords = FlowLogQueue::kCapacity * 3 / 4;
constexpr Duration kIdleTimeout = 1s;
constexpr size_t kMaxGarbageCount = 256;

}  // namespace

FlowLogQueue::~FlowLogQueue() {
  for (const FlowLogAccount* const account : ListAccounts()) delete account;
}

FlowLogAccount& FlowLogQueue::GetAccount(const std::string& project_id) {
  auto created = std::make_unique<FlowLogAccount>(project_id, newest_account_.load());
  do {
    for (FlowLogAccount* account = created->older_account; account != nullptr; account = account->older_account) {
      if (account->project_id == project_id) return *account;
    }
  } while (!newest_account_.compare_exchange_strong(created->older_account, created.get()));
  return *created.release();
}

std::vector<FlowLogAccount*> FlowLogQueue::ListAccounts() {
  std::vector<FlowLogAccount*> accounts;
  for (FlowLogAccount* account = newest_account_; account != nullptr; account = account->older_account)
    accounts.push_back(account);
  return accounts;
}

bool FlowLogQueue::TryAdmit(Instant now, FlowLogAccount& account, FlowEvent event, size_t unpushed_count) {
  const bool has_priority = event == FlowEvent::kCut || event == FlowEvent::kResume;
  const Instant full_time = std::max<Instant>(account.full_time, now);
  if (full_time - now >= (has_priority ? kMaxPriorityBurst : kMaxBurst)) {
    CountOmittedRecords(account, OmissionCause::kRateLimit, 1);
    return false;
  }
  const bool may_use_reserve = has_priority || full_time - now < kMaxBurstInBacklog;
  if (size_ + unpushed_count >= (may_use_reserve ? kCapacity : kCapacity / 2)) {
    CountOmittedRecords(account, OmissionCause::kBacklog, 1);
    return false;
  }
  if (!account.is_active && !account.is_active.exchange(true)) ++active_count_;
  account.full_time = full_time + interval_ * std::max<int64_t>(active_count_, 1);
  return true;
}

bool FlowLogQueue::ShouldDefer(Instant now, const FlowLogAccount& account) const {
  return Instant(account.full_time) >= now + kMaxDeferredBurst || size_ >= kMaxSizeForDeferredRecords;
}

void FlowLogQueue::CountOmittedRecords(FlowLogAccount& account, OmissionCause cause, uint64_t count) {
  account.omitted_counts[static_cast<size_t>(cause)] += count;
  WakeWriter();
}

void FlowLogQueue::TryPush(FlowLogBatch& batch) {
  std::unique_lock lock(batch_mutex_, std::try_to_lock);
  if (!lock) return;
  // Only the used part gets memory, and a shard never copies the whole queue to extend it.
  if (!batch.records.empty()) batch_.records.reserve(kCapacity);
  batch_.records.insert(batch_.records.end(), batch.records.begin(), batch.records.end());
  if (batch_.garbage.size() < kMaxGarbageCount) std::ranges::move(batch.garbage, std::back_inserter(batch_.garbage));
  size_.store(batch_.records.size(), std::memory_order_relaxed);
  lock.unlock();
  batch.records.clear();
  batch.garbage.clear();
  WakeWriter();
}

void FlowLogQueue::WakeWriter() {
  if (!has_work_ && !has_work_.exchange(true)) has_work_.notify_one();
}

void FlowLogQueue::ExchangeBatch(FlowLogBatch& batch) {
  has_work_ = false;
  const std::lock_guard lock(batch_mutex_);
  std::swap(batch, batch_);
  size_ = 0;
}

bool FlowLogQueue::DeactivateIdleAccounts(Instant now) {
  for (FlowLogAccount* const account : ListAccounts()) {
    if (Instant(account->full_time) + kIdleTimeout < now && account->is_active.exchange(false)) --active_count_;
  }
  return active_count_ > 0;
}

}  // namespace epochwall::datapath
