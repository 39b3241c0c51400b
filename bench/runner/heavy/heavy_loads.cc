#include "bench/runner/heavy/heavy_loads.h"

#include <fmt/format.h>

#include <boost/json/value.hpp>

namespace epochwall::bench {
namespace {

namespace json = boost::json;
using Ids = TenantBuilder::Ids;
using Kind = PacketStream::Kind;
using Spec = proto::HeavyLoad;

constexpr size_t kGroupCount = 20;
constexpr size_t kFirstEditedRuleIndex = 1'000'000;  // Above the index of every initial rule.
constexpr double kUnlimitedRate = 1e9;

// Two transactions: one creates `rule_count` rules in each of `groups`, and the other deletes them.
std::vector<ApiRequest> MakeRuleEdits(const Ids& groups, size_t rule_count,
                                      const TenantBuilder::ItemFactory& make_rule) {
  json::array rules;
  std::vector<ApiRequest> deletions;
  for (size_t index = 0; index < groups.size() * rule_count; ++index) {
    const std::string id = GenerateUuid();
    json::object rule = make_rule(index);
    rule["id"] = id;
    rule["security_group_id"] = groups[index / rule_count];
    rules.push_back(std::move(rule));
    deletions.push_back({"DELETE", "/v2.0/security-group-rules/" + id});
  }
  const ApiRequest creation{"POST", "/v2.0/security-group-rules?fields=id", {{"security_group_rules", rules}}};
  return {MakeTransaction({creation}), MakeTransaction(deletions)};
}

// Matches all of the tenant's connections, after every rule but the base group's.
json::object MakeLateRule(const char* action) {
  return {{"direction", "ingress"}, {"protocol", "tcp"}, {"action", action}, {"priority", UINT16_MAX - 1}};
}

ApiRequest MakeDryRun(const std::string& group) {
  ApiRequest request = MakeRuleEdits({group}, 1, [](size_t) { return MakeLateRule("deny"); })[0];
  request.path += "?dry_run=true";
  return request;
}

ApiRequest MakeUpdate(const std::string& type, const std::string& id, const char* field, const json::value& value) {
  return {"PUT", fmt::format("/v2.0/{}s/{}?fields=id", type, id), {{type, json::object{{field, value}}}}};
}

class LoadBuilder {
 public:
  LoadBuilder(const Spec& spec, ApiClient& api, const Deployment& deployment)
      : spec_(spec), api_(api), deployment_(deployment), load_{&spec} {
    StartTenant();
  }

  HeavyLoad Build() && {
    static const std::map<Spec::Type, void (LoadBuilder::*)()> kBuilders = {
        {Spec::UNUSED_GROUP_EDITS, &LoadBuilder::BuildUnusedGroupEdits},
        {Spec::GROUP_RULE_SYNS, &LoadBuilder::BuildGroupRuleSyns},
        {Spec::GROUP_RULE_EDITS, &LoadBuilder::BuildGroupRuleEdits},
        {Spec::GROUP_RULE_DRY_RUNS, &LoadBuilder::BuildGroupRuleDryRuns},
        {Spec::SYN_FLOOD, &LoadBuilder::BuildSynFlood},
        {Spec::SORTED_LISTS, &LoadBuilder::BuildSortedLists},
        {Spec::PORT_FILTERS, &LoadBuilder::BuildPortFilters},
        {Spec::NETWORK_STATE_EDITS, &LoadBuilder::BuildNetworkStateEdits},
        {Spec::GROUP_DELETIONS, &LoadBuilder::BuildGroupDeletions},
        {Spec::LARGE_DIFFS, &LoadBuilder::BuildLargeDiffs},
        {Spec::BULK_ADDRESS_EDITS, &LoadBuilder::BuildBulkAddressEdits},
        {Spec::BULK_RULE_EDITS, &LoadBuilder::BuildBulkRuleEdits},
        {Spec::INBOUND_FLOOD, &LoadBuilder::BuildFlood},
        {Spec::OUTBOUND_FLOOD, &LoadBuilder::BuildFlood},
        {Spec::FIRST_BINDINGS, &LoadBuilder::BuildFirstBindings},
        {Spec::LARGE_TENANTS, &LoadBuilder::BuildLargeTenants},
    };
    (this->*kBuilders.at(spec_.type()))();
    return std::move(load_);
  }

 private:
  void StartTenant() { tenant_ = std::make_unique<TenantBuilder>(api_, deployment_); }
  uint32_t ScaleSize(double size) const { return std::max<uint32_t>(1, std::lround(size * spec_.scale())); }
  double GetRate(double default_rate) const { return spec_.has_per_second() ? spec_.per_second() : default_rate; }
  uint32_t GetCount(uint32_t default_count) const { return spec_.has_count() ? spec_.count() : default_count; }

