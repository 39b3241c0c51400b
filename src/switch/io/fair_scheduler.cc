#include "switch/io/fair_scheduler.h"

#include <algorithm>

namespace epochwall::vswitch {
namespace {

// Lets an account that was idle finish a short burst before the backlogged ones have their turns.
constexpr Duration kIdleCredit = 200us;
constexpr int kLoadLeakDivisor = 4;
constexpr Duration kHeavyLoad = 500us;
constexpr Duration kMaxLoad = 10ms;
constexpr Duration kAccountTimeout = 10s;

}  // namespace

Duration FairScheduler::Account::GetLoad(Instant now) const {
  return std::max(load - (now - charge_time) / kLoadLeakDivisor, Duration::zero());
}

void FairScheduler::AddSource(TenantId account_id, PacketSource source, bool is_first) {
  Account& account = account_id == kSharedAccount ? shared_account_ : accounts_[account_id];
  if (account.sources.empty()) {
    account.id = account_id;
    account.virtual_time = std::max(account.virtual_time, virtual_time_ - kIdleCredit);
    active_.push_back(&account);
  }
  account.sources.insert(is_first ? account.sources.begin() : account.sources.end(), source);
}

FairScheduler::Turn FairScheduler::TakeTurn(Instant now) {
  const auto next = std::ranges::min_element(active_, {}, &Account::virtual_time);
  Account& account = **next;
  virtual_time_ = std::max(virtual_time_, account.virtual_time);
  if (account.id == kSharedAccount || account.id == datapath::kUnknownTenant) fallback_account_ = account.id;
  const Turn turn{account.id, account.sources.front(), account.GetLoad(now) > kHeavyLoad};
  account.sources.erase(account.sources.begin());
  if (account.sources.empty()) active_.erase(next);
  return turn;
}

void FairScheduler::ChargeTime(Instant now, TenantId account_id, Duration time) {
  auto found = accounts_.find(account_id);
  if (found == accounts_.end() && account_id != kSharedAccount) found = accounts_.find(fallback_account_);
  Account& account = found != accounts_.end() ? found->second : shared_account_;
  const Duration load = account.GetLoad(now);
  // A preemption that falls into a light account's turn must not make it wait as long again, for each heavy account.
  account.virtual_time += load > kHeavyLoad ? time : std::min(time, kIdleCredit);
  account.load = std::min(load + std::min(time, std::max(load, kHeavyLoad)), kMaxLoad);
  account.charge_time = now;
}

void FairScheduler::CountMessage(TenantId tenant) {
  if (message_counts_.empty() || message_counts_.back().first != tenant) message_counts_.emplace_back(tenant, 0);
  ++message_counts_.back().second;
}

void FairScheduler::ChargeMessages(Instant now, Duration time) {
  int64_t total_count = 0;
  for (const auto& [tenant, count] : message_counts_) total_count += count;
  if (total_count == 0) return;
  for (const auto& [tenant, count] : message_counts_) ChargeTime(now, tenant, time * count / total_count);
  message_counts_.clear();
}

void FairScheduler::EraseIdleAccounts(Instant now) {
  absl::erase_if(accounts_, [&](const auto& entry) {
    return entry.second.sources.empty() && now - entry.second.charge_time > kAccountTimeout;
  });
}

}  // namespace epochwall::vswitch
