#include "bench/runner/provisioning.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/array.hpp>
#include <boost/json/value.hpp>

namespace epochwall::bench {
namespace {

namespace json = boost::json;
using workload::Tenant;

constexpr size_t kBatchSize = 1000;
constexpr size_t kAddressesPerResource = 50;
constexpr size_t kBatchConcurrency = 4;
constexpr size_t kSingleRequestConcurrency = 64;

// Splits items into consecutive batches that stay within the API's limits. Returns the bounds, starting with 0.
std::vector<size_t> SplitIntoBatches(size_t count, const std::function<size_t(size_t)>& get_weight) {
  std::vector<size_t> bounds = {0};
  size_t weight = 0;
  for (size_t index = 0; index < count; ++index) {
    weight += get_weight ? get_weight(index) : 1;
    if (weight < kBatchSize && index + 1 < count) continue;
    bounds.push_back(index + 1);
    weight = 0;
  }
  return bounds;
}

class Provisioner {
 public:
  Provisioner(ApiClient& api, Deployment& deployment)
      : api_(api), deployment_(deployment), scenario_(deployment.scenario) {}

  void Run() {
    CreateProjects();
    RaiseQuotas();
    CreateNetworks();
    CreateGroups();
    CreateRules();
    CreatePorts();
    const ApiRequest wait{"GET", fmt::format("/v1/epochs/{}?wait=enforced", last_epoch_)};
    api_.SendAll(
        1, 1, [&](size_t) { return std::pair(wait, deployment_.admin_token); }, [](size_t, const json::value&) {});
  }

 private:
  struct BulkCreate {
    std::string collection;
    size_t count;
    std::function<json::object(size_t)> make_item;
    std::function<size_t(size_t)> get_weight;
    std::function<void(size_t, const json::value&)> handle_item;
    std::string fields = "fields=id";
  };

  void Create(const BulkCreate& create) {
    std::string key = create.collection;
    std::ranges::replace(key, '-', '_');
    const std::vector<size_t> bounds = SplitIntoBatches(create.count, create.get_weight);
    const auto make_request = [&](size_t batch) {
      json::array items;
      for (size_t index = bounds[batch]; index < bounds[batch + 1]; ++index) items.push_back(create.make_item(index));
      const std::string path = fmt::format("/v2.0/{}?{}", create.collection, create.fields);
      return std::pair(MakeTransaction({{"POST", path, {{key, std::move(items)}}}}), deployment_.admin_token);
    };
    api_.SendAll(bounds.size() - 1, kBatchConcurrency, make_request, [&](size_t batch, const json::value& body) {
      last_epoch_ = std::max(last_epoch_, body.at("epoch").to_number<uint64_t>());
      if (!create.handle_item) return;
      const json::array& items = body.at("results").at(0).at(key).as_array();
      for (size_t index = bounds[batch]; index < bounds[batch + 1]; ++index) {
        create.handle_item(index, items.at(index - bounds[batch]));
      }
    });
  }

  void CreateProjects() {
    deployment_.projects.resize(scenario_.tenants.size());
    // A project comes with a security group and its four rules.
    const std::vector<size_t> bounds = SplitIntoBatches(scenario_.tenants.size(), [](size_t) { return 2; });
    const auto make_request = [&](size_t batch) {
      json::array items;
      for (size_t index = bounds[batch]; index < bounds[batch + 1]; ++index) {
        items.push_back(
            json::object{{"name", fmt::format("bench-{:08x}-{}", deployment_.run_id, scenario_.tenants[index].name)}});
      }
      return std::pair(ApiRequest{"POST", "/v1/projects", {{"projects", std::move(items)}}}, deployment_.admin_token);
    };
    api_.SendAll(bounds.size() - 1, kBatchConcurrency, make_request, [&](size_t batch, const json::value& body) {
      for (size_t index = bounds[batch]; index < bounds[batch + 1]; ++index) {
        const json::value& project = body.at("projects").at(index - bounds[batch]);
        deployment_.projects[index] = {project.at("id").as_string().c_str(), project.at("token").as_string().c_str()};
      }
    });
  }

  void RaiseQuotas() {
    std::vector<ApiRequest> requests;
    for (int index = 0; index < scenario_.workload->featured_tenants_size(); ++index) {
      json::object quota;
      for (const auto& [name, limit] : scenario_.workload->featured_tenants(index).quota()) quota[name] = limit;
      if (quota.empty()) continue;
      requests.push_back({"PUT", "/v2.0/quotas/" + deployment_.projects[index].id, {{"quota", std::move(quota)}}});
    }
    api_.SendAll(
        requests.size(), 1, [&](size_t index) { return std::pair(requests[index], deployment_.admin_token); },
        [](size_t, const json::value&) {});
  }

  json::object MakeOwnedBody(workload::ObjectId id, size_t tenant, const char* name) const {
    return {{"id", deployment_.FormatId(id)}, {"project_id", deployment_.projects[tenant].id}, {"name", name}};
  }

  void CreateNetworks() {
    Create({"networks", scenario_.tenants.size(),
            [&](size_t index) { return MakeOwnedBody(scenario_.tenants[index].network_id, index, "bench"); }});
    Create({"subnets", scenario_.tenants.size(), [&](size_t index) {
              const Tenant& tenant = scenario_.tenants[index];
              return json::object{{"network_id", deployment_.FormatId(tenant.network_id)},
                                  {"ip_version", tenant.subnet.address.family == IpFamily::kV4 ? 4 : 6},
                                  {"cidr", tenant.subnet.ToString()}};
            }});
  }

