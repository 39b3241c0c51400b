// GET and DELETE /v1/connections.
#include "common/crypto.h"
#include "control/inspection/fan_out.h"
#include "control/inspection/filters.h"
#include "control/inspection/handlers.h"
#include "control/inspection/missed_ports.h"
#include "control/inspection/renderer.h"

namespace epochwall::inspection {
namespace {

constexpr uint32_t kDefaultLimit = 100;
constexpr uint32_t kMaxLimit = 10000;
constexpr size_t kRecordsPerSlice = 50;

proto::SwitchQuery ReadQuery(const Inspection& inspection, std::string_view other_parameter,
                             const DeletedResources& deleted = {}) {
  const api::Call& call = inspection.call();
  call.RefuseParametersExcept({"project_id", "host_id", "network", "port", "address", "protocol", "l4_port", "rule",
                               "blocked", other_parameter});
  proto::SwitchQuery query;
  *query.mutable_connections()->mutable_filter() = ReadConnectionFilter(inspection, query, deleted);
  return query;
}

// The fewest hosts whose remaining records would fill the response to `limit`.
HostIds SelectHostsWithMoreRecords(const Answers& answers, uint32_t limit) {
  int64_t missing_count = limit;
  std::vector<std::pair<int64_t, std::string>> remainders;
  for (const auto& [host_id, answer] : answers.by_host) {
    const proto::ConnectionAnswer& connections = answer.connections();
    missing_count -= connections.records_size();
    remainders.emplace_back(connections.count() - connections.records_size(), host_id);
  }
  std::ranges::sort(remainders, std::greater<>());
  HostIds hosts;
  for (const auto& [remaining_count, host_id] : remainders) {
    if (missing_count <= 0 || remaining_count <= 0) break;
    hosts.push_back(host_id);
    missing_count -= remaining_count;
  }
  return hosts;
}

proto::SwitchQuery ReadDeletionQuery(const Inspection& inspection, const HttpRequest& request) {
  const proto::SwitchQuery listing = ReadQuery(inspection, "all");
  const TenantId tenant{listing.tenant()};
  if (tenant == TenantId{}) throw api::ApiError(400, "BadRequest", "Deleting connections requires project_id.");
  proto::SwitchQuery query;
  query.set_tenant(listing.tenant());
  proto::DeletionQuery& deletion = *query.mutable_deletion();
  *deletion.mutable_filter() = listing.connections().filter();
  if (inspection.call().FindParameter("host_id")) {
    const policy::Host* const host =
        inspection.replicator().store().FindHostById(inspection.SelectHosts(tenant).front());
    deletion.set_initiator_host(ToNumber(host->number));
  }
  const bool has_filter = deletion.filter().ByteSizeLong() > 0 || deletion.initiator_host() != 0;
  if (has_filter == api::ReadBoolean("all", json::value(inspection.call().FindParameter("all").value_or("false")))) {
    throw api::ApiError(400, "BadRequest", "Deleting connections requires either a filter or all=true.");
  }
  if (api::IsKeyedWrite(request)) {
    deletion.set_request_id(api::ReadNumber(ComputeSha256(fmt::format(
        "{} {} {}", inspection.caller().project_id, request.target, request.headers.at("idempotency-key")))));
  }
  return query;
}

void RespondToDeletion(const Inspection& inspection, const proto::SwitchQuery& query, Answers answers) {
  uint64_t initiator_count = 0;
  uint64_t responder_count = 0;
  for (const auto& [host_id, answer] : answers.by_host) {
    initiator_count += answer.deletion().initiator_count();
    responder_count += answer.deletion().responder_count();
    if (answer.deletion().is_unacknowledged())
      answers.failures.try_emplace(host_id, "one of its holders has not acknowledged the deletion");
  }
  ReportUnboundPorts(inspection, TenantId{query.tenant()}, query.deletion().filter(), answers);
  inspection.Respond({{"initiator_count", initiator_count}, {"responder_count", responder_count}}, answers);
}

// Segments that the hosts sent before their deletions may wait at a paused gateway, so each must have run since.
void AwaitGateways(Inspection& inspection, const proto::SwitchQuery& query, Answers deleted) {
  HostIds gateways;
  const HostIds hosts = inspection.ListHosts(TenantId{query.tenant()});
  for (const policy::Host* const gateway : inspection.replicator().store().ListGateways()) {
    // A deletion with a failure must be repeated in any case.
    if (deleted.failures.empty() && std::ranges::count(hosts, gateway->host_id) != 0)
      gateways.push_back(gateway->host_id);
  }
  proto::SwitchQuery probe;
  probe.set_tenant(query.tenant());
  probe.mutable_drops();
  auto respond = [&inspection, query, deleted = std::move(deleted)](const Answers& answers) mutable {
    deleted.failures.insert(answers.failures.begin(), answers.failures.end());
    RespondToDeletion(inspection, query, std::move(deleted));
  };
  inspection.SendQuery(gateways, probe, std::move(respond), replication::kDeletionAnnouncementTimeout);
}

// The second round, for the hosts that have answered the announcement. See switch/core/query_registry.h.
void SendDeletion(Inspection& inspection, const proto::SwitchQuery& query, Answers announced) {
  HostIds hosts;
  replication::QueryOptions options{.awaits_unreachable_hosts = true, .is_fenced = true};
  for (const auto& [host_id, answer] : announced.by_host) {
    hosts.push_back(host_id);
    options.is_repeatable &= answer.accepts_deletion();
  }
  auto respond = [&inspection, query, failures = std::move(announced.failures)](Answers answers) {
    answers.failures.insert(failures.begin(), failures.end());
    AwaitGateways(inspection, query, std::move(answers));
  };
  inspection.SendQuery(hosts, query, std::move(respond), replication::kDeletionQueryTimeout, options);
}

void AnnounceDeletion(Inspection& inspection, proto::SwitchQuery query) {
  query.set_nonce(GenerateNonce());
  proto::SwitchQuery announcement;
  announcement.set_tenant(query.tenant());
  announcement.set_announced_deletion(query.nonce());
  announcement.mutable_drops();  // A kind that every release answers at once.
  inspection.SendQuery(
      inspection.RemoveGateways(inspection.ListHosts(TenantId{query.tenant()})), announcement,
      [&inspection, query](Answers announced) { SendDeletion(inspection, query, std::move(announced)); },
      replication::kDeletionAnnouncementTimeout);
}

class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(Inspection& inspection, Answers answers, uint32_t limit)
      : inspection_(inspection), answers_(std::move(answers)), renderer_(inspection) {
    for (const auto& [host_id, answer] : answers_.by_host) {
      count_ += answer.connections().count();
      blocked_count_ += answer.connections().blocked_count();
      for (const proto::ConnectionRecord& record : answer.connections().records()) {
        if (records_.size() < limit) records_.emplace_back(&host_id, &record);
      }
    }
  }

