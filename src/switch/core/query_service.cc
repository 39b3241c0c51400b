#include "switch/core/query_service.h"

#include <fmt/format.h>

#include <set>

#include "switch/core/query_encoding.h"

namespace epochwall::vswitch {
namespace {

constexpr uint32_t kQueryFormatVersion = 1;
constexpr uint32_t kSlotsPerSlice = 1024;
constexpr size_t kMaxScanCount = 64;
constexpr ptrdiff_t kMaxScanCountPerTenant = 8;
constexpr size_t kMaxDropSampleCount = 1000;

struct DryRunBuild {
  void Run(PolicyCache& cache) {
    std::optional<proto::PolicyUpdate> history = cache.ReadHistory();
    if (!history) {
      error = "the switch's policy cache is unreadable";
      return;
    }
    policy::Deltas deltas;
    for (proto::ScopeDelta& delta : *history->mutable_deltas()) {
      if (scopes.contains(ScopeId{delta.scope()})) *deltas.Add() = std::move(delta);
    }
    for (proto::ScopeDelta& delta : *query.mutable_deltas()) *deltas.Add() = std::move(delta);
    try {
      policy::Store edited_policy;
      edited_policy.Apply(epoch, deltas);
      scan = MakeDryRunScan(std::move(edited_policy), query.sample_limit());
    } catch (const policy::InvalidDelta& invalid_delta) {
      error = invalid_delta.what();
    }
  }