  void CreateGroups() {
    Create({"security-groups", 2 * scenario_.tenants.size(), [&](size_t index) {
              const Tenant& tenant = scenario_.tenants[index / 2];
              return index % 2 == 0 ? MakeOwnedBody(tenant.base_group, index / 2, "base")
                                    : MakeOwnedBody(tenant.spare_group, index / 2, "spare");
            }});
    const auto make_address_group = [&](size_t index) {
      const workload::AddressGroup& group = scenario_.address_groups[index];
      json::object body = MakeOwnedBody(group.id, group.tenants[0], "");
      body["name"] = fmt::format("group-{}", index);
      if (group.tenants.size() > 1) {
        body.erase("project_id");
        body["shared"] = true;
      }
      json::array& addresses = body["addresses"].emplace_array();
      for (const IpPrefix& prefix : group.prefixes) addresses.emplace_back(prefix.ToString());
      return body;
    };
    Create({"address-groups", scenario_.address_groups.size(), make_address_group,
            [&](size_t index) { return 1 + scenario_.address_groups[index].prefixes.size() / kAddressesPerResource; }});
  }

  void CreateRules() {
    std::vector<std::pair<const workload::Rule*, const Tenant*>> rules;
    for (const Tenant& tenant : scenario_.tenants) {
      for (const workload::Rule& rule : tenant.rules) rules.emplace_back(&rule, &tenant);
    }
    Create({"security-group-rules", rules.size(),
            [&](size_t index) { return deployment_.MakeRuleBody(*rules[index].first, *rules[index].second); }});
  }

  void CreatePorts() {
    std::vector<uint32_t> vms;
    for (uint32_t vm = 0; vm < scenario_.vms.size(); ++vm) {
      if (scenario_.vms[vm].exists_initially) vms.push_back(vm);
    }
    deployment_.port_numbers.resize(scenario_.vms.size());
    Create({.collection = "ports",
            .count = vms.size(),
            .make_item = [&](size_t index) { return deployment_.MakePortBody(scenario_.vms[vms[index]]); },
            .handle_item =
                [&](size_t index, const json::value& port) {
                  deployment_.port_numbers[vms[index]] =
                      port.at("binding:vif_details").at("port_number").to_number<uint64_t>();
                },
            .fields = "fields=binding:vif_details"});
  }

  ApiClient& api_;
  Deployment& deployment_;
  const workload::Scenario& scenario_;
  uint64_t last_epoch_ = 0;
};

// `get_weight` returns how many resources go with each of `paths`.
void DeleteInBatches(ApiClient& api, const Deployment& deployment, const std::vector<std::string>& paths,
                     const std::function<size_t(size_t)>& get_weight = {}) {
  const std::vector<size_t> bounds = SplitIntoBatches(paths.size(), get_weight);
  const auto make_request = [&](size_t batch) {
    std::vector<ApiRequest> operations;
    for (size_t index = bounds[batch]; index < bounds[batch + 1]; ++index)
      operations.push_back({"DELETE", paths[index]});
    return std::pair(MakeTransaction(operations), deployment.admin_token);
  };
  api.SendAll(bounds.size() - 1, kBatchConcurrency, make_request, [](size_t, const json::value&) {});
}

}  // namespace

void CreatePolicy(ApiClient& api, Deployment& deployment) { Provisioner(api, deployment).Run(); }

void DeletePolicy(ApiClient& api, const Deployment& deployment, const workload::ReferencePolicy& final_policy) {
  const workload::Scenario& scenario = deployment.scenario;
  std::vector<std::string> ports, security_groups, address_groups, networks;
  for (uint32_t vm = 0; vm < scenario.vms.size(); ++vm) {
    if (final_policy.GetPort(vm).exists)
      ports.push_back("/v2.0/ports/" + deployment.FormatId(scenario.vms[vm].port_id));
  }
  for (const Tenant& tenant : scenario.tenants) {
    security_groups.push_back("/v2.0/security-groups/" + deployment.FormatId(tenant.base_group));
    security_groups.push_back("/v2.0/security-groups/" + deployment.FormatId(tenant.spare_group));
    networks.push_back("/v2.0/networks/" + deployment.FormatId(tenant.network_id));
  }
  for (const workload::AddressGroup& group : scenario.address_groups) {
    address_groups.push_back("/v2.0/address-groups/" + deployment.FormatId(group.id));
  }
  DeleteInBatches(api, deployment, ports);
  DeleteInBatches(api, deployment, security_groups, [&](size_t index) {
    return 3 + (index % 2 == 0 ? final_policy.GetRules(scenario.tenants[index / 2].base_group).size() : 0);
  });
  DeleteInBatches(api, deployment, address_groups, [&](size_t index) {
    return 1 + scenario.address_groups[index].prefixes.size() / kAddressesPerResource;
  });
  DeleteInBatches(api, deployment, networks);
  const auto make_request = [&](size_t index) {
    return std::pair(ApiRequest{"DELETE", "/v1/projects/" + deployment.projects[index].id}, deployment.admin_token);
  };
  api.SendAll(deployment.projects.size(), kSingleRequestConcurrency, make_request, [](size_t, const json::value&) {});
}

}  // namespace epochwall::bench
