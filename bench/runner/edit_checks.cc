#include "bench/runner/edit_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <boost/url/parse.hpp>
#include <set>

namespace epochwall::bench {
namespace {

namespace json = boost::json;
using State = EditOutcome::State;
using workload::Change;
using Entries = std::set<std::string>;

constexpr size_t kReadConcurrency = 32;

// One resource or collection to read back, reduced to a set of strings.
struct Reading {
  std::string path;
  std::string token;
  std::string key;
  std::function<void(const json::value&, Entries&)> add_entries;
  Entries expected;
  Entries actual;
};

std::string DescribePort(const std::string& id, size_t group_count) {
  return fmt::format("port {} with {} security groups", id, group_count);
}

Reading MakeRuleReading(const Deployment& deployment, const workload::ReferencePolicy& policy, uint32_t tenant) {
  Reading reading{"/v2.0/security-group-rules?fields=id", deployment.projects[tenant].token, "security_group_rules",
                  [&deployment](const json::value& rules, Entries& entries) {
                    for (const json::value& rule : rules.as_array()) {
                      const std::string id = rule.at("id").as_string().c_str();
                      if (deployment.ParseId(id)) entries.insert("rule " + id);
                    }
                  }};
  for (const workload::Rule& rule : policy.GetRules(deployment.scenario.tenants[tenant].base_group)) {
    reading.expected.insert("rule " + deployment.FormatId(rule.id));
  }
  return reading;
}

Reading MakePortReading(const Deployment& deployment, uint32_t tenant) {
  return {
      "/v2.0/ports?fields=id&fields=security_groups", deployment.projects[tenant].token, "ports",
      [](const json::value& ports, Entries& entries) {
        for (const json::value& port : ports.as_array()) {
          entries.insert(DescribePort(port.at("id").as_string().c_str(), port.at("security_groups").as_array().size()));
        }
      }};
}

Reading MakeGroupReading(const Deployment& deployment, const workload::ReferencePolicy& policy, uint32_t index) {
  const workload::ObjectId id = deployment.scenario.address_groups[index].id;
  Reading reading{"/v2.0/address-groups/" + deployment.FormatId(id), deployment.admin_token, "address_group",
                  [](const json::value& group, Entries& entries) {
                    for (const json::value& address : group.at("addresses").as_array()) {
                      entries.insert(IpPrefix::Parse(address.as_string()).value().ToString());
                    }
                  }};
  for (const IpPrefix& prefix : policy.GetMembers(id)) reading.expected.insert(prefix.ToString());
  return reading;
}

std::vector<Reading> ListReadings(const Deployment& deployment, const workload::ReferencePolicy& policy) {
  const workload::Scenario& scenario = deployment.scenario;
  std::set<uint32_t> rule_tenants, groups;
  std::map<uint32_t, Reading> port_readings;
  for (const workload::Edit& edit : scenario.edits) {
    const Change& change = edit.changes[0];
    if (change.kind == Change::Kind::kCreateRule || change.kind == Change::Kind::kDeleteRule) {
      rule_tenants.insert(edit.tenant);
    } else if (change.kind == Change::Kind::kAddAddress || change.kind == Change::Kind::kRemoveAddress) {
      groups.insert(change.index);
    } else if (const uint32_t tenant = scenario.vms[change.index].tenant; !port_readings.contains(tenant)) {
      port_readings[tenant] = MakePortReading(deployment, tenant);
    }
  }
  for (uint32_t vm = 0; vm < scenario.vms.size(); ++vm) {
    const auto reading = port_readings.find(scenario.vms[vm].tenant);
    if (reading == port_readings.end() || !policy.GetPort(vm).exists) continue;
    reading->second.expected.insert(
        DescribePort(deployment.FormatId(scenario.vms[vm].port_id), 1 + policy.GetPort(vm).has_spare_group));
  }
  std::vector<Reading> readings;
  readings.reserve(rule_tenants.size() + groups.size() + port_readings.size());
  for (const uint32_t tenant : rule_tenants) readings.push_back(MakeRuleReading(deployment, policy, tenant));
  for (const uint32_t group : groups) readings.push_back(MakeGroupReading(deployment, policy, group));
  for (auto& [tenant, reading] : port_readings) readings.push_back(std::move(reading));
  return readings;
}

// Returns the path and query of the next page, or an empty string.
std::string FindNextPage(const json::value& body, const std::string& key) {
  const json::value* links = body.as_object().if_contains(key + "_links");
  if (!links) return "";
  for (const json::value& link : links->as_array()) {
    if (link.at("rel") != "next") continue;
    return std::string(boost::urls::parse_uri_reference(link.at("href").as_string()).value().encoded_target());
  }
  return "";
}

void ReportDifference(const Entries& entries, const Entries& others, const std::string& problem,
                      workload::ViolationLog& violations) {
  for (const std::string& entry : entries) {
    if (!others.contains(entry)) violations.Add(proto::EDIT_NOT_DURABLE, [&] { return problem + entry; });
  }
}

}  // namespace

std::vector<uint32_t> SortEditsByEpoch(const std::vector<EditOutcome>& outcomes) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < outcomes.size(); ++index) {
    if (outcomes[index].state == State::kAcknowledged) indexes.push_back(index);
  }
  std::ranges::stable_sort(indexes, {}, [&](uint32_t index) { return outcomes[index].epoch; });
  return indexes;
}