  proto::DryRunQuery query;
  Epoch epoch = 0;
  std::set<ScopeId> scopes;
  std::unique_ptr<ConnectionScan> scan;
  std::string error;
};

// Every scope but the other tenants. The edit may reference any shared group that the switch holds.
std::set<ScopeId> ListDryRunScopes(const policy::Store& store, TenantId tenant) {
  const std::vector<ScopeId> held_scopes = store.ListScopes();
  if (tenant == TenantId{}) return {held_scopes.begin(), held_scopes.end()};
  std::set<ScopeId> scopes{tenant};
  for (const ScopeId held_scope : held_scopes) {
    for (const ScopeId shared_group : store.ListSharedGroups(held_scope)) scopes.insert(shared_group);
  }
  return scopes;
}

}  // namespace

QueryService::QueryService(std::string host_id, Dependencies dependencies)
    : host_id_(std::move(host_id)), dependencies_(std::move(dependencies)) {}

void QueryService::StartQuery(Instant now, uint64_t query_id, std::string_view payload) {
  proto::SwitchQuery query;
  if (!query.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return SendError(query_id, "the query is not a SwitchQuery");
  }
  try {
    if (auto answer = Dispatch(now, query_id, std::move(query))) SendAnswer(query_id, *answer);
  } catch (const std::invalid_argument& error) {
    SendError(query_id, error.what());
  }
}

std::optional<proto::SwitchAnswer> QueryService::Dispatch(Instant now, uint64_t query_id, proto::SwitchQuery query) {
  if (query.format_version() != kQueryFormatVersion) {
    throw std::invalid_argument(
        fmt::format("format_version is {}; expected {}", query.format_version(), kQueryFormatVersion));
  }
  const TenantId tenant{query.tenant()};
  proto::SwitchAnswer answer;
  switch (query.kind_case()) {
    case proto::SwitchQuery::kTrace:
      dependencies_.paths.CompleteTrace(now, tenant, AnswerTrace(now, tenant, query.trace()),
                                        [this, query_id](proto::TraceAnswer trace) {
                                          proto::SwitchAnswer completed;
                                          *completed.mutable_trace() = std::move(trace);
                                          SendAnswer(query_id, completed);
                                        });
      return std::nullopt;
    case proto::SwitchQuery::kDrops:
      *answer.mutable_drops() = AnswerDrops(tenant, query.drops());
      dependencies_.paths.AddFailures(now, tenant, *answer.mutable_drops());
      return answer;
    case proto::SwitchQuery::kRuleHits:
      *answer.mutable_rule_hits() = AnswerRuleHits(tenant);
      return answer;
    case proto::SwitchQuery::kStatus:
      if (query.tenant() != 0) throw std::invalid_argument("only the operator may ask for a switch's status");
      *answer.mutable_status() = dependencies_.get_status(now);
      return answer;
    case proto::SwitchQuery::kPeers:
      if (query.tenant() != 0) throw std::invalid_argument("only the operator may ask for a switch's peers");
      *answer.mutable_peers() = dependencies_.paths.AnswerPeers(now);
      return answer;
    case proto::SwitchQuery::kConnections:
      AddScan(query_id, tenant, MakeListingScan(query.connections()));
      return std::nullopt;
    case proto::SwitchQuery::kDeletion:
      if (query.tenant() == 0) throw std::invalid_argument("a deletion needs a tenant");
      AddScan(query_id, tenant,
              MakeDeletionScan(query.deletion(), dependencies_.store, dependencies_.datapath.GetStatus().is_restoring));
      return std::nullopt;
    case proto::SwitchQuery::kDryRun:
      StartDryRun(query_id, tenant, std::move(*query.mutable_dry_run()));
      return std::nullopt;
    case proto::SwitchQuery::KIND_NOT_SET:
      break;
  }
  throw std::invalid_argument("the query is of a kind that this switch does not know");
}

proto::TraceAnswer QueryService::AnswerTrace(Instant now, TenantId tenant, const proto::TraceQuery& query) const {
  const policy::Port* port = dependencies_.store.FindPort(PortId{query.source_port()});
  if (port == nullptr || (tenant != TenantId{} && port->tenant->id() != tenant)) {
    throw std::invalid_argument(fmt::format("source_port {} is unknown to this switch", query.source_port()));
  }
  return EncodeTrace(dependencies_.datapath.TracePacket(now, port->id, DecodeTuple(query.tuple())),
                     dependencies_.store.applied_epoch());
}

proto::DropAnswer QueryService::AnswerDrops(TenantId tenant, const proto::DropQuery& query) const {
  const auto matches_reason = [&](datapath::DropReason reason) {
    return query.reason().empty() || query.reason() == datapath::GetDropReasonName(reason);
  };
  proto::DropAnswer answer;
  const datapath::DropCounts counts = dependencies_.datapath.GetDropCounts(tenant);
  for (size_t index = 0; index < counts.size(); ++index) {
    const auto reason = static_cast<datapath::DropReason>(index);
    if (counts[index] == 0 || !matches_reason(reason)) continue;
    (*answer.mutable_counts())[std::string(datapath::GetDropReasonName(reason))] = counts[index];
  }

  // A cursor is the time of the newest sample. Unlike a sequence number, it stays valid when the switch restarts and
  // reveals nothing about other tenants' drops.
  const auto found = query.cursors().find(host_id_);
  const uint64_t cursor = found == query.cursors().end() ? 0 : found->second;
  const auto get_cursor = [](const datapath::DropSample& sample) -> uint64_t {
    return Duration(sample.time.time_since_epoch()).count();
  };
  std::vector<datapath::DropSample> samples = dependencies_.datapath.ListDrops(tenant, 0);
  answer.set_next_cursor(samples.empty() ? cursor : get_cursor(samples.back()));
  const PortId port{query.port()};
  std::erase_if(samples, [&](const datapath::DropSample& sample) {
    return get_cursor(sample) <= cursor || !matches_reason(sample.reason) ||
           (query.port() != 0 && sample.source_port != port && sample.destination_port != port);
  });
  const size_t sample_count = std::min({samples.size(), size_t{query.limit()}, kMaxDropSampleCount});
  for (const datapath::DropSample& sample : std::span(samples).last(sample_count)) {
    *answer.add_samples() = EncodeDrop(sample);
  }
  return answer;
}

proto::RuleHitAnswer QueryService::AnswerRuleHits(TenantId tenant) const {
  proto::RuleHitAnswer answer;
  for (const auto& [rule, hit_count] : dependencies_.datapath.GetRuleHits(tenant)) {
    (*answer.mutable_hit_counts())[ToNumber(rule)] = hit_count;
  }
  return answer;
}

QueryService::ScanList::iterator QueryService::AddScan(uint64_t query_id, TenantId tenant,
                                                       std::unique_ptr<ConnectionScan> scan) {
  if (scans_.size() >= kMaxScanCount ||
      std::ranges::count(scans_, tenant, &RunningScan::tenant) >= kMaxScanCountPerTenant) {
    throw std::invalid_argument(
        fmt::format("too many connection scans are running; the limits are {} for each tenant "
                    "and {} in all",
                    kMaxScanCountPerTenant, kMaxScanCount));
  }
  return scans_.insert(scans_.end(), {query_id, tenant, std::move(scan)});
}

void QueryService::StartDryRun(uint64_t query_id, TenantId tenant, proto::DryRunQuery query) {
  const auto running = AddScan(query_id, tenant, nullptr);
  const auto build = std::make_shared<DryRunBuild>(DryRunBuild{std::move(query), dependencies_.store.applied_epoch(),
                                                               ListDryRunScopes(dependencies_.store, tenant)});
  dependencies_.environment.RunInBackground(
      BackgroundQueue::kStorage, [this, build] { build->Run(dependencies_.cache); },
      [this, build, running](Instant) {
        running->scan = std::move(build->scan);
        if (running->scan) return;
        SendError(running->query_id, build->error);
        scans_.erase(running);
      });
}

bool QueryService::HasWork() const {
  return std::ranges::any_of(scans_, [](const RunningScan& running) { return running.scan != nullptr; });
}

void QueryService::RunSlice(Instant now) {
  const auto running = std::ranges::find_if(scans_, [](const RunningScan& other) { return other.scan != nullptr; });
  if (running == scans_.end()) return;
  if (running->scan->IsDeletion()) {
    running->cursor = dependencies_.datapath.DeleteConnections(
        {now, dependencies_.environment.GetWallTime()}, running->tenant, running->cursor, kSlotsPerSlice,
        [&](const datapath::ConnectionView& connection) { return running->scan->ShouldDelete(connection); });
  } else {
    running->cursor = dependencies_.datapath.ScanConnections(running->tenant, running->cursor, kSlotsPerSlice,
                                                             [&](const datapath::ConnectionView& connection) {
                                                               if (connection.is_initiator_local)
                                                                 running->scan->Visit(connection);
                                                             });
  }
  if (running->cursor != 0) return scans_.splice(scans_.end(), scans_, running);

  const auto answer = std::make_shared<proto::SwitchAnswer>();
  running->scan->MoveResultTo(*answer);
  SendAnswer(running->query_id, *answer);
  // Freeing thousands of records, or a copy of a large policy, takes milliseconds.
  dependencies_.environment.RunInBackground(
      BackgroundQueue::kStorage, [answer, scan = std::shared_ptr<ConnectionScan>(std::move(running->scan))] {}, {});
  scans_.erase(running);
}

void QueryService::SendAnswer(uint64_t query_id, proto::SwitchAnswer& answer) const {
  answer.set_host_id(host_id_);
  answer.set_applied_epoch(dependencies_.store.applied_epoch());
  dependencies_.send_answer(query_id, answer.SerializeAsString());
}

void QueryService::SendError(uint64_t query_id, const std::string& message) const {
  proto::SwitchAnswer answer;
  answer.set_error(message);
  SendAnswer(query_id, answer);
}

}  // namespace epochwall::vswitch
