#include "bench/runner/deployment.h"

#include <fmt/format.h>

#include <boost/json/array.hpp>
#include <boost/json/value.hpp>

namespace epochwall::bench {
namespace {

namespace json = boost::json;
using workload::Change;
using workload::Rule;

constexpr size_t kUuidPrefixSize = 24;

json::object MakeBinding(const cluster::Node& host) {
  return {{"binding:host_id", host.host_id()}, {"binding:profile", json::object{{"udp_address", host.udp_address()}}}};
}

ApiRequest MakePortUpdate(const Deployment& deployment, uint32_t vm, json::object fields) {
  return {"PUT",
          fmt::format("/v2.0/ports/{}?fields=id", deployment.FormatId(deployment.scenario.vms[vm].port_id)),
          {{"port", std::move(fields)}}};
}

ApiRequest MakeChangeRequest(const Deployment& deployment, const workload::Edit& edit, const Change& change) {
  const workload::Scenario& scenario = deployment.scenario;
  switch (change.kind) {
    case Change::Kind::kCreateRule:
      return {"POST",
              "/v2.0/security-group-rules?fields=id",
              {{"security_group_rule", deployment.MakeRuleBody(change.rule, scenario.tenants[edit.tenant])}}};
    case Change::Kind::kDeleteRule:
      return {"DELETE", "/v2.0/security-group-rules/" + deployment.FormatId(change.rule.id)};
    case Change::Kind::kAddAddress:
    case Change::Kind::kRemoveAddress:
      return {"PUT",
              fmt::format("/v2.0/address-groups/{}/{}_addresses?fields=id",
                          deployment.FormatId(scenario.address_groups[change.index].id),
                          change.kind == Change::Kind::kAddAddress ? "add" : "remove"),
              {{"addresses", json::array{json::string(change.prefix.ToString())}}}};
    case Change::Kind::kCreatePort:
      return {"POST", "/v2.0/ports?fields=id", {{"port", deployment.MakePortBody(scenario.vms[change.index])}}};
    case Change::Kind::kDeletePort:
      return {"DELETE", "/v2.0/ports/" + deployment.FormatId(scenario.vms[change.index].port_id)};
    case Change::Kind::kMigratePort:
      return MakePortUpdate(deployment, change.index, MakeBinding(*deployment.hosts[scenario.vms[change.index].host]));
    case Change::Kind::kAttachSpareGroup:
    case Change::Kind::kDetachSpareGroup:
      break;
  }
  const workload::Vm& vm = scenario.vms[change.index];
  const workload::Tenant& tenant = scenario.tenants[vm.tenant];
  json::array groups{json::string(deployment.FormatId(tenant.base_group))};
  if (change.kind == Change::Kind::kAttachSpareGroup) groups.emplace_back(deployment.FormatId(tenant.spare_group));
  return MakePortUpdate(deployment, change.index, {{"security_groups", std::move(groups)}});
}

}  // namespace

std::string Deployment::FormatId(workload::ObjectId id) const {
  return fmt::format("{:08x}-0000-4000-8000-{:012x}", run_id, id);
}

std::optional<workload::ObjectId> Deployment::ParseId(std::string_view uuid) const {
  if (!uuid.starts_with(FormatId(0).substr(0, kUuidPrefixSize))) return std::nullopt;
  return std::stoul(std::string(uuid.substr(kUuidPrefixSize)), nullptr, 16);
}

json::object Deployment::MakeRuleBody(const Rule& rule, const workload::Tenant& tenant) const {
  const bool is_ipv6 = tenant.subnet.address.family == IpFamily::kV6;
  json::object body{{"id", FormatId(rule.id)},
                    {"security_group_id", FormatId(rule.security_group)},
                    {"direction", rule.is_egress ? "egress" : "ingress"},
                    {"ethertype", is_ipv6 ? "IPv6" : "IPv4"},
                    {"action", rule.is_deny ? "deny" : "allow"},
                    {"priority", rule.priority}};
  if (rule.protocol == IPPROTO_TCP) body["protocol"] = "tcp";
  if (rule.protocol == IPPROTO_UDP) body["protocol"] = "udp";
  if (rule.protocol == IPPROTO_ICMP) body["protocol"] = is_ipv6 ? "ipv6-icmp" : "icmp";
  if (rule.min_port != 0) {
    body["port_range_min"] = rule.min_port;
    body["port_range_max"] = rule.max_port;
  }
  if (rule.remote == Rule::Remote::kPrefix) body["remote_ip_prefix"] = rule.remote_prefix.ToString();
  if (rule.remote == Rule::Remote::kSecurityGroup) body["remote_group_id"] = FormatId(rule.remote_group);
  if (rule.remote == Rule::Remote::kAddressGroup) body["remote_address_group_id"] = FormatId(rule.remote_group);
  return body;
}

json::object Deployment::MakePortBody(const workload::Vm& vm) const {
  const workload::Tenant& tenant = scenario.tenants[vm.tenant];
  json::array fixed_ips;
  fixed_ips.push_back(json::object{{"ip_address", vm.address.ToString()}});
  json::object body = MakeBinding(*hosts[vm.host]);
  body.insert({{"id", FormatId(vm.port_id)},
               {"network_id", FormatId(tenant.network_id)},
               {"fixed_ips", std::move(fixed_ips)},
               {"security_groups", json::array{json::string(FormatId(tenant.base_group))}}});
  return body;
}

ApiRequest Deployment::MakeEditRequest(const workload::Edit& edit) const {
  std::vector<ApiRequest> operations;
  operations.reserve(edit.changes.size());
  for (const Change& change : edit.changes) operations.push_back(MakeChangeRequest(*this, edit, change));
  // Only a create inside a transaction may supply its ID.
  return operations.size() == 1 && operations[0].method != "POST" ? operations[0] : MakeTransaction(operations);
}

const std::string& Deployment::GetEditToken(const workload::Edit& edit) const {
  const bool binds_port = edit.changes[0].kind == Change::Kind::kCreatePort;
  return edit.tenant == workload::kNoIndex || binds_port ? admin_token : projects[edit.tenant].token;
}

ApiRequest MakeTransaction(const std::vector<ApiRequest>& operations) {
  json::array entries;
  for (const ApiRequest& operation : operations) {
    json::object entry{{"method", operation.method}, {"path", operation.path}};
    if (!operation.body.empty()) entry["body"] = operation.body;
    entries.push_back(std::move(entry));
  }
  return {"POST", "/v1/transactions", {{"operations", std::move(entries)}}};
}

}  // namespace epochwall::bench
