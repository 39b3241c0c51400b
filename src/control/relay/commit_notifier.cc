#include "control/relay/commit_notifier.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"

namespace epochwall::relay {
namespace {

constexpr size_t kMaxWaitingCount = 65536;

}  // namespace

void CommitNotifier::HandleRecord(const proto::LogRecord& record, const policy::CommitResult& result) {
  absl::flat_hash_set<ScopeId> scopes;
  for (const proto::ScopeDelta& delta : record.deltas()) {
    if (!delta.is_placement()) continue;
    scopes.insert(ScopeId{delta.scope()});
    for (const HostNumber host : replica_.store().ListHostsOfScope(ScopeId{delta.scope()})) {
      waiting_hosts_.emplace_back(record.epoch(), host);
    }
  }
  for (const policy::Subscription& removed : result.removed_subscriptions) {
    if (scopes.contains(removed.scope)) waiting_hosts_.emplace_back(record.epoch(), removed.host);
  }
  while (waiting_hosts_.size() > kMaxWaitingCount) waiting_hosts_.pop_front();
}

std::vector<HostNumber> CommitNotifier::TakeWaitingHosts(Epoch committed_epoch) {
  std::vector<HostNumber> hosts;
  for (; !waiting_hosts_.empty() && waiting_hosts_.front().first <= committed_epoch; waiting_hosts_.pop_front()) {
    hosts.push_back(waiting_hosts_.front().second);
  }
  std::ranges::sort(hosts);
  hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
  return hosts;
}

}  // namespace epochwall::relay
