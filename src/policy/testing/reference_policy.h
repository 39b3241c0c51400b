// A slow, obvious model of Store for the property tests. It shares no logic with the real code.
#pragma once

#include <map>
#include <set>
#include <tuple>

#include "policy/store.h"

namespace epochwall::policy::testing {

class ReferencePolicy {
 public:
  void Apply(const Deltas& deltas) {
    for (const proto::ScopeDelta& delta : deltas) {
      if (delta.kind() != proto::ScopeDelta::INCREMENTAL) scopes_.erase(delta.scope());
      if (delta.kind() == proto::ScopeDelta::REMOVAL) continue;
      Content& content = scopes_[delta.scope()];
      for (const proto::Change& change : delta.changes()) ApplyChange(change, content);
    }
  }

  Verdict ComputeVerdict(uint64_t initiator_number, uint64_t responder_number, const Flow& flow) const {
    const auto [tenant, initiator] = FindPort(initiator_number);
    const auto [responder_tenant, responder] = FindPort(responder_number);
    if (!initiator || !responder) return {VerdictReason::kPortMissing};
    if (tenant != responder_tenant || initiator->network() != responder->network()) {
      return {VerdictReason::kNetworkMismatch};
    }
    if (initiator->disabled() || responder->disabled()) return {VerdictReason::kPortDisabled};
    if (!AnyContains(initiator->addresses(), flow.initiator_address) ||
        !AnyContains(responder->addresses(), flow.responder_address)) {
      return {VerdictReason::kAddressNotOwned};
    }
    Verdict verdict{VerdictReason::kAllowed};
    if (!initiator->port_security_disabled()) {
      const proto::Rule* const rule = FindRule(tenant, proto::Rule::EGRESS, *initiator, *responder, flow);
      if (!rule) return {VerdictReason::kNoEgressRule};
      verdict.egress_rule = RuleId{rule->number()};
      if (rule->action() == proto::Rule::DENY) return {VerdictReason::kEgressDenyRule, verdict.egress_rule};
    }
    if (!responder->port_security_disabled()) {
      const proto::Rule* const rule = FindRule(tenant, proto::Rule::INGRESS, *responder, *initiator, flow);
      if (!rule) return {VerdictReason::kNoIngressRule, verdict.egress_rule};
      verdict.ingress_rule = RuleId{rule->number()};
      if (rule->action() == proto::Rule::DENY) verdict.reason = VerdictReason::kIngressDenyRule;
    }
    return verdict;
  }

  // 0 if no port owns the address.
  uint64_t FindReceiver(uint64_t tenant, uint64_t network, const IpAddress& address) const {
    std::set<std::tuple<int, bool, uint64_t>> owners;
    if (!scopes_.contains(tenant)) return 0;
    for (const auto& [number, port] : scopes_.at(tenant).ports) {
      for (const std::string& bytes : port.addresses()) {
        const IpPrefix prefix = *IpPrefix::Decode(bytes);
        if (port.network() != network || !prefix.Contains(address)) continue;
        owners.emplace(-prefix.length, port.disabled() || port.host() == 0, number);
      }
    }
    return owners.empty() ? 0 : std::get<2>(*owners.begin());
  }

  std::set<Subscription> ListSubscriptions() const {
    std::set<Subscription> subscriptions;
    for (const auto& [tenant, content] : scopes_) {
      for (const auto& [number, port] : content.ports) {
        for (const uint64_t host : {port.host(), port.previous_hosts().empty() ? 0 : port.previous_hosts(0)}) {
          if (host == 0) continue;
          subscriptions.insert({HostNumber{host}, ScopeId{tenant}});
          for (const auto& [rule_number, rule] : content.rules) {
            if (!rule.has_remote_shared_address_group()) continue;
            subscriptions.insert({HostNumber{host}, ScopeId{rule.remote_shared_address_group()}});
          }
        }
      }
    }
    return subscriptions;
  }

  std::map<PortId, HostNumber> ListPortHosts() const {
    std::map<PortId, HostNumber> hosts;
    for (const auto& [tenant, content] : scopes_) {
      for (const auto& [number, port] : content.ports) hosts[PortId{number}] = HostNumber{port.host()};
    }
    return hosts;
  }

