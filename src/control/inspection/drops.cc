// GET and POST /v1/drops. The POST form changes nothing: its body carries the cursors of the previous response.
#include <fmt/format.h>

#include "control/inspection/counter_hosts.h"
#include "control/inspection/fan_out.h"
#include "control/inspection/filters.h"
#include "control/inspection/handlers.h"
#include "control/inspection/paths.h"
#include "control/inspection/renderer.h"
#include "switch/pipeline/reports.h"

namespace epochwall::inspection {
namespace {

constexpr uint32_t kDefaultLimit = 20;
constexpr uint32_t kMaxLimit = 1000;
constexpr size_t kMaxFailingPathCount = 100;

// A misspelled reason would otherwise look like an absence of drops.
void CheckDropReason(const std::string& reason) {
  std::vector<std::string_view> names;
  for (size_t index = 0; index < datapath::kDropReasonCount; ++index) {
    names.push_back(datapath::GetDropReasonName(static_cast<datapath::DropReason>(index)));
    if (names.back() == reason) return;
  }
  api::ThrowInvalidInput("reason", reason, fmt::format("is not one of {}", fmt::join(names, ", ")));
}

void RespondWithDrops(const Inspection& inspection, const Answers& answers, proto::DropQuery query, uint32_t limit) {
  std::map<std::string, uint64_t> counts;
  std::vector<std::pair<const std::string*, const proto::DropRecord*>> samples;
  for (const auto& [host_id, answer] : answers.by_host) {
    for (const auto& [reason, count] : answer.drops().counts()) counts[reason] += count;
    for (const proto::DropRecord& sample : answer.drops().samples()) samples.emplace_back(&host_id, &sample);
    if (!answer.drops().samples().empty()) (*query.mutable_cursors())[host_id] = answer.drops().next_cursor();
  }
  std::ranges::stable_sort(samples, {}, [](const auto& sample) { return sample.second->unix_time_ns(); });

  json::object body{{"counts", json::value_from(counts)}};
  body["cursors"] = RenderCursors(query.cursors());
  json::array& failing_paths = body["failing_paths"].emplace_array();
  for (const auto& [host_id, answer] : answers.by_host) {
    for (const proto::FailingPath& path : answer.drops().failing_paths()) {
      if (failing_paths.size() < kMaxFailingPathCount) failing_paths.push_back(RenderFailingPath(host_id, path));
    }
  }
  Renderer renderer(inspection);
  json::array& drops = body["drops"].emplace_array();
  for (const auto& [host_id, sample] : std::span(samples).last(std::min<size_t>(limit, samples.size()))) {
    drops.push_back(renderer.RenderDrop(*host_id, *sample));
  }
  inspection.Respond(std::move(body), answers);
}

// A host has more if it has filled its share, and its oldest sample is among the newest `limit` of all.
Paging MakeDropPaging(uint32_t limit) {
  const auto plan_round = [limit, asked_limits = std::map<std::string, uint32_t>()](const Answers& answers,
                                                                                    proto::SwitchQuery& query) mutable {
    std::vector<uint64_t> times;
    for (const auto& [host_id, answer] : answers.by_host) {
      for (const proto::DropRecord& sample : answer.drops().samples()) times.push_back(sample.unix_time_ns());
    }
    const uint64_t oldest_time = FindThreshold(std::move(times), limit).value_or(0);
    HostIds hosts;
    for (const auto& [host_id, answer] : answers.by_host) {
      const auto& samples = answer.drops().samples();
      const uint32_t asked_limit = asked_limits.try_emplace(host_id, query.drops().limit()).first->second;
      if (asked_limit < limit && std::cmp_equal(samples.size(), asked_limit) &&
          std::cmp_greater_equal(samples[0].unix_time_ns(), oldest_time))
        hosts.push_back(host_id);
    }
    query.mutable_drops()->set_limit(GetLimitPerHost(limit, hosts.size(), query.drops().limit()));
    for (const std::string& host_id : hosts) asked_limits[host_id] = query.drops().limit();
    return hosts;
  };
  return {plan_round,
          [](proto::SwitchAnswer& total, proto::SwitchAnswer next, bool /*is_complete*/) { total = std::move(next); }};
}

void QueryDrops(Inspection& inspection, const HostIds& hosts, proto::SwitchQuery query, std::string body,
                uint32_t limit) {
  query.mutable_drops()->set_limit(GetLimitPerHost(limit, hosts.size()));
  AddCursors(inspection, std::move(body), hosts, std::move(query),
             [&inspection, hosts, limit](const proto::SwitchQuery& query) {
               CollectAnswers(inspection, hosts, query, MakeDropPaging(limit),
                              [&inspection, query, limit](const Answers& answers) {
                                RespondWithDrops(inspection, answers, query.drops(), limit);
                              });
             });
}

}  // namespace

void ListDrops(Inspection& inspection, const HttpRequest& request, const api::RequestTime&) {
  inspection.call().RefuseParametersExcept({"project_id", "host_id", "port", "reason", "limit"});
  proto::SwitchQuery query;
  query.set_tenant(ToNumber(inspection.SelectTenant()));
  proto::DropQuery& drops = *query.mutable_drops();
  if (const auto port = inspection.FindResource("port", proto::Resource::kPort)) {
    query.set_tenant(port->project().number());
    drops.set_port(port->number());
  }
  if (const auto reason = inspection.call().FindParameter("reason")) {
    CheckDropReason(*reason);
    drops.set_reason(*reason);
  }
  const uint32_t limit = inspection.call().FindIntegerParameter("limit", kMaxLimit).value_or(kDefaultLimit);
  FindCounterHosts(inspection, TenantId{query.tenant()},
                   [&inspection, query, limit, body = request.body](const HostIds& hosts) mutable {
                     QueryDrops(inspection, hosts, std::move(query), std::move(body), limit);
                   });
}

}  // namespace epochwall::inspection
