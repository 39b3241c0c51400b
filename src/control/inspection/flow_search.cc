#include "control/inspection/flow_search.h"

#include <set>

#include "control/inspection/fan_out.h"
#include "control/inspection/removed_hosts.h"
#include "switch/flow_log/line_format.h"

namespace epochwall::inspection {
namespace {

// By host_id: an upper bound of the sequences of the records that were removed with it.
using RemovedLogs = std::map<std::string, uint64_t>;

RemovedLogs ListRemovedLogs(const Inspection& inspection, TenantId tenant) {
  HostShares shares;
  api::ReadHostShares(inspection.catalog().GetRows(), ToNumber(tenant), api::ShareKind::kFlowRecords, shares);
  RemovedLogs logs;
  for (const proto::SwitchAnswer& share : ParseHostShares(shares, inspection.call().FindParameter("host_id")))
    logs[share.host_id()] = share.flows().next_cursor();
  return logs;
}

// Records outlive a project's ports on their host, and a host that was added again may still have them.
HostIds SelectLogHosts(const Inspection& inspection, TenantId tenant, const RemovedLogs& removed_logs) {
  // No log exists before the upgrade has finished, and a switch of 0.3.0 would not know the query.
  if (inspection.catalog().GetClusterVersion() < policy::kClusterVersion4) return {};
  const policy::Store& store = inspection.replicator().store();
  const HostIds current_hosts = inspection.ListHosts(tenant);
  std::set<std::string> hosts(current_hosts.begin(), current_hosts.end());
  for (const uint64_t number :
       tenant != TenantId{} ? inspection.catalog().ListFormerHosts(tenant) : std::vector<uint64_t>()) {
    if (const policy::Host* const host = store.FindHost(HostNumber{number})) hosts.insert(host->host_id);
  }
  for (const auto& [host_id, sequence] : removed_logs) {
    if (store.FindHostById(host_id) != nullptr) hosts.insert(host_id);
  }
  const std::optional<std::string> selected = inspection.call().FindParameter("host_id");
  if (!selected) return inspection.RemoveGateways({hosts.begin(), hosts.end()});
  if (hosts.contains(*selected)) return {*selected};
  return removed_logs.contains(*selected) ? HostIds() : inspection.SelectHosts(tenant);
}

uint64_t GetSequence(const std::string& line) { return flow_log::ParseSequence(line).value_or(0); }

// The sequence of the oldest of the `limit` newest lines, or 0 if there are fewer.
uint64_t FindOldestSequence(const Answers& answers, uint32_t limit) {
  std::vector<uint64_t> sequences;
  for (const auto& [host_id, answer] : answers.by_host)
    std::ranges::transform(answer.flows().lines(), std::back_inserter(sequences), GetSequence);
  return FindThreshold(std::move(sequences), limit).value_or(0);
}

// The lowest sequence that a backward search with `has_more` is known to have covered.
uint64_t GetFirstCoveredSequence(const proto::FlowAnswer& flows) {
  if (flows.first_covered_sequence() != 0) return flows.first_covered_sequence();
  return flows.lines().empty() ? UINT64_MAX : GetSequence(flows.lines(0));
}

Paging MakeBackwardPaging(uint32_t limit) {
  const auto plan_round = [limit](const Answers& answers, proto::SwitchQuery& query) {
    const uint64_t oldest_sequence = FindOldestSequence(answers, limit);
    HostIds hosts;
    query.mutable_flows()->clear_end_sequences();
    for (const auto& [host_id, answer] : answers.by_host) {
      const proto::FlowAnswer& flows = answer.flows();
      if (!flows.has_more() || !flows.error().empty() || GetFirstCoveredSequence(flows) <= oldest_sequence) continue;
      hosts.push_back(host_id);
      (*query.mutable_flows()->mutable_end_sequences())[host_id] = flows.first_covered_sequence();
    }
    query.mutable_flows()->set_limit(GetLimitPerHost(limit, hosts.size(), query.flows().limit()));
    return hosts;
  };
  const auto merge_answer = [](proto::SwitchAnswer& total, proto::SwitchAnswer next, bool /*is_complete*/) {
    proto::FlowAnswer& newer = *total.mutable_flows();
    proto::FlowAnswer& older = *next.mutable_flows();
    if (!older.error().empty()) return newer.set_error(older.error());
    // A switch of 0.4.0 cannot continue a search, so it has repeated it with the higher limit.
    if (newer.first_covered_sequence() != 0) {
      for (std::string& line : *newer.mutable_lines()) older.add_lines(std::move(line));
      older.set_omitted_count(older.omitted_count() + newer.omitted_count());
      older.set_next_cursor(newer.next_cursor());
      older.set_has_pending_cuts(newer.has_pending_cuts());
    }
    newer = std::move(older);
  };
  return {plan_round, merge_answer};
}

uint32_t DividePage(size_t line_count, size_t host_count) {
  return std::max<size_t>(line_count / std::max<size_t>(host_count, 1), 1);
}

// The hosts that have more share what the others have left of the page.
Paging MakeForwardPaging(uint32_t limit) {
  const auto plan_round = [limit](const Answers& answers, proto::SwitchQuery& query) {
    size_t line_count = 0;
    HostIds hosts;
    for (const auto& [host_id, answer] : answers.by_host) {
      line_count += answer.flows().lines_size();
      if (!answer.flows().has_more() || !answer.flows().error().empty()) continue;
      hosts.push_back(host_id);
      (*query.mutable_flows()->mutable_cursors())[host_id] = answer.flows().next_cursor();
    }
    if (line_count + hosts.size() > limit) return HostIds();
    query.mutable_flows()->set_limit(DividePage(limit - line_count, hosts.size()));
    return hosts;
  };
  const auto merge_answer = [](proto::SwitchAnswer& total, proto::SwitchAnswer next, bool /*is_complete*/) {
    proto::FlowAnswer& older = *total.mutable_flows();
    proto::FlowAnswer& newer = *next.mutable_flows();
    if (!newer.error().empty()) return older.set_error(newer.error());
    for (std::string& line : *newer.mutable_lines()) older.add_lines(std::move(line));
    newer.mutable_lines()->Swap(older.mutable_lines());
    newer.set_omitted_count(newer.omitted_count() + older.omitted_count());
    newer.set_has_evicted_records(newer.has_evicted_records() || older.has_evicted_records());
    older = std::move(newer);
  };
  return {plan_round, merge_answer, /*is_resumable=*/true};
}

FlowSearchResult CombineAnswers(Answers answers, const proto::FlowQuery& query, uint32_t limit,
                                const RemovedLogs& removed_logs) {
  // The cursors are past every line of a forward search, so only a backward one may discard some.
  const uint64_t oldest_sequence = query.reads_forward() ? 0 : FindOldestSequence(answers, limit);
  FlowSearchResult result{.cursors = query.cursors()};
  for (auto& [host_id, answer] : answers.by_host) {
    proto::FlowAnswer& flows = *answer.mutable_flows();
    std::ranges::move(*flows.mutable_lines(), std::back_inserter(result.lines));
    flows.clear_lines();
    // After an error in a later round, the cursor is that of the last good one.
    if (flows.error().empty() || flows.next_cursor() != 0) result.cursors[host_id] = flows.next_cursor();
    result.has_more |= flows.has_more();
    if (flows.has_pending_cuts())
      answers.failures.try_emplace(host_id, "it has not recorded all cuts and resumptions of an edit yet");
    if (!flows.error().empty()) answers.failures[host_id] = flows.error();
  }
  if (!query.reads_forward() && result.lines.size() > limit) {
    std::ranges::stable_sort(result.lines, {}, GetSequence);
    result.lines.erase(result.lines.begin(), result.lines.end() - limit);
    result.has_more = true;
  }
  for (const auto& [host_id, last_sequence] : removed_logs) {
    const auto live = answers.by_host.find(host_id);
    if (live != answers.by_host.end() && live->second.flows().first_kept_sequence() <= last_sequence) continue;
    const auto cursor = query.cursors().find(host_id);
    if (last_sequence >= std::max<uint64_t>(oldest_sequence, std::max<int64_t>(query.since_unix_microseconds(), 0)) &&
        (cursor == query.cursors().end() || cursor->second < last_sequence))
      answers.failures.try_emplace(host_id, "it was removed, with its flow records");
  }
  result.answers = std::move(answers);
  return result;
}

}  // namespace

void SearchFlows(Inspection& inspection, proto::SwitchQuery query, std::string body,
                 std::function<void(FlowSearchResult)> handle) {
  const RemovedLogs removed_logs = ListRemovedLogs(inspection, TenantId{query.tenant()});
  const HostIds hosts = SelectLogHosts(inspection, TenantId{query.tenant()}, removed_logs);
  HostIds cursor_hosts = hosts;
  for (const auto& [host_id, sequence] : removed_logs) {
    if (std::ranges::count(hosts, host_id) == 0) cursor_hosts.push_back(host_id);
  }
  proto::FlowQuery& flows = *query.mutable_flows();
  const uint32_t limit = flows.limit();
  flows.set_limit(flows.reads_forward() ? DividePage(limit, hosts.size()) : GetLimitPerHost(limit, hosts.size()));
  auto collect = [=, &inspection, handle = std::move(handle)](const proto::SwitchQuery& first_query) {
    const proto::FlowQuery& request = first_query.flows();
    CollectAnswers(inspection, hosts, first_query,
                   request.reads_forward() ? MakeForwardPaging(limit) : MakeBackwardPaging(limit),
                   [=](Answers answers) { handle(CombineAnswers(std::move(answers), request, limit, removed_logs)); });
  };
  AddCursors(inspection, std::move(body), cursor_hosts, std::move(query), std::move(collect));
}

}  // namespace epochwall::inspection
