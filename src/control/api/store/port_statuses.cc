#include "control/api/store/port_statuses.h"

#include <algorithm>

namespace epochwall::api {

std::shared_ptr<const HostPorts> PortStatuses::FindHost(const std::string& host_id) const {
  const auto& shard = shards_[GetShardIndex(host_id)];
  if (!shard) return nullptr;
  const auto found = shard->find(host_id);
  return found != shard->end() ? found->second : nullptr;
}

void PortStatuses::SetHost(const std::string& host_id, std::shared_ptr<const HostPorts> ports) {
  auto& shard = shards_[GetShardIndex(host_id)];
  Shard hosts = shard ? *shard : Shard();
  if (ports) {
    hosts[host_id] = std::move(ports);
  } else {
    hosts.erase(host_id);
  }
  shard = std::make_shared<const Shard>(std::move(hosts));
}

proto::PortResource::Status PortStatuses::GetStatus(const proto::Resource& resource) const {
  const proto::PortResource& port = resource.port();
  if (port.admin_state_down() || port.network_admin_state_down()) return proto::PortResource::DOWN;
  // Every switch of the tenant serves a router's interface.
  if (!port.has_host()) return port.has_router() ? proto::PortResource::ACTIVE : proto::PortResource::DOWN;
  const auto host = FindHost(port.host().id());
  if (!host) return phase_ == Phase::kComplete ? proto::PortResource::DOWN : proto::PortResource::BUILD;
  const bool is_active =
      port.binding() <= host->newest_binding && !std::ranges::binary_search(host->down_ports, resource.number());
  return is_active && host->newest_binding != 0 ? proto::PortResource::ACTIVE : proto::PortResource::DOWN;
}

}  // namespace epochwall::api
