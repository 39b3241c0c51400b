#include "protocol/policy/cluster.h"

#include "protocol/policy/qos_encoding.h"

namespace epochwall::policy {

Cluster::Cluster(const Cluster& other)
    : records_(other.records_),
      public_prefixes_(other.public_prefixes_),
      qos_policies_(other.qos_policies_),
      relay_set_(other.relay_set_),
      version_(other.version_) {
  for (const auto& [host_id, number] : other.numbers_by_id_)
    numbers_by_id_.emplace_hint(numbers_by_id_.end(), records_.at(number).host_id, number);
  for (const Host* const gateway : other.gateways_) gateways_.push_back(&records_.at(gateway->number));
}

Host& Cluster::GetRecord(HostNumber number) {
  Host& host = records_[number];
  host.number = number;
  return host;
}

const Host* Cluster::FindRecord(HostNumber number) const {
  const auto found = records_.find(number);
  return found == records_.end() ? nullptr : &found->second;
}

const Host* Cluster::FindHost(HostNumber number) const {
  const Host* const host = FindRecord(number);
  return host && !host->host_id.empty() ? host : nullptr;
}

const Host* Cluster::FindHostById(std::string_view host_id) const {
  const auto found = numbers_by_id_.lower_bound({host_id, HostNumber{}});
  return found != numbers_by_id_.end() && found->first == host_id ? FindHost(found->second) : nullptr;
}

std::vector<const Host*> Cluster::ListHosts() const {
  std::vector<const Host*> hosts;
  hosts.reserve(numbers_by_id_.size());
  for (const auto& [number, host] : records_) {
    if (!host.host_id.empty()) hosts.push_back(&host);
  }
  std::ranges::sort(hosts, {}, &Host::number);
  return hosts;
}

bool Cluster::Apply(ClusterEdit& edit) {
  const bool has_moved_host = std::ranges::any_of(edit.hosts, [&](const auto& host) {
    const auto found = records_.find(host.first);
    return host.second && found != records_.end() && found->second.tunnel != host.second->tunnel;
  });
  if (edit.replaces) {
    numbers_by_id_.clear();
    for (auto& [number, host] : records_) host = {.number = number};
    relay_set_.reset();
    gateways_.clear();
    public_prefixes_.clear();
    qos_policies_ = {};
  }
  for (auto& [number, definition] : edit.hosts) {
    Host& host = GetRecord(number);
    numbers_by_id_.erase({host.host_id, number});
    host = definition ? std::move(*definition) : Host{.number = number};
    if (definition) numbers_by_id_.emplace(host.host_id, number);
    std::erase(gateways_, &host);
    if (host.is_gateway) gateways_.insert(std::ranges::lower_bound(gateways_, number, {}, &Host::number), &host);
  }
  for (const auto& [number, prefix] : edit.public_prefixes) {
    public_prefixes_.erase(number);
    if (prefix) public_prefixes_.emplace(number, *prefix);
  }
  std::vector<uint64_t> erased_policies;
  std::vector<std::pair<uint64_t, QosLimits>> put_policies;
  for (const auto& [number, limits] : edit.qos_policies) {
    erased_policies.push_back(number);
    if (limits) put_policies.emplace_back(number, *limits);
  }
  qos_policies_.Update(erased_policies, put_policies);
  if (edit.relay_set) relay_set_ = edit.relay_set;
  version_ = std::max(version_, edit.version);
  return has_moved_host;
}

void Cluster::Export(proto::ScopeDelta& snapshot) const {
  for (const Host* const host : ListHosts()) EncodeHost(*host, *snapshot.add_changes()->mutable_put_host());
  for (const auto& [number, prefix] : public_prefixes_) {
    proto::PublicPrefix& message = *snapshot.add_changes()->mutable_put_public_prefix();
    message.set_number(number);
    message.set_prefix(prefix.Encode());
  }
  qos_policies_.VisitAll([&](const auto& policy) {
    EncodeQosPolicy(policy.first, policy.second, *snapshot.add_changes()->mutable_put_qos_policy());
  });
  if (relay_set_) *snapshot.add_changes()->mutable_put_relay_set() = *relay_set_;
  if (version_ > kPreviousClusterVersion) snapshot.add_changes()->set_put_cluster_version(version_);
}

}  // namespace epochwall::policy
