// Tells the holder of a gateway's external device that the gateway runs, and which routes it asks for.
#pragma once

#include "common/metrics.h"
#include "switch/core/switch_core.h"
#include "switch/io/attach_server.h"
#include "switch/io/packet_io.h"

namespace epochwall::vswitch {

class GatewayHeartbeat {
 public:
  GatewayHeartbeat(EventLoop& loop, SwitchCore& core, AttachServer& attach_server, PacketIo& io);

  void WriteMetrics(MetricsWriter& writer) const;
  void AppendProblems(std::vector<std::string>& problems) const;
  void AddUplinkStatus(proto::StatusAnswer& status) const;

 private:
  void SendHeartbeat();
  void ProbeWorkers();
  bool HasStalledWorker() const;

  SwitchCore& core_;
  AttachServer& attach_server_;
  PacketIo& io_;
  const TunPorts& devices_;
  datapath::RoutePreference preference_ = datapath::RoutePreference::kWithdrawn;
  std::optional<bool> has_uplink_;
  bool has_lost_uplink_ = false;
  std::weak_ptr<int> probe_;  // It expires once every worker has run it.
  int missed_heartbeat_count_ = 0;
  Timer timer_;
};

}  // namespace epochwall::vswitch
