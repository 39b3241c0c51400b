#include "switch/core/query_service.h"

#include <fmt/format.h>

#include <set>

#include "protocol/policy/partial_parse.h"
#include "protocol/replication/query_timings.h"
#include "switch/core/query_encoding.h"
#include "switch/core/usage_query.h"
#include "switch/pipeline/trace.h"

namespace epochwall::vswitch {
namespace {

constexpr uint32_t kQueryFormatVersion = 1;
constexpr uint32_t kMaxSlotsPerSlice = 2048;
constexpr size_t kMaxQueryCountPerTenant = 256;
constexpr size_t kMaxLargeQueryCountPerTenant = 8;
constexpr size_t kMaxDropSampleCount = 1000;
// Enough to delist a silent holder, and below the controller's timeout for the query.
constexpr Duration kDeletionTimeout = 2s;
constexpr Duration kPollInterval = 5ms;

// Defers a dry run's deltas, which can be as large as any edit.
bool ParseQuery(std::string_view payload, proto::SwitchQuery& query) {
  std::vector<std::string_view> dry_runs, deltas;
  const auto merge_dry_run = [&](std::string_view dry_run) {
    return policy::MergeOtherFields(dry_run, proto::DryRunQuery::kDeltasFieldNumber, *query.mutable_dry_run(), deltas);
  };
  const auto add_delta = [&](std::string_view delta) {
    return policy::ParseDeferredDelta(delta, *query.mutable_dry_run()->add_deltas());
  };
  return policy::MergeOtherFields(payload, proto::SwitchQuery::kDryRunFieldNumber, query, dry_runs) &&
         std::ranges::all_of(dry_runs, merge_dry_run) && std::ranges::all_of(deltas, add_delta);
}

// The other kinds read only counters, which are as true on a switch that is behind.
bool ReadsConnections(const proto::SwitchQuery& query) {
  return query.has_trace() || query.has_connections() || query.has_deletion() || query.has_dry_run();
}

// A switch records the cuts of an edit only once it has applied it.
Epoch GetRequiredEpoch(const proto::SwitchQuery& query) {
  return ReadsConnections(query) ? query.min_epoch() : std::min(query.flows().epoch(), query.min_epoch());
}

// Tenant 0 stands for all.
Epoch GetAppliedEpoch(const policy::Store& store, TenantId tenant) {
  if (tenant == TenantId{}) return store.GetMinAppliedEpoch();
  const policy::Scope* const scope = store.FindScope(tenant);
  return std::min(store.applied_epoch(), scope != nullptr ? scope->max_epoch() : policy::kNoMaxEpoch);
}

}  // namespace

QueryService::QueryService(std::string host_id, Dependencies dependencies)
    : host_id_(std::move(host_id)), dependencies_(std::move(dependencies)), scheduler_(dependencies_.environment) {}

void QueryService::StartQuery(uint64_t query_id, std::string_view payload) {
  const auto query = std::make_shared<proto::SwitchQuery>();
  if (!ParseQuery(payload, *query)) return SendError(query_id, "the query is not a SwitchQuery");
  if (!registry_.AddQuery(query_id, query->nonce())) return;
  const TenantId tenant{query->tenant()};
  if (scheduler_.GetTaskCount(tenant) >= kMaxQueryCountPerTenant) {
    return SendError(query_id, fmt::format("too many queries are waiting; the limit is {} for each tenant",
                                           kMaxQueryCountPerTenant));
  }
  ScheduleQuery({query_id, query});
}

void QueryService::ScheduleQuery(WaitingQuery waiting) {
  const TenantId tenant{waiting.query->tenant()};
  scheduler_.AddTask(tenant,
                     [this, waiting = std::move(waiting)](Instant now, absl::FunctionRef<bool()> /*has_time*/) mutable {
                       if (!TryStartQuery(now, waiting)) waiting_queries_.push_back(std::move(waiting));
                       return true;
                     });
}

bool QueryService::TryStartQuery(Instant now, WaitingQuery& waiting) try {
  proto::SwitchQuery& query = *waiting.query;
  if (!waiting.deadline) waiting.deadline = now + replication::kQueryReadinessTimeout;
  const bool is_behind = GetAppliedEpoch(dependencies_.store, TenantId{query.tenant()}) < GetRequiredEpoch(query);
  const bool is_restoring = ReadsConnections(query) && !is_behind && IsRestoring(TenantId{query.tenant()});
  if ((is_behind || is_restoring) && now < *waiting.deadline) return false;
  if (is_behind) {
    SendError(waiting.query_id, fmt::format("it has not applied epoch {}", GetRequiredEpoch(query)));
    return true;
  }
  try {
    if (auto answer = Dispatch(now, waiting.query_id, query, is_restoring)) SendAnswer(waiting.query_id, *answer);
  } catch (const std::invalid_argument& error) {
    SendError(waiting.query_id, error.what());
  }
  return true;
} catch (const datapath::ShardStalled& error) {
  if (now < waiting.deadline) return false;
  SendError(waiting.query_id, error.what());
  return true;
}

bool QueryService::IsRestoring(TenantId tenant) const {
  const policy::Store& store = dependencies_.store;
  if (!dependencies_.datapath.IsActive()) return true;
  const policy::Host* const host = store.FindHostById(host_id_);
  if (host == nullptr) return false;
  const std::vector<PortId> ports = store.ListPlacedPorts();
  const auto& partitions = dependencies_.datapath.GetTable().partitions();
  return std::ranges::any_of(ports, [&](PortId port) {
    // A port has no table while the storage is full, or its shard is outdated.
    if (const auto found = partitions.find(port); found != partitions.end() && found->second.IsTable()) {
      const conntrack::Partition& partition = found->second;
      if (const policy::Port* known = store.FindPort(port)) {
        return (tenant == TenantId{} || known->tenant->id() == tenant) &&
               !dependencies_.datapath.IsTableRestored(partition);
      }
    }
    const std::optional<policy::Placement> placement = store.FindPlacement(port);
    return placement && placement->host == host->number && (tenant == TenantId{} || placement->tenant == tenant);
  });
}

void QueryService::RunSlice(Instant now) {
  scheduler_.RunSlice(now);
  if (now < GetNextDeadline()) return;
  next_poll_ = now + kPollInterval;
  for (WaitingQuery& waiting : std::exchange(waiting_queries_, {})) ScheduleQuery(std::move(waiting));
  for (const std::shared_ptr<RunningScan>& running : std::exchange(waiting_scans_, {})) ScheduleScan(running);
  for (PendingDeletion& deletion : std::exchange(pending_deletions_, {})) {
    if (!PollDeletion(now, deletion)) pending_deletions_.push_back(std::move(deletion));
  }
}

std::optional<proto::SwitchAnswer> QueryService::Dispatch(Instant now, uint64_t query_id, proto::SwitchQuery& query,
                                                          bool is_restoring) {
  if (query.format_version() != kQueryFormatVersion) {
    throw std::invalid_argument(
        fmt::format("format_version is {}; expected {}", query.format_version(), kQueryFormatVersion));
  }
  const TenantId tenant{query.tenant()};
  proto::SwitchAnswer answer;
  answer.set_was_restoring(is_restoring);
  if (query.announced_deletion() != 0) {
    registry_.AnnounceDeletion(now, query.announced_deletion());
    answer.set_accepts_deletion(true);
  }
  const bool has_counters = dependencies_.datapath.HasCounters(tenant, query.project_fingerprint());
  RunningScan running{.query_id = query_id, .tenant = tenant, .was_restoring = is_restoring};
  switch (query.kind_case()) {
    case proto::SwitchQuery::kTrace:
      dependencies_.paths.CompleteTrace(now, tenant, AnswerTrace(now, tenant, query.trace()),
                                        [this, query_id, answer](proto::TraceAnswer trace) mutable {
                                          *answer.mutable_trace() = std::move(trace);
                                          SendAnswer(query_id, answer);
                                        });
      return std::nullopt;
    case proto::SwitchQuery::kDrops:
      *answer.mutable_drops() = has_counters ? AnswerDrops(tenant, query.drops()) : proto::DropAnswer();
      if (query.lists_counted_tenants()) {
        for (const TenantId id : dependencies_.datapath.ListCountedTenants()) answer.add_counted_tenants(ToNumber(id));
      }
      dependencies_.paths.AddFailures(now, tenant, *answer.mutable_drops());
      return answer;
    case proto::SwitchQuery::kRuleHits:
      if (!has_counters) {
        answer.mutable_rule_hits()->set_counting_since_unix_ns(
            dependencies_.datapath.GetTunnelTotals().creation_unix_ns);
        return answer;
      }
      StartRuleHits(query_id, tenant);
      return std::nullopt;
    case proto::SwitchQuery::kUsage:
      *answer.mutable_usage() = AnswerUsage(dependencies_.datapath, tenant, has_counters, query.usage());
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
      running.scan = MakeListingScan(query.connections());
      AddScan(std::move(running));
      return std::nullopt;
    case proto::SwitchQuery::kDeletion:
      if (query.tenant() == 0) throw std::invalid_argument("a deletion needs a tenant");
      running.scan = MakeDeletionScan(query.deletion(), dependencies_.store, is_restoring);
      running.request_id = query.deletion().request_id();
      if (running.request_id != 0)
        registry_.GetOrAddDeletionCounts(now, running.request_id);  // Replaces expired counts.
      running.deadline = registry_.GetDeletionDeadline(query.nonce());
      AddScan(std::move(running));
      return std::nullopt;
    case proto::SwitchQuery::kDryRun:
      StartDryRun(std::move(running), std::move(*query.mutable_dry_run()));
      return std::nullopt;
    case proto::SwitchQuery::kFlows:
      StartFlowSearch(query_id, tenant, query.flows());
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
  const packet::Tuple queried_tuple = DecodeTuple(query.tuple());
  const std::optional<packet::Tuple> tuple = datapath::ParseTracedTuple(queried_tuple);
  if (!tuple) throw std::invalid_argument("an ICMP error cannot be traced");
  std::optional<datapath::TracedHeader> header;
  if (query.has_header())
    header = {PortId{query.header().destination_port()}, static_cast<uint8_t>(query.header().flags()),
              query.header().is_syn(), query.header().is_from_outside()};
  return EncodeTrace(dependencies_.datapath.TracePacket(now, port->id, *tuple, header, queried_tuple.ports.dst_port,
                                                        PortId{query.next_hop_port()}),
                     GetAppliedEpoch(dependencies_.store, port->tenant->id()));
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

void QueryService::StartFlowSearch(uint64_t query_id, TenantId tenant, const proto::FlowQuery& query) {
  if (tenant != TenantId{} && query.project_id().empty())
    throw std::invalid_argument("only the operator may omit flows.project_id");
  const bool has_started = dependencies_.environment.StartFlowSearch(query, [this, query_id](proto::FlowAnswer& flows) {
    proto::SwitchAnswer answer;
    answer.mutable_flows()->Swap(&flows);
    SendAnswer(query_id, answer);
  });
  if (!has_started) throw std::invalid_argument("it keeps no flow log");
}

void QueryService::AdmitLargeQuery(TenantId tenant) {
  size_t& count = large_query_counts_[tenant];
  if (count >= kMaxLargeQueryCountPerTenant) {
    throw std::invalid_argument(
        fmt::format("too many scans are running; the limit is {} for each tenant", kMaxLargeQueryCountPerTenant));
  }
  ++count;
}

void QueryService::FinishLargeQuery(uint64_t query_id, TenantId tenant,
                                    std::function<void(proto::SwitchAnswer&)> fill_answer) {
  const auto payload = std::make_shared<std::string>();
  dependencies_.environment.RunInBackground(
      BackgroundQueue::kQuery,
      [payload, fill_answer = std::move(fill_answer), answer = MakeEmptyAnswer()]() mutable {
        fill_answer(answer);
        *payload = answer.SerializeAsString();
      },
      [this, query_id, tenant, payload](Instant) {
        if (--large_query_counts_.at(tenant) == 0) large_query_counts_.erase(tenant);
        registry_.SendAnswer(query_id, std::move(*payload));
      });
}

void QueryService::StartRuleHits(uint64_t query_id, TenantId tenant) {
  // The controller omits deleted rules: a switch that the tenant has left cannot tell which they are.
  auto fill_answer = [all_hits = dependencies_.datapath.ListRuleHits(tenant),
                      start_time =
                          dependencies_.datapath.GetTunnelTotals().creation_unix_ns](proto::SwitchAnswer& answer) {
    answer.mutable_rule_hits()->set_counting_since_unix_ns(start_time);
    auto& counts = *answer.mutable_rule_hits()->mutable_hit_counts();
    for (const datapath::RuleHits& hits : all_hits) counts[ToNumber(hits.rule)] = hits.count;
  };
  AdmitLargeQuery(tenant);
  FinishLargeQuery(query_id, tenant, std::move(fill_answer));
}

void QueryService::AddScan(RunningScan running) {
  AdmitLargeQuery(running.tenant);
  ScheduleScan(std::make_shared<RunningScan>(std::move(running)));
}

void QueryService::StartDryRun(RunningScan scan, proto::DryRunQuery query) {
  AdmitLargeQuery(scan.tenant);
  const auto running = std::make_shared<RunningScan>(std::move(scan));
  const auto error = std::make_shared<std::string>();
  dependencies_.environment.RunInBackground(
      BackgroundQueue::kQuery,
      [running, error, query = std::move(query), preview = policy::Preview(dependencies_.store)]() mutable {
        try {
          policy::Preview edited = preview;
          edited.Apply(query.deltas());
          running->scan = MakeDryRunScan(std::move(preview), std::move(edited), query.sample_limit());
        } catch (const policy::InvalidDelta& invalid_delta) {
          *error = invalid_delta.what();
        }
      },
      [this, running, error](Instant) {
        if (running->scan) return ScheduleScan(running);
        FailScan(*running, *error);
      });
}

void QueryService::ScheduleScan(const std::shared_ptr<RunningScan>& running) {
  scheduler_.AddTask(running->tenant, [this, running](Instant now, absl::FunctionRef<bool()> has_time) {
    return RunScanSlice(now, running, has_time);
  });
}

bool QueryService::RunScanSlice(Instant now, const std::shared_ptr<RunningScan>& running,
                                absl::FunctionRef<bool()> has_time) try {
  if (now >= running->deadline) {
    FailScan(*running, "it restarted, or could not finish the deletion in time");
    return true;
  }
  for (uint32_t slot_count = 1; !running->is_scanned; ++slot_count) {
    const bool has_visited = ScanNextSlot(now, *running);
    running->is_scanned = !running->cursor;
    if (slot_count == kMaxSlotsPerSlice || (has_visited && !has_time())) break;
  }
  if (!running->verifier.Poll({now, dependencies_.environment.GetWallTime()}, dependencies_.datapath, *running->scan,
                              running->is_scanned)) {
    waiting_scans_.push_back(running);
    return true;
  }
  if (!running->is_scanned) return false;
  FinishScan(now, running);
  return true;
} catch (const datapath::ShardStalled&) {
  waiting_scans_.push_back(running);
  return true;
}

void QueryService::FinishScan(Instant now, const std::shared_ptr<RunningScan>& running) {
  if (!running->scan->IsDeletion()) return AnswerScan(running, /*is_unacknowledged=*/false);
  const datapath::Time time{now, dependencies_.environment.GetWallTime()};
  PendingDeletion deletion{running, dependencies_.datapath.ListTableVersions(time, running->tenant),
                           now + kDeletionTimeout};
  if (!PollDeletion(now, deletion)) pending_deletions_.push_back(std::move(deletion));
}

bool QueryService::PollDeletion(Instant now, PendingDeletion& deletion) {
  dependencies_.datapath.PollDeletions({now, dependencies_.environment.GetWallTime()}, deletion.versions);
  const bool is_unacknowledged = !deletion.versions.empty();
  if (is_unacknowledged && now < deletion.deadline) return false;
  AnswerScan(deletion.running, is_unacknowledged);
  return true;
}

void QueryService::AnswerScan(const std::shared_ptr<RunningScan>& running, bool is_unacknowledged) {
  if (running->request_id != 0) running->deleted_ends = registry_.GetDeletionCounts(running->request_id);
  std::set<std::string> unverified_hosts;
  for (const PortId id : running->verifier.unverified_initiators()) {
    const policy::Port* const port = dependencies_.store.FindPort(id);
    if (port != nullptr && !port->host->host_id.empty()) unverified_hosts.insert(port->host->host_id);
  }
  auto fill_answer = [running, is_unacknowledged, hosts = std::move(unverified_hosts)](proto::SwitchAnswer& answer) {
    std::exchange(running->scan, nullptr)->MoveResultTo(answer);
    answer.set_was_restoring(running->was_restoring);
    if (answer.has_deletion()) {
      proto::DeletionAnswer& deletion = *answer.mutable_deletion();
      deletion.set_initiator_count(running->deleted_ends.initiator_count);
      deletion.set_responder_count(running->deleted_ends.responder_count);
      deletion.set_is_unacknowledged(is_unacknowledged);
    }
    answer.mutable_unverified_hosts()->Assign(hosts.begin(), hosts.end());
  };
  FinishLargeQuery(running->query_id, running->tenant, std::move(fill_answer));
}

void QueryService::FailScan(const RunningScan& running, std::string message) {
  FinishLargeQuery(running.query_id, running.tenant,
                   [message = std::move(message)](proto::SwitchAnswer& answer) { answer.set_error(message); });
}

// One slot at a time, because each connection needs verdicts, whose cost the tenant chooses. Returns whether the slot
// had one of the tenant's connections.
bool QueryService::ScanNextSlot(Instant now, RunningScan& running) {
  bool has_visited = false;
  const auto should_delete = [&](const datapath::ConnectionView& connection) {
    has_visited = true;
    if (!running.scan->ShouldDelete(connection)) return false;
    DeletionCounts& counts =
        running.request_id != 0 ? registry_.GetOrAddDeletionCounts(now, running.request_id) : running.deleted_ends;
    // A tentative entry that the other end's has overridden is the responder's end of that connection.
    ++(connection.is_initiator_local && connection.is_listed ? counts.initiator_count : counts.responder_count);
    return true;
  };
  const auto visit = [&](const datapath::ConnectionView& connection) {
    has_visited = true;
    // No switch has the table of an unbound initiator, so this end stands for the connection.
    const policy::Port* const initiator = dependencies_.store.FindPort(connection.initiator_port);
    if (!connection.is_initiator_local && initiator != nullptr && initiator->host_number == HostNumber{})
      return running.scan->Visit(connection);
    running.verifier.AddConnection(connection, *running.scan);
  };
  datapath::Datapath& datapath = dependencies_.datapath;
  running.cursor = running.scan->IsDeletion()
                       ? datapath.DeleteConnections({now, dependencies_.environment.GetWallTime()}, running.tenant,
                                                    running.cursor, 1, should_delete)
                       : datapath.ScanConnections(running.tenant, running.cursor, 1, visit);
  return has_visited;
}

proto::SwitchAnswer QueryService::MakeEmptyAnswer() const {
  proto::SwitchAnswer answer;
  answer.set_host_id(host_id_);
  answer.set_applied_epoch(dependencies_.store.applied_epoch());
  return answer;
}

void QueryService::SendAnswer(uint64_t query_id, proto::SwitchAnswer& answer) {
  answer.MergeFrom(MakeEmptyAnswer());
  registry_.SendAnswer(query_id, answer.SerializeAsString());
}

void QueryService::SendError(uint64_t query_id, const std::string& message) {
  proto::SwitchAnswer answer;
  answer.set_error(message);
  SendAnswer(query_id, answer);
}

}  // namespace epochwall::vswitch
