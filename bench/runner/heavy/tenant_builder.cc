#include "bench/runner/heavy/tenant_builder.h"

#include <fmt/format.h>

#include <boost/json/value.hpp>
#include <set>

#include "common/crypto.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;

constexpr size_t kBatchSize = 1000;
constexpr size_t kBatchConcurrency = 4;

std::string MakeAddress(size_t index) { return IpAddress::FromV4((100U << 24) + 2 * index).ToString() + "/32"; }

}  // namespace

std::string GenerateUuid() {
  return fmt::format("{:08x}-0001-4000-8000-{:012x}", GenerateRandomNumber() >> 32, GenerateRandomNumber() >> 16);
}

json::array MakeAddresses(size_t first_index, size_t count) {
  json::array addresses;
  for (size_t index = 0; index < count; ++index) addresses.emplace_back(MakeAddress(first_index + index));
  return addresses;
}

json::object MakePrefixRule(size_t index) {
  // The multipliers are primes, which scatter overlapping port ranges.
  const size_t min_port = 1 + index * 7919 % 30'000;
  return {{"direction", "ingress"},
          {"protocol", "tcp"},
          {"port_range_min", min_port},
          {"port_range_max", min_port + index * 104'729 % 30'000},
          {"remote_ip_prefix", MakeAddress(index)}};
}

TenantBuilder::TenantBuilder(ApiClient& api, const Deployment& deployment) : api_(api), deployment_(deployment) {
  const json::value project =
      SendAsOperator({"POST", "/v1/projects", {{"project", json::object{{"name", "heavy-" + GenerateUuid()}}}}})
          .at("project");
  project_ = {project.at("id").as_string().c_str(), project.at("token").as_string().c_str()};
  network_id_ = CreateResources("networks", 1, [](size_t) { return json::object(); })[0];
  CreateResources("subnets", 1,
                  [&](size_t) { return json::object{{"network_id", network_id_}, {"cidr", "10.0.0.0/16"}}; });
  base_group_ = CreateSecurityGroups(1)[0];
  CreateRules({base_group_}, 2, [](size_t index) {
    return json::object{{"direction", index == 0 ? "ingress" : "egress"}, {"priority", UINT16_MAX}};
  });
}

json::value TenantBuilder::SendAsOperator(const ApiRequest& request) {
  json::value response;
  api_.SendAll(
      1, 1, [&](size_t) { return std::pair(request, deployment_.admin_token); },
      [&](size_t, const json::value& body) { response = body; });
  return response;
}

TenantBuilder::Ids TenantBuilder::CreateResources(const std::string& collection, size_t count,
                                                  const ItemFactory& make_item) {
  std::string key = collection;
  std::ranges::replace(key, '-', '_');
  Ids ids(count);
  const auto make_request = [&](size_t batch) {
    json::array items;
    for (size_t index = batch * kBatchSize; index < std::min(count, (batch + 1) * kBatchSize); ++index) {
      json::object item = make_item(index);
      item["id"] = ids[index] = GenerateUuid();
      item["project_id"] = project_.id;
      items.push_back(std::move(item));
    }
    return std::pair(MakeTransaction({{"POST", "/v2.0/" + collection + "?fields=id", {{key, std::move(items)}}}}),
                     deployment_.admin_token);
  };
  api_.SendAll((count + kBatchSize - 1) / kBatchSize, kBatchConcurrency, make_request,
               [&](size_t, const json::value& body) {
                 last_epoch_ = std::max(last_epoch_, body.at("epoch").to_number<uint64_t>());
               });
  return ids;
}

TenantBuilder::Ids TenantBuilder::CreateSecurityGroups(size_t count) {
  return CreateResources("security-groups", count, [](size_t) { return json::object{{"default_rules", false}}; });
}

TenantBuilder::Ids TenantBuilder::CreateAddressGroups(size_t count, size_t address_count) {
  Ids ids;
  // One group may have as many addresses as a request allows.
  for (size_t group = 0; group < count; ++group) {
    ids.push_back(CreateResources("address-groups", 1, [&](size_t) {
      return json::object{{"addresses", MakeAddresses(group * address_count, address_count)}};
    })[0]);
  }
  return ids;
}

void TenantBuilder::CreateRules(const Ids& groups, size_t rule_count, const ItemFactory& make_rule) {
  CreateResources("security-group-rules", groups.size() * rule_count, [&](size_t index) {
    json::object rule = make_rule(index);
    rule["security_group_id"] = groups[index / rule_count];
    return rule;
  });
}

TenantBuilder::Ids TenantBuilder::CreateUnboundPorts(size_t count, const Ids& groups, size_t address_pair_count) {
  return CreateResources("ports", count, [&](size_t index) {
    std::set<std::string> ids = {base_group_};
    if (!groups.empty()) ids.insert({groups[index % groups.size()], groups[index / groups.size() % groups.size()]});
    json::array pairs;
    for (const json::value& address : MakeAddresses(index * address_pair_count, address_pair_count)) {
      pairs.push_back(json::object{{"ip_address", address}});
    }
    return json::object{{"network_id", network_id_},
                        {"security_groups", json::array(ids.begin(), ids.end())},
                        {"allowed_address_pairs", std::move(pairs)}};
  });
}

TenantBuilder::Port TenantBuilder::CreateBoundPort(uint32_t host, Ids groups, std::optional<Endpoint> udp_address) {
  groups.push_back(base_group_);
  json::object body{{"network_id", network_id_},
                    {"security_groups", json::array(groups.begin(), groups.end())},
                    {"binding:host_id", deployment_.hosts[host]->host_id()}};
  if (udp_address) body["binding:profile"] = json::object{{"udp_address", udp_address->ToString()}};
  const json::value port = SendAsOperator({"POST", "/v2.0/ports", {{"port", std::move(body)}}}).at("port");
  last_epoch_ = port.at("epoch").to_number<uint64_t>();
  SendAsOperator({"GET", fmt::format("/v1/epochs/{}?wait=enforced", last_epoch_)});
  return {port.at("id").as_string().c_str(), port.at_pointer("/binding:vif_details/port_number").to_number<uint64_t>(),
          IpAddress::Parse(port.at_pointer("/fixed_ips/0/ip_address").as_string()).value()};
}

}  // namespace epochwall::bench