  // Renders the slice that starts at `first`, and then schedules the next or responds.
  void Render(size_t first) {
    const size_t end = std::min(first + kRecordsPerSlice, records_.size());
    for (size_t index = first; index < end; ++index) {
      if (index > 0) text_ += ',';
      text_ += json::serialize(renderer_.RenderConnection(*records_[index].first, *records_[index].second));
    }
    if (end < records_.size()) return inspection_.Schedule([self = shared_from_this(), end] { self->Render(end); });
    text_ += ']';
    inspection_.Respond({{"count", count_}, {"blocked_count", blocked_count_}}, answers_, text_);
  }

 private:
  Inspection& inspection_;
  Answers answers_;
  Renderer renderer_;
  uint64_t count_ = 0;
  uint64_t blocked_count_ = 0;
  std::vector<std::pair<const std::string*, const proto::ConnectionRecord*>> records_;  // With their hosts.
  std::string text_ = R"(,"connections":[)";
};

Paging MakeListingPaging(uint32_t limit) {
  const auto plan_round = [limit](const Answers& answers, proto::SwitchQuery& query) {
    query.mutable_connections()->set_limit(limit);
    return SelectHostsWithMoreRecords(answers, limit);
  };
  const auto merge_answer = [](proto::SwitchAnswer& total, proto::SwitchAnswer next, bool is_complete) {
    proto::ConnectionAnswer& connections = *total.mutable_connections();
    // A count that is complete stays, whatever has happened to the host since.
    if (is_complete || connections.count() < next.connections().count()) {
      total = std::move(next);
    } else if (connections.records_size() < next.connections().records_size()) {
      connections.mutable_records()->Swap(next.mutable_connections()->mutable_records());
    }
  };
  return {plan_round, merge_answer};
}

void QueryConnections(Inspection& inspection, const DeletedResources& deleted) {
  proto::SwitchQuery query = ReadQuery(inspection, "limit", deleted);
  const uint32_t limit = inspection.call().FindIntegerParameter("limit", kMaxLimit).value_or(kDefaultLimit);
  const HostIds hosts = inspection.RemoveGateways(inspection.SelectHosts(TenantId{query.tenant()}));
  query.mutable_connections()->set_limit(GetLimitPerHost(limit, hosts.size()));
  CollectAnswers(inspection, hosts, query, MakeListingPaging(limit), [&inspection, query, limit](Answers answers) {
    if (!inspection.call().FindParameter("host_id"))
      ReportUnlistedPorts(inspection, TenantId{query.tenant()}, query.connections().filter(), answers);
    std::make_shared<Listing>(inspection, std::move(answers), limit)->Render(0);
  });
}

}  // namespace

void ListConnections(Inspection& inspection) {
  // A connection outlives the rule that admitted it, but not its port.
  ResolveDeletedIds(inspection, {{"rule", proto::Resource::kRule}},
                    std::bind_front(QueryConnections, std::ref(inspection)));
}

void DeleteConnections(Inspection& inspection, const HttpRequest& request, const api::RequestTime& time) {
  inspection.ResolveOnce(
      request, time, [&] { return ReadDeletionQuery(inspection, request).SerializeAsString(); },
      [&inspection](const std::string& query) {
        AnnounceDeletion(inspection, api::ParseRow<proto::SwitchQuery>(query));
      });
}

}  // namespace epochwall::inspection