void CheckEditOutcomes(const workload::Scenario& scenario, const std::vector<EditOutcome>& outcomes,
                       workload::ViolationLog& violations) {
  for (uint32_t index = 0; index < outcomes.size(); ++index) {
    const EditOutcome& outcome = outcomes[index];
    const auto describe = [&] {
      return fmt::format("edit {} at {:.3f} s: status {} after {} attempts: {}", index,
                         scenario.edits[index].time * 1e-6, outcome.status, outcome.attempt_count, outcome.error);
    };
    // A hostile tenant may exceed a quota or its rate, but nothing else may be wrong with its edits.
    const bool is_over_limit =
        IsHostileEdit(scenario, scenario.edits[index]) && (outcome.status == 409 || outcome.status == 429);
    if (outcome.state == State::kRefused && !is_over_limit) violations.Add(proto::EDIT_REFUSED, describe);
    if (outcome.state == State::kUnknown || outcome.state == State::kPending) {
      violations.Add(proto::EDIT_UNRESOLVED, describe);
    }
  }

  const EditOutcome* previous = nullptr;
  const EditOutcome* last_sent = nullptr;  // Among those with a lower epoch.
  for (const uint32_t index : SortEditsByEpoch(outcomes)) {
    const EditOutcome& outcome = outcomes[index];
    if (previous && previous->epoch == outcome.epoch) {
      violations.Add(proto::EPOCH_DUPLICATED, [&] { return fmt::format("two edits have epoch {}", outcome.epoch); });
    } else if (last_sent && outcome.response_time < last_sent->send_time) {
      violations.Add(proto::EPOCH_OUT_OF_ORDER, [&] {
        return fmt::format("epoch {} was acknowledged before the edit with epoch {} was sent", outcome.epoch,
                           last_sent->epoch);
      });
    }
    previous = &outcome;
    if (!last_sent || outcome.send_time > last_sent->send_time) last_sent = &outcome;
  }
}

void CheckStoredPolicy(ApiClient& api, const Deployment& deployment, const workload::ReferencePolicy& final_policy,
                       workload::ViolationLog& violations) {
  std::vector<Reading> readings = ListReadings(deployment, final_policy);
  while (!readings.empty()) {
    std::vector<Reading> unfinished;
    const auto make_request = [&](size_t index) {
      return std::pair(ApiRequest{"GET", readings[index].path}, readings[index].token);
    };
    api.SendAll(readings.size(), kReadConcurrency, make_request, [&](size_t index, const json::value& body) {
      Reading reading = std::move(readings[index]);
      reading.add_entries(body.at(reading.key), reading.actual);
      if (std::string next_page = FindNextPage(body, reading.key); !next_page.empty()) {
        reading.path = std::move(next_page);
        unfinished.push_back(std::move(reading));
        return;
      }
      ReportDifference(reading.expected, reading.actual, fmt::format("GET {} lacks ", reading.path), violations);
      ReportDifference(reading.actual, reading.expected, fmt::format("GET {} still has ", reading.path), violations);
    });
    readings = std::move(unfinished);
  }
}

}  // namespace epochwall::bench
