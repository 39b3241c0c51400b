// Creates one heavy tenant's policy through the API. The benchmark does not judge it, so it is not part of the
// scenario.
#pragma once

#include "bench/runner/deployment.h"

namespace epochwall::bench {

// The functions that create something wait for the responses, and throw CommandError unless all succeed.
class TenantBuilder {
 public:
  using Ids = std::vector<std::string>;
  using ItemFactory = std::function<boost::json::object(size_t index)>;
  struct Port {
    std::string id;
    uint64_t number = 0;
    IpAddress address;
  };

  // Creates a project with one network, and a base group that allows all traffic after every other rule.
  TenantBuilder(ApiClient& api, const Deployment& deployment);

  // `collection` is as in the URL, such as "security-groups".
  Ids CreateResources(const std::string& collection, size_t count, const ItemFactory& make_item);
  Ids CreateSecurityGroups(size_t count);
  Ids CreateAddressGroups(size_t count, size_t address_count);
  // Gives each of `groups` `rule_count` rules. `make_rule` gets an index that is unique across the groups.
  void CreateRules(const Ids& groups, size_t rule_count, const ItemFactory& make_rule);
  // Each port is in the base group and in up to two of `groups`.
  Ids CreateUnboundPorts(size_t count, const Ids& groups, size_t address_pair_count = 0);
  // The port is in the base group and in all of `groups`. Without `udp_address`, it has no VM.
  Port CreateBoundPort(uint32_t host, Ids groups, std::optional<Endpoint> udp_address = {});

  const std::string& token() const { return project_.token; }
  const std::string& network_id() const { return network_id_; }
  const std::string& base_group() const { return base_group_; }
  uint64_t last_epoch() const { return last_epoch_; }

 private:
  boost::json::value SendAsOperator(const ApiRequest& request);

  ApiClient& api_;
  const Deployment& deployment_;
  Deployment::Project project_;
  std::string network_id_;
  std::string base_group_;
  uint64_t last_epoch_ = 0;
};

std::string GenerateUuid();
// Addresses outside the tenant's subnet. No two are adjacent, so none can be merged.
boost::json::array MakeAddresses(size_t first_index, size_t count);
// An ingress rule, without its group, that differs for each `index` and matches none of the tenant's traffic.
boost::json::object MakePrefixRule(size_t index);

}  // namespace epochwall::bench
