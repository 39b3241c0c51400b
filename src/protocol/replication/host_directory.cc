#include "protocol/replication/host_directory.h"

#include <algorithm>

#include "protocol/lease/timings.h"

namespace epochwall::replication {
namespace {

// Grows with each copy, because a switch may merely be slow.
constexpr Duration kResendInterval = 250ms;
// A copy is not repeated before 100 Mbit/s could have carried it to every pending host.
constexpr Duration kTransferTimePerByte = std::chrono::nanoseconds(80);
// Below the clients' timeout for one attempt.
constexpr Duration kWaitTimeout = 8s;
// Of large queries on one relay's link. Further ones wait for their next copy.
constexpr size_t kMaxQueuedQueryCount = 16;
constexpr Duration kExpectedWaitLifetime = 10min;
constexpr size_t kMaxExpectedWaitCount = 100'000;

bool HasSamePorts(const proto::PortReport& left, const proto::PortReport& right) {
  return left.newest_binding() == right.newest_binding() && left.removal_count() == right.removal_count() &&
         std::ranges::equal(left.down_port_gaps(), right.down_port_gaps());
}

// A host counts as fenced only if it is for every epoch that it has not enforced.
void AddEarlierEnforcement(Enforcement earlier, Enforcement& enforcement) {
  std::vector<std::string> pending_hosts;
  std::set<std::string> unfenced_hosts;
  for (Enforcement* const part : {&earlier, &enforcement}) {
    std::ranges::sort(part->pending_hosts);
    std::ranges::set_difference(part->pending_hosts, part->fenced_hosts,
                                std::inserter(unfenced_hosts, unfenced_hosts.end()));
  }
  std::ranges::set_union(earlier.pending_hosts, enforcement.pending_hosts, std::back_inserter(pending_hosts));
  enforcement.host_count += pending_hosts.size() - enforcement.pending_hosts.size();
  enforcement.pending_hosts = pending_hosts;
  std::erase_if(pending_hosts, [&](const std::string& host_id) { return unfenced_hosts.contains(host_id); });
  enforcement.fenced_hosts = std::move(pending_hosts);
}

// `results` has the latest epoch first.
std::optional<Enforcement> MergeEnforcements(std::vector<std::optional<Enforcement>> results) {
  if (!std::ranges::all_of(results, &std::optional<Enforcement>::has_value)) return std::nullopt;
  for (size_t index = 1; index < results.size(); ++index)
    AddEarlierEnforcement(*std::move(results[index]), *results[0]);
  return std::move(results[0]);
}

}  // namespace

HostStatus HostDirectory::GetStatus(Instant now, const std::string& host_id) const {
  const auto found = reports_.find(host_id);
  if (found == reports_.end()) return {};
  const proto::SwitchReport& report = found->second.report;
  return {std::min(report.applied_epoch(), committed_epoch_),
          IsReachable(now, host_id),
          report.connection_count(),
          found->second.relay_name,
          found->second.received_at,
          report.max_cluster_version(),
          report.applied_cluster_version()};
}

std::vector<std::string> HostDirectory::TakePortChanges(size_t max_count) {
  std::vector<std::string> host_ids;
  while (host_ids.size() < max_count && !hosts_with_port_changes_.empty())
    host_ids.push_back(std::move(hosts_with_port_changes_.extract(hosts_with_port_changes_.begin()).value()));
  return host_ids;
}

void HostDirectory::CheckEnforcement(Instant now, Epoch epoch, bool waits, EnforcementCallback callback) {
  if (!is_active_ || epoch > committed_epoch_) return callback(std::nullopt);
  const std::vector<HostNumber> numbers = replica_.GetPolicy().ListAffectedHosts(epoch);
  std::set<std::string> hosts = GetHostIds(numbers);
  const size_t host_count = hosts.size();
  std::erase_if(hosts, [&](const std::string& host_id) {
    const auto found = reports_.find(host_id);
    return found != reports_.end() && IsEnforced(found->second.report, epoch);
  });
  Waiter waiter{epoch, host_count, std::move(hosts), GetFenceTime(epoch), now + kWaitTimeout, std::move(callback)};
  if (numbers.size() > host_count) {
    // A port's previous host stays affected long after its deletion has been enforced.
    waiter.deleted_host_count =
        std::ranges::count_if(replica_.GetPolicy().ListHostsDeletedAfter(fenced_epoch_),
                              [&](HostNumber host) { return std::ranges::binary_search(numbers, host); });
  }
  if (!waits || now >= GetFinishTime(now, waiter)) return waiter.callback(GetEnforcement(now, waiter));
  // Switches otherwise report only with their renewals. Those also make up for a watch that is lost.
  // A relay of release 0.3.0 ignores `awaited_epochs`.
  if (!IsWatchPrepared(epoch) || replica_.store().GetClusterVersion() < policy::kClusterVersion4) {
    proto::ControlMessage message;
    message.mutable_epoch_watch()->set_epoch(epoch);
    message.mutable_epoch_watch()->mutable_host_ids()->Assign(waiter.pending_hosts.begin(), waiter.pending_hosts.end());
    links_.Broadcast(message);
  }
  waiters_.push_back(std::move(waiter));
}

void HostDirectory::ExpectWait(Instant now, TenantId caller) {
  if (wait_times_.size() >= kMaxExpectedWaitCount) wait_times_.clear();
  wait_times_[caller] = now;
}

void HostDirectory::HandleWrite(Instant now, TenantId caller, Epoch epoch, bool asks_to_wait) {
  const auto wait = wait_times_.extract(caller);
  if (asks_to_wait || (wait && now < wait.mapped() + kExpectedWaitLifetime)) prepared_epochs_.insert(epoch);
}

void HostDirectory::CheckEnforcementThrough(Instant now, Epoch epoch, const std::vector<ScopeId>& scopes, bool waits,
                                            const EnforcementCallback& callback) {
  std::set<Epoch> epochs = {epoch};
  for (const ScopeId scope : scopes) AddEarlierEpochs(scope, epoch, epochs);
  const auto results = std::make_shared<std::vector<std::optional<Enforcement>>>(epochs.size());
  const auto remaining_count = std::make_shared<size_t>(epochs.size());
  size_t index = epochs.size();
  for (const Epoch checked_epoch : epochs) {
    CheckEnforcement(now, checked_epoch, waits, [=, index = --index](std::optional<Enforcement> result) {
      (*results)[index] = std::move(result);
      if (--*remaining_count == 0) callback(MergeEnforcements(std::move(*results)));
    });
  }
}

void HostDirectory::AddEarlierEpochs(ScopeId scope, Epoch epoch, std::set<Epoch>& epochs) const {
  const PolicyHistory& policy = replica_.GetPolicy();
  const Epoch last_change = policy.GetLastChangeEpoch(scope, epoch);
  // The base epoch stands for every older one, and counts as affecting every host.
  if (last_change == policy.GetBaseEpoch() && (last_change <= fenced_epoch_ || last_change > epoch)) return;
  const auto is_preloading = [&](const std::string& host_id) {
    const auto found = reports_.find(host_id);
    return found != reports_.end() && std::ranges::count(found->second.report.pending_scopes(), ToNumber(scope)) > 0;
  };
  if (last_change > fenced_epoch_ || std::ranges::any_of(preloading_hosts_, is_preloading)) epochs.insert(last_change);
  for (const auto& [removal_epoch, number] : policy.ListRemovals(scope, fenced_epoch_, last_change)) {
    const policy::Host* const host = replica_.store().FindHost(number);
    const auto found = host == nullptr ? reports_.end() : reports_.find(host->host_id);
    if (found == reports_.end() || found->second.report.applied_epoch() < removal_epoch) epochs.insert(removal_epoch);
  }
}

void HostDirectory::SendQuery(Instant now, QueryTargets targets, std::string payload, Duration timeout,
                              QueryCallback callback, QueryOptions options) {
  if (!is_active_) return callback(std::nullopt);
  std::set<std::string> hosts(std::make_move_iterator(targets.host_ids.begin()),
                              std::make_move_iterator(targets.host_ids.end()));
  if (targets.tenant) {
    hosts = GetHostIds(replica_.store().ListHostsOfScope(*targets.tenant));
  } else if (hosts.empty()) {
    hosts = GetHostIds(replica_.GetPolicy().ListAllHosts());
  }
  Query& query = queries_[++last_request_id_] = {{}, std::move(hosts), now + timeout, std::move(callback), options};
  query.message.mutable_query()->set_request_id(last_request_id_);
  query.message.mutable_query()->set_payload(std::move(payload));
  BroadcastQuery(now, query);
  FinishQueries(now);
}

void HostDirectory::BroadcastQuery(Instant now, Query& query) {
  query.message.mutable_query()->mutable_host_ids()->Assign(query.pending_hosts.begin(), query.pending_hosts.end());
  if (query.options.is_fenced) query.message.mutable_query()->set_fencing_epoch(replica_.head().epoch);
  if (query.message.query().payload().size() <= kFragmentBytes) {
    links_.Broadcast(query.message);
  } else {  // In fragments, which other projects' records pass.
    const absl::Cord bytes = SerializeToCord(query.message);
    for (const RelayLinks::Peer& peer : links_.peers()) {
      if (peer.link == LinkId::kNone || sender_.GetQueuedMessageCount(peer.link) >= kMaxQueuedQueryCount) continue;
      sender_.Send(peer.link, bytes);
    }
  }
  query.send_time = now;
  ++query.send_count;
}

Instant HostDirectory::GetResendTime(const Query& query) {
  if (!query.options.is_repeatable) return Instant::max();
  const int64_t byte_count = std::ssize(query.message.query().payload()) * std::ssize(query.pending_hosts);
  return query.send_time + query.send_count * kResendInterval + byte_count * kTransferTimePerByte;
}

void HostDirectory::SetActive(bool is_active) {
  is_active_ = is_active;
  reports_.clear();
  prepared_epochs_.clear();
  preloading_hosts_.clear();
  hosts_with_port_changes_.clear();
  if (is_active) ++activation_count_;
  for (const Waiter& waiter : std::exchange(waiters_, {})) waiter.callback(std::nullopt);
  for (const auto& [request_id, query] : std::exchange(queries_, {})) query.callback(std::nullopt);
}

// An epoch may have committed earlier, under another controller. Counting from now only delays the answer.
void HostDirectory::HandleCommit(Instant now, Epoch epoch) {
  committed_epoch_ = epoch;
  fence_times_.emplace_back(epoch, now + lease::kEnforcementDeadline);
  for (; fence_times_.front().second <= now; fence_times_.pop_front()) fenced_epoch_ = fence_times_.front().first;
  prepared_epochs_.erase(prepared_epochs_.begin(), prepared_epochs_.upper_bound(fenced_epoch_));
}

void HostDirectory::HandleReports(Instant now, const std::string& relay_name, const proto::ControlMessage& message) {
  for (const proto::HostReport& host : message.host_reports()) {
    if (IsOutdated(now, host)) continue;
    Report& last = reports_[host.host_id()];
    const bool has_restarted = last.report.process_nonce() != host.report().process_nonce();
    if (has_restarted || last.relay_name.empty() || now >= last.received_at + lease::kReachableTimeout ||
        !HasSamePorts(last.report.ports(), host.report().ports())) {
      hosts_with_port_changes_.insert(host.host_id());
    }
    last = {host.report(), host.relay_name().empty() ? relay_name : host.relay_name(), now,
            has_restarted ? last.report.process_nonce() : last.previous_process_nonce};
    if (host.report().pending_scopes().empty()) {
      preloading_hosts_.erase(host.host_id());
    } else {
      preloading_hosts_.insert(host.host_id());
    }
    for (Waiter& waiter : waiters_) {
      if (IsEnforced(host.report(), waiter.epoch)) waiter.pending_hosts.erase(host.host_id());
    }
  }
}

// When a partition heals, a relay reads the reports that are left in links which their switches closed long ago.
bool HostDirectory::IsOutdated(Instant now, const proto::HostReport& host) const {
  const auto found = reports_.find(host.host_id());
  const proto::SwitchReport& report = host.report();
  if (found == reports_.end() || report.sequence_number() == 0) return false;
  const Report& last = found->second;
  if (report.process_nonce() == last.report.process_nonce())
    return report.sequence_number() <= last.report.sequence_number();
  // Only the order of arrival says which process is the later one, so that holds only while it keeps reporting.
  return report.process_nonce() == last.previous_process_nonce && now < last.received_at + lease::kFailoverTimeout;
}

void HostDirectory::HandleAnswer(Instant now, proto::RoutedQuery& answer) {
  const auto query = queries_.find(answer.request_id());
  if (query == queries_.end() || answer.host_ids_size() != 1) return;
  if (query->second.pending_hosts.erase(answer.host_ids(0)) == 0) return;
  // A switch that has resumed answers before its next report, and the next query must wait for it too.
  if (const auto found = reports_.find(answer.host_ids(0)); found != reports_.end()) found->second.answered_at = now;
  query->second.result.answers[answer.host_ids(0)] = std::move(*answer.mutable_payload());
}

Instant HostDirectory::Poll(Instant now) {
  const Instant next_fence_time = FinishWaiters(now);
  return std::min(next_fence_time, FinishQueries(now));
}

bool HostDirectory::IsReachable(Instant now, const std::string& host_id) const {
  const auto found = reports_.find(host_id);
  return found != reports_.end() &&
         now - std::max(found->second.received_at, found->second.answered_at) < lease::kReachableTimeout;
}

bool HostDirectory::IsEnforced(const proto::SwitchReport& report, Epoch epoch) const {
  const auto lacks_epoch = [&](const proto::LaggingTenant& tenant) {
    return tenant.max_epoch() < epoch && replica_.GetPolicy().ChangesScope(epoch, ScopeId{tenant.scope()});
  };
  return report.applied_epoch() >= epoch && !IsPreloading(report, epoch) &&
         std::ranges::none_of(report.lagging_tenants(), lacks_epoch);
}

bool HostDirectory::IsPreloading(const proto::SwitchReport& report, Epoch epoch) const {
  return std::ranges::any_of(report.pending_scopes(), [&](uint64_t scope) {
    return std::ranges::count(report.lagging_tenants(), scope, &proto::LaggingTenant::scope) == 0 &&
           replica_.GetPolicy().ChangesScope(epoch, ScopeId{scope});
  });
}

Instant HostDirectory::GetFenceTime(Epoch epoch) const {
  if (epoch <= fenced_epoch_) return Instant::min();
  return std::ranges::lower_bound(fence_times_, epoch, {}, &std::pair<Epoch, Instant>::first)->second;
}

// A host that has applied the epoch but is preloading admits connections for as long as it has a lease.
Instant HostDirectory::GetHostFenceTime(const Waiter& waiter, const std::string& host_id) const {
  const auto found = reports_.find(host_id);
  if (found == reports_.end() || found->second.report.applied_epoch() < waiter.epoch ||
      !IsPreloading(found->second.report, waiter.epoch)) {
    return waiter.fence_time;
  }
  return std::max(waiter.fence_time, found->second.received_at + lease::kEnforcementDeadline);
}

Instant HostDirectory::GetFinishTime(Instant now, const Waiter& waiter) const {
  if (waiter.pending_hosts.empty() && waiter.deleted_host_count == 0) return now;
  if (now < waiter.fence_time) return waiter.fence_time;
  for (const std::string& host_id : waiter.pending_hosts) {
    if (const Instant time = GetHostFenceTime(waiter, host_id); time > now) return std::min(time, waiter.deadline);
  }
  return now;
}

Enforcement HostDirectory::GetEnforcement(Instant now, const Waiter& waiter) const {
  Enforcement enforcement{waiter.host_count, {waiter.pending_hosts.begin(), waiter.pending_hosts.end()}};
  std::ranges::copy_if(waiter.pending_hosts, std::back_inserter(enforcement.fenced_hosts),
                       [&](const std::string& host_id) { return now >= GetHostFenceTime(waiter, host_id); });
  if (now < waiter.fence_time) {
    enforcement.host_count += waiter.deleted_host_count;
    enforcement.pending_hosts.insert(enforcement.pending_hosts.begin(), waiter.deleted_host_count, "(deleted)");
  }
  return enforcement;
}

std::set<std::string> HostDirectory::GetHostIds(const std::vector<HostNumber>& hosts) const {
  std::set<std::string> host_ids;
  for (const HostNumber number : hosts) {
    const policy::Host* host = replica_.store().FindHost(number);
    if (host != nullptr && !host->host_id.empty()) host_ids.insert(host->host_id);
  }
  return host_ids;
}

// This and FinishQueries call back last, because a callback may add a waiter or a query.
Instant HostDirectory::FinishWaiters(Instant now) {
  Instant next = Instant::max();
  std::vector<Waiter> finished;
  for (Waiter& waiter : waiters_) {
    if (const Instant finish_time = GetFinishTime(now, waiter); now >= finish_time) {
      finished.push_back(std::exchange(waiter, {}));
    } else {
      next = std::min(next, finish_time);
    }
  }
  std::erase_if(waiters_, [](const Waiter& waiter) { return !waiter.callback; });
  for (const Waiter& waiter : finished) waiter.callback(GetEnforcement(now, waiter));
  return next;
}

Instant HostDirectory::FinishQueries(Instant now) {
  Instant next = Instant::max();
  std::vector<Query> finished;
  for (auto& [request_id, query] : queries_) {
    const auto is_awaited = [&, options = query.options](const std::string& host_id) {
      return options.awaits_unreachable_hosts || IsReachable(now, host_id);
    };
    if (now < query.deadline && std::ranges::any_of(query.pending_hosts, is_awaited)) {
      if (now >= GetResendTime(query)) BroadcastQuery(now, query);
      next = std::min({next, query.deadline, GetResendTime(query)});
    } else {
      finished.push_back(std::exchange(query, {}));
    }
  }
  std::erase_if(queries_, [](const auto& entry) { return !entry.second.callback; });
  for (Query& query : finished) {
    query.result.unanswered_hosts.assign(query.pending_hosts.begin(), query.pending_hosts.end());
    query.callback(std::move(query.result));
  }
  return next;
}

}  // namespace epochwall::replication