 private:
  struct Content {
    std::map<uint64_t, proto::Port> ports;
    std::map<uint64_t, proto::Rule> rules;
    std::map<uint64_t, std::set<std::string>> groups;
  };

  static void ApplyChange(const proto::Change& change, Content& content) {
    if (change.has_put_port()) content.ports[change.put_port().number()] = change.put_port();
    if (change.has_delete_port()) content.ports.erase(change.delete_port());
    if (change.has_put_rule()) content.rules[change.put_rule().number()] = change.put_rule();
    if (change.has_delete_rule()) content.rules.erase(change.delete_rule());
    if (change.has_delete_address_group()) content.groups.erase(change.delete_address_group());
    if (change.has_update_address_group()) {
      std::set<std::string>& members = content.groups[change.update_address_group().number()];
      for (const std::string& prefix : change.update_address_group().removed()) members.erase(prefix);
      for (const std::string& prefix : change.update_address_group().added()) members.insert(prefix);
    }
  }

  template <typename Prefixes>
  static bool AnyContains(const Prefixes& prefixes, const IpAddress& address) {
    return std::any_of(prefixes.begin(), prefixes.end(),
                       [&](const std::string& bytes) { return IpPrefix::Decode(bytes)->Contains(address); });
  }

  static bool IsMember(const proto::Port& port, uint64_t group) {
    return std::count(port.security_groups().begin(), port.security_groups().end(), group) > 0;
  }

  static bool MatchesService(const proto::Rule& rule, const Flow& flow) {
    if (!rule.has_protocol()) return true;
    if (rule.protocol() != flow.protocol) return false;
    if (flow.protocol == 1 || flow.protocol == 58) {
      return (!rule.has_port_range_min() || rule.port_range_min() == flow.service / 256U) &&
             (!rule.has_port_range_max() || rule.port_range_max() == flow.service % 256U);
    }
    return (!rule.has_port_range_min() || rule.port_range_min() <= flow.service) &&
           (!rule.has_port_range_max() || rule.port_range_max() >= flow.service);
  }

  bool MatchesRemote(uint64_t tenant, const proto::Rule& rule, const proto::Port& remote,
                     const IpAddress& address) const {
    if (rule.has_remote_prefix()) return IpPrefix::Decode(rule.remote_prefix())->Contains(address);
    if (rule.has_remote_security_group()) return IsMember(remote, rule.remote_security_group());
    if (rule.remote_case() == proto::Rule::REMOTE_NOT_SET) return true;
    const bool is_shared = rule.has_remote_shared_address_group();
    const uint64_t group = is_shared ? rule.remote_shared_address_group() : rule.remote_address_group();
    const auto scope = scopes_.find(is_shared ? group : tenant);
    if (scope == scopes_.end() || !scope->second.groups.contains(group)) return rule.action() == proto::Rule::DENY;
    return AnyContains(scope->second.groups.at(group), address);
  }

  const proto::Rule* FindRule(uint64_t tenant, proto::Rule::Direction direction, const proto::Port& local,
                              const proto::Port& remote, const Flow& flow) const {
    const IpAddress& address = direction == proto::Rule::EGRESS ? flow.responder_address : flow.initiator_address;
    std::map<std::tuple<uint32_t, bool, uint64_t>, const proto::Rule*> matches;
    for (const auto& [number, rule] : scopes_.at(tenant).rules) {
      if (rule.direction() == direction && IsMember(local, rule.security_group()) &&
          rule.ipv6() == (address.family == IpFamily::kV6) && MatchesService(rule, flow) &&
          MatchesRemote(tenant, rule, remote, address)) {
        matches[{rule.priority(), rule.action() == proto::Rule::ALLOW, number}] = &rule;
      }
    }
    return matches.empty() ? nullptr : matches.begin()->second;
  }

  std::pair<uint64_t, const proto::Port*> FindPort(uint64_t number) const {
    for (const auto& [tenant, content] : scopes_) {
      if (content.ports.contains(number)) return {tenant, &content.ports.at(number)};
    }
    return {0, nullptr};
  }

  std::map<uint64_t, Content> scopes_;
};

}  // namespace epochwall::policy::testing
