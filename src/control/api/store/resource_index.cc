#include "control/api/store/resource_index.h"

#include <algorithm>

#include "absl/hash/hash.h"
#include "control/api/store/allocation_keys.h"
#include "control/api/store/device_names.h"

namespace epochwall::api {

uint64_t HashText(std::string_view text, int salt) { return absl::HashOf(text, salt); }

std::string EncodeRuleMatch(const proto::Rule& rule) {
  proto::Rule match = rule;
  match.clear_number();
  if (match.has_remote_prefix() && match.remote_prefix().back() == 0) match.clear_remote_prefix();
  return match.SerializeAsString();
}

uint64_t GetRemoteNumber(const proto::Rule& rule) {
  return rule.remote_security_group() | rule.remote_address_group() | rule.remote_shared_address_group();
}

std::vector<IpPrefix> ListPortPrefixes(const proto::PortResource& port) {
  std::vector<IpPrefix> prefixes;
  for (const auto& fixed_ip : port.fixed_ips()) {
    const IpAddress address = IpAddress::Decode(fixed_ip.address()).value();
    prefixes.push_back(IpPrefix::FromAddress(address, GetBitCount(address.family)));
  }
  for (const std::string& pair : port.allowed_address_pairs()) {
    const IpPrefix prefix = IpPrefix::Parse(pair).value();
    if (std::ranges::find(prefixes, prefix) == prefixes.end()) prefixes.push_back(prefix);
  }
  return prefixes;
}

ResourceIndex::Entries ResourceIndex::ListEntries(const Resource* resource) {
  Entries entries;
  if (resource == nullptr) return entries;
  const ResourceKind kind = resource->kind_case();
  const auto add = [&](Index index, uint64_t owner, uint64_t value) {
    entries.push_back({index, {owner, value, resource->number()}});
  };
  add(Index::kId, kind, HashText(resource->id()));
  add(Index::kProject, kind, resource->project().number());
  if (!resource->name().empty()) add(Index::kName, HashText(resource->name(), kind), resource->project().number());
  if (const auto& qos = resource->has_port() ? resource->port().qos() : resource->network().qos(); qos.has_policy()) {
    add(Index::kReference, qos.policy().number(), kind);
    if (!qos.is_imposed()) add(Index::kRemote, qos.policy().number(), 0);
  }
  switch (kind) {
    case Resource::kProjectSettings:
      for (const auto& token : resource->project_settings().tokens()) {
        add(Index::kTokenDigest, 0, HashText(token.digest()));
      }
      break;
    case Resource::kNetwork:
      if (resource->network().is_external()) add(Index::kReference, kExternalNetworksOwner, kind);
      break;
    case Resource::kRouter:
      for (const auto& released : resource->router().released_snat_addresses()) {
        for (const uint64_t owner :
             {released.network(), released.fixed_ip().subnet().number(), resource->project().number()})
          add(Index::kReference, owner, kind);
      }
      if (!resource->router().has_external_network()) break;
      add(Index::kReference, resource->router().external_network().number(), kind);
      add(Index::kReference, resource->project().number(), kind);
      for (const auto& address : resource->router().snat_addresses())
        add(Index::kReference, address.subnet().number(), kind);
      break;
    case Resource::kFloatingIp: {
      const proto::FloatingIpResource& floating_ip = resource->floating_ip();
      add(Index::kReference, floating_ip.subnet().number(), kind);
      add(Index::kReference, floating_ip.network().number(), kind);
      if (!floating_ip.has_association()) break;
      add(Index::kReference, floating_ip.association().router().number(), kind);
      add(Index::kUniqueKey, resource->project().number(), HashText(floating_ip.association().port_id()));
      break;
    }
    case Resource::kSubnet:
      add(Index::kReference, resource->subnet().network().number(), kind);
      if (resource->subnet().has_pool()) add(Index::kReference, resource->subnet().pool().number(), kind);
      break;
    case Resource::kPort: {
      const proto::PortResource& port = resource->port();
      add(Index::kReference, port.network().number(), kind);
      add(Index::kUniqueKey, port.network().number(), HashText(port.mac_address()));
      for (const IpPrefix& prefix : ListPortPrefixes(port)) {
        add(Index::kPrefix, port.network().number(), HashText(prefix.Encode()));
      }
      if (HasDeviceName(*resource)) add(Index::kName, HashDeviceName(*resource), resource->project().number());
      if (port.has_router()) add(Index::kReference, port.router().number(), kind);
      if (port.has_host()) add(Index::kReference, port.host().number(), kind);
      for (const auto& fixed_ip : port.fixed_ips()) add(Index::kReference, fixed_ip.subnet().number(), kind);
      for (const auto& group : port.security_groups()) add(Index::kReference, group.number(), kind);
      break;
    }
    case Resource::kRule: {
      const proto::Rule& rule = resource->rule().rule();
      add(Index::kReference, rule.security_group(), kind);
      add(Index::kUniqueKey, rule.security_group(), HashText(EncodeRuleMatch(rule)));
      if (const uint64_t remote = GetRemoteNumber(rule)) add(Index::kRemote, remote, 0);
      break;
    }
    case Resource::kLog:
      if (resource->log().has_port()) add(Index::kReference, resource->log().port().number(), kind);
      if (resource->log().has_security_group()) add(Index::kReference, resource->log().security_group().number(), kind);
      break;
    case Resource::kQosPolicy:
      if (resource->qos_policy().shared()) add(Index::kReference, kSharedQosPoliciesOwner, kind);
      if (resource->qos_policy().is_default()) add(Index::kReference, resource->project().number(), kind);
      break;
    case Resource::kHost:
      add(Index::kUniqueKey, 0, HashText(resource->host().tunnel_address()));
      break;
    default:
      break;
  }
  return entries;
}

void ResourceIndex::Replace(const Resource* before, const Resource* after) {
  Entries old_entries = ListEntries(before);
  Entries new_entries = ListEntries(after);
  std::ranges::sort(old_entries);
  std::ranges::sort(new_entries);
  for (const auto& entry : old_entries) {
    if (!std::ranges::binary_search(new_entries, entry)) Erase(entry.first, entry.second);
  }
  for (const auto& entry : new_entries) {
    if (!std::ranges::binary_search(old_entries, entry)) Insert(entry.first, entry.second);
  }
  if (before != nullptr) UpdateUsage(*before, -1);
  if (after != nullptr) UpdateUsage(*after, 1);
}

void ResourceIndex::Insert(Index index, const Entry& entry) {
  if (!IsHashed(index)) {
    ordered_indexes_[GetOrderedOffset(index)].insert(entry);
    return;
  }
  const std::pair key(entry.owner, entry.value);
  auto& numbers = hashed_indexes_[static_cast<size_t>(index)].GetShard(key)[key];
  numbers.insert(std::ranges::lower_bound(numbers, entry.number), entry.number);
}

void ResourceIndex::Erase(Index index, const Entry& entry) {
  if (!IsHashed(index)) {
    ordered_indexes_[GetOrderedOffset(index)].erase(entry);
    return;
  }
  const std::pair key(entry.owner, entry.value);
  auto& entries = hashed_indexes_[static_cast<size_t>(index)].GetShard(key);
  const auto found = entries.try_emplace(key).first;
  auto& numbers = found->second;
  numbers.erase(std::remove(numbers.begin(), numbers.end(), entry.number), numbers.end());
  if (numbers.empty()) entries.erase(found);
}

absl::InlinedVector<std::pair<ResourceIndex::Counter, int64_t>, 2> ResourceIndex::ListUsage(const Resource& resource) {
  const uint64_t project = resource.project().number();
  absl::InlinedVector<std::pair<Counter, int64_t>, 2> usage = {{{project, resource.kind_case()}, 1}};
  if (resource.has_rule()) usage.push_back({{resource.rule().rule().security_group(), Resource::kRule}, 1});
  if (resource.has_address_group())
    usage.push_back({{project, kMemberCounter}, static_cast<int64_t>(resource.address_group().member_count())});
  if (const int count = resource.subnet().has_pool() ? 1 : resource.router().snat_addresses_size(); count != 0)
    usage.push_back({{project, kPublicAddressCounter}, count});
  return usage;
}

void ResourceIndex::UpdateUsage(const Resource& resource, int sign) {
  for (const auto& [counter, amount] : ListUsage(resource)) AddToCount(counter, sign * amount);
  const auto update_allocation = [&](uint64_t space, const IpAddress& address) {
    if (sign > 0) {
      allocations_.Add(space, address, resource.number());
    } else {
      allocations_.Remove(space, address, resource.number());
    }
  };
  const auto update_address = [&](const proto::Reference& network, const std::string& encoded_address) {
    update_allocation(network.number(), IpAddress::Decode(encoded_address).value());
  };
  for (const auto& fixed_ip : resource.port().fixed_ips())
    update_address(resource.port().network(), fixed_ip.address());
  for (const auto& block : resource.port().snat_blocks())
    update_allocation(block.router(), MakeBlockKey(block.assignment()));
  for (const auto& each : resource.router().snat_addresses())
    update_address(resource.router().external_network(), each.address());
  for (const auto& each : resource.router().released_snat_addresses())
    update_allocation(each.network(), IpAddress::Decode(each.fixed_ip().address()).value());
  if (resource.has_floating_ip()) update_address(resource.floating_ip().network(), resource.floating_ip().address());
  if (const proto::SubnetResource& subnet = resource.subnet(); subnet.has_pool())
    update_allocation(subnet.pool().number(), MakePrefixKey(IpPrefix::Decode(subnet.cidr()).value().address));
}

void ResourceIndex::AddToCount(const Counter& counter, int64_t amount) {
  const auto entry = counts_.try_emplace(counter).first;
  entry->second += amount;
  if (entry->second == 0) counts_.erase(entry);
}

int64_t ResourceIndex::GetCount(const Counter& counter) const {
  const auto entry = counts_.find(counter);
  return entry == counts_.end() ? 0 : entry->second;
}

void ResourceIndex::VisitEntries(Index index, const IndexEntry& first, const IndexEntry& last,
                                 absl::FunctionRef<bool(const IndexEntry&)> visit) const {
  if (!IsHashed(index)) {
    const auto& entries = ordered_indexes_[GetOrderedOffset(index)];
    for (auto entry = entries.lower_bound(first); entry != entries.end() && *entry <= last; ++entry) {
      if (!visit(*entry)) return;
    }
  } else if (const auto* numbers = hashed_indexes_[static_cast<size_t>(index)].Find({first.owner, first.value})) {
    for (const uint64_t number : *numbers) {
      if (first.number <= number && number <= last.number && !visit({first.owner, first.value, number})) return;
    }
  }
}

}  // namespace epochwall::api