  // The hosts after the load's own, in turn.
  uint32_t GetPeerHost(uint32_t index) const {
    const size_t host_count = deployment_.hosts.size();
    return (spec_.host() + 1 + index % (host_count - 1)) % host_count;
  }

  RequestStream& SetRequests(double default_rate, std::vector<ApiRequest> requests) {
    return load_.requests.emplace(RequestStream{tenant_->token(), GetRate(default_rate), {std::move(requests)}});
  }

  void AddInboundStream(const Ids& groups, Kind kind, double rate, uint32_t connection_count = 1) {
    load_.packet_streams.emplace_back(
        *tenant_, groups, deployment_.hosts,
        PacketStream::Options{kind, GetPeerHost(0), spec_.host(), rate, connection_count});
  }

  Ids CreatePrefixRules(size_t rules_per_group) {
    Ids groups = tenant_->CreateSecurityGroups(kGroupCount);
    tenant_->CreateRules(groups, ScaleSize(rules_per_group), MakePrefixRule);
    return groups;
  }

  // Rules that name address groups. Half match the streams' ports and half their addresses, and none both, so an index
  // on either field alone leaves half of them to scan.
  Ids CreateGroupRules(size_t rules_per_group) {
    const Ids remotes = tenant_->CreateResources("address-groups", size_t{2} * ScaleSize(1000), [](size_t index) {
      json::array addresses = MakeAddresses(index, 1);
      if (index % 2 == 1) addresses.emplace_back("10.0.0.0/16");
      return json::object{{"addresses", std::move(addresses)}};
    });
    Ids groups = tenant_->CreateSecurityGroups(kGroupCount);
    tenant_->CreateRules(groups, ScaleSize(rules_per_group), [&](size_t index) {
      const size_t max_port = kFirstStreamPort + kStreamPortCount + index / remotes.size();
      return json::object{{"direction", "ingress"},
                          {"protocol", "tcp"},
                          {"port_range_min", index % 2 == 1 ? max_port : kFirstStreamPort},
                          {"port_range_max", max_port},
                          {"remote_address_group_id", remotes[index % remotes.size()]}};
    });
    return groups;
  }

