// Keeps the routes into a gateway's external device, from which BIRD or FRR learns what to announce.
//
// BFD cannot tell that a gateway is paused, so its routes last only while its heartbeats arrive.
#pragma once

#include <set>

#include "cli/attach/tun_device.h"
#include "common/clock.h"
#include "proto/attach.pb.h"

namespace epochwall::attach {

class ExternalRoutes {
 public:
  static constexpr Duration kHeartbeatTimeout = 200ms;

  // Enables forwarding in the device's namespace. Throws CommandError.
  explicit ExternalRoutes(const TunDevice& device);

  void HandleHeartbeat(const proto::GatewayHeartbeat& heartbeat);
  void WithdrawRoutes();
  // The blackhole routes too.
  void DeleteRoutes() { SetRoutes({}); }
  // Says whether the namespace has an IPv4 default route, or has lost one.
  void ReportUplink(proto::TunOverflow& report);

 private:
  using Routes = std::set<std::pair<IpPrefix, uint32_t>>;  // With their metrics.

  void SetRoutes(const Routes& routes);

  const TunDevice& device_;
  FileDescriptor route_table_;  // The namespace's /proc/net/route.
  Routes routes_;
  std::optional<Instant> retry_time_;  // After a failure.
  bool has_had_uplink_ = false;
};

}  // namespace epochwall::attach
