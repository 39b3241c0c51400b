// A scenario bound to one cluster: the API's names for its objects, and the requests that create and change them.
#pragma once

#include <optional>

#include "bench/runner/api_client.h"
#include "bench/workload/scenario.h"

namespace epochwall::bench {

struct Deployment {
  struct Project {
    std::string id;
    std::string token;
  };

  // Object IDs become UUIDs that contain run_id, so runs on one cluster do not collide.
  std::string FormatId(workload::ObjectId id) const;
  // Returns nothing for a UUID that the API chose.
  std::optional<workload::ObjectId> ParseId(std::string_view uuid) const;

  boost::json::object MakeRuleBody(const workload::Rule& rule, const workload::Tenant& tenant) const;
  boost::json::object MakePortBody(const workload::Vm& vm) const;
  ApiRequest MakeEditRequest(const workload::Edit& edit) const;
  const std::string& GetEditToken(const workload::Edit& edit) const;

  const workload::Scenario& scenario;
  uint32_t run_id;
  cluster::NodeList hosts;  // By the scenario's host index.
  std::string admin_token;
  std::vector<Project> projects;       // By tenant.
  std::vector<uint64_t> port_numbers;  // By VM; 0 for one that does not exist initially.
};

ApiRequest MakeTransaction(const std::vector<ApiRequest>& operations);

}  // namespace epochwall::bench