  // Returns the security groups. The base group refers to the address groups.
  Ids CreateLargePolicy(size_t rules_per_group, size_t address_group_count) {
    Ids groups = CreatePrefixRules(rules_per_group);
    const Ids remotes = tenant_->CreateAddressGroups(address_group_count, ScaleSize(200'000));
    ReferToAddressGroups(remotes);
    return groups;
  }

  void ReferToAddressGroups(const Ids& remotes) {
    tenant_->CreateRules({tenant_->base_group()}, remotes.size(), [&](size_t index) {
      return json::object{{"direction", "ingress"}, {"remote_address_group_id", remotes[index]}};
    });
  }

  void BuildUnusedGroupEdits() {
    constexpr size_t kClientCount = 16;
    const Ids groups = CreatePrefixRules(9900);
    tenant_->CreateBoundPort(spec_.host(), {});
    auto& clients = SetRequests(85, {}).requests_by_client;
    clients.resize(kClientCount);
    for (size_t client = 0; client < kClientCount; ++client) {
      clients[client] =
          MakeRuleEdits(groups, 1, [&](size_t) { return MakePrefixRule(kFirstEditedRuleIndex + client); });
    }
  }

  void BuildGroupRuleSyns() { AddInboundStream(CreateGroupRules(9990), Kind::kSyns, GetRate(6000)); }
  void BuildSynFlood() { AddInboundStream(CreateGroupRules(250), Kind::kSyns, GetRate(50'000)); }

  void BuildGroupRuleEdits() {
    const Ids groups = CreateGroupRules(9990);
    AddInboundStream(groups, Kind::kEstablished, ScaleSize(5000), ScaleSize(5000));
    SetRequests(1, MakeRuleEdits({groups[0]}, 1, [](size_t) { return MakeLateRule("allow"); }));
  }

  void BuildGroupRuleDryRuns() {
    const Ids groups = CreateGroupRules(9990);
    AddInboundStream(groups, Kind::kEstablished, ScaleSize(5000), ScaleSize(5000));
    SetRequests(1, {MakeDryRun(groups[0])});
  }

  void BuildSortedLists() {
    CreatePrefixRules(9900);
    SetRequests(1, {{"GET", "/v2.0/security-group-rules?sort_key=port_range_max&sort_dir=desc&limit=10"}});
  }

  // Only the operator sees more ports than one project's quota.
  void BuildPortFilters() {
    for (uint32_t index = 0; index < GetCount(16); ++index) {
      if (index > 0) StartTenant();
      tenant_->CreateUnboundPorts(ScaleSize(50'000), {});
    }
    SetRequests(1, {{"GET", "/v2.0/ports?fixed_ips=ip_address_substr%3D192.168"}}).token = deployment_.admin_token;
  }

  void BuildNetworkStateEdits() {
    tenant_->CreateUnboundPorts(ScaleSize(14'000), {});
    tenant_->CreateBoundPort(spec_.host(), {});
    SetRequests(2, {MakeUpdate("network", tenant_->network_id(), "admin_state_up", false),
                    MakeUpdate("network", tenant_->network_id(), "admin_state_up", true)});
  }

  // Half of the rules name the first remote group, which are too many for one epoch.
  void BuildGroupDeletions() {
    const Ids remotes = tenant_->CreateSecurityGroups(1 + kGroupCount / 2);
    const Ids groups = tenant_->CreateSecurityGroups(kGroupCount);
    tenant_->CreateRules(groups, ScaleSize(9900), [&](size_t index) {
      json::object rule = MakePrefixRule(index);
      rule.erase("remote_ip_prefix");
      rule["remote_group_id"] = remotes[index % 2 == 0 ? 0 : 1 + index / 2 % (remotes.size() - 1)];
      return rule;
    });
    tenant_->CreateBoundPort(spec_.host(), groups);
    std::vector<ApiRequest> deletions;
    for (const std::string& id : remotes) deletions.push_back({"DELETE", "/v2.0/security-groups/" + id});
    SetRequests(1, std::move(deletions)).expected_error_statuses = {404};
  }

  // The history stays just within what a project retains.
  void BuildLargeDiffs() {
    const uint64_t first_epoch = tenant_->last_epoch();
    CreateLargePolicy(900, 1);
    SetRequests(1, {{"GET", fmt::format("/v1/diff?from={}", first_epoch)}});
  }

  void BuildBulkAddressEdits() {
    const Ids remotes = tenant_->CreateAddressGroups(1, 0);
    ReferToAddressGroups(remotes);
    tenant_->CreateBoundPort(spec_.host(), {});
    const json::object body{{"addresses", MakeAddresses(0, ScaleSize(200'000))}};
    const std::string path = "/v2.0/address-groups/" + remotes[0];
    SetRequests(
        10, {{"PUT", path + "/add_addresses?fields=id", body}, {"PUT", path + "/remove_addresses?fields=id", body}});
  }

  void BuildBulkRuleEdits() {
    tenant_->CreateBoundPort(spec_.host(), {});
    SetRequests(10, MakeRuleEdits({tenant_->base_group()}, ScaleSize(5000), MakePrefixRule));
  }

  void BuildFlood() {
    for (uint32_t index = 0; index < GetCount(2); ++index) {
      PacketStream::Options options{.sender_host = GetPeerHost(index),
                                    .receiver_host = spec_.host(),
                                    .packets_per_second = GetRate(kUnlimitedRate) / GetCount(2),
                                    .batch_size = spec_.batch_size(),
                                    .overload_factor = spec_.overload_factor()};
      if (spec_.type() == Spec::OUTBOUND_FLOOD) std::swap(options.sender_host, options.receiver_host);
      load_.packet_streams.emplace_back(*tenant_, Ids(), deployment_.hosts, options);
    }
  }

  void BuildFirstBindings() {
    const std::string port =
        tenant_->CreateUnboundPorts(ScaleSize(50'000), CreateLargePolicy(9990, 5), /*address_pair_count=*/64)[0];
    SetRequests(0.4,
                {MakeUpdate("port", port, "binding:host_id", json::string(deployment_.hosts[spec_.host()]->host_id())),
                 MakeUpdate("port", port, "binding:host_id", "")})
        .token = deployment_.admin_token;
  }

  // Each tenant's stream shows how long a restart of the switch interrupts that tenant.
  void BuildLargeTenants() {
    for (uint32_t index = 0; index < GetCount(40); ++index) {
      if (index > 0) StartTenant();
      const Ids groups = CreateLargePolicy(1000, 1);
      tenant_->CreateUnboundPorts(ScaleSize(10'000), groups);
      load_.packet_streams.emplace_back(*tenant_, groups, deployment_.hosts,
                                        PacketStream::Options{Kind::kEstablished, spec_.host(), spec_.host(), 100});
    }
    SetRequests(0.2, {MakeDryRun(tenant_->base_group())});
  }

  const Spec& spec_;
  ApiClient& api_;
  const Deployment& deployment_;
  HeavyLoad load_;
  std::unique_ptr<TenantBuilder> tenant_;  // The newest.
};

}  // namespace

HeavyLoad CreateHeavyLoad(const Spec& spec, ApiClient& api, const Deployment& deployment) {
  return LoadBuilder(spec, api, deployment).Build();
}

}  // namespace epochwall::bench
