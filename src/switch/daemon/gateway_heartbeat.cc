#include "switch/daemon/gateway_heartbeat.h"

namespace epochwall::vswitch {

using datapath::RoutePreference;

GatewayHeartbeat::GatewayHeartbeat(EventLoop& loop, SwitchCore& core, AttachServer& attach_server, PacketIo& io)
    : core_(core), attach_server_(attach_server), io_(io), devices_(io.tun_ports()), timer_(loop) {
  core_.datapath().SetHasUplink(has_uplink_);
  attach_server.SetUplinkHandler([this](const proto::TunOverflow& report) {
    has_lost_uplink_ = report.has_lost_uplink();
    has_uplink_ = report.has_has_uplink() ? report.has_uplink() : !has_lost_uplink_;
    core_.datapath().SetHasUplink(has_uplink_);
  });
  timer_.StartPeriodic(kGatewayHeartbeatInterval, [this] { SendHeartbeat(); });
}

// It counts heartbeats and not time, so a pause of the whole process blames no worker.
bool GatewayHeartbeat::HasStalledWorker() const { return missed_heartbeat_count_ * kGatewayHeartbeatInterval >= 200ms; }

void GatewayHeartbeat::ProbeWorkers() {
  missed_heartbeat_count_ = probe_.expired() ? 0 : missed_heartbeat_count_ + 1;
  if (missed_heartbeat_count_ > 0) return;
  const auto probe = std::make_shared<int>();
  probe_ = probe;
  io_.PostToThreads([probe] {});
}

void GatewayHeartbeat::SendHeartbeat() {
  ProbeWorkers();
  const Instant now = BootClock::now();
  if (HasStalledWorker()) core_.datapath().RecordStalledWorker(now);
  preference_ = core_.datapath().UpdateRoutePreference(now);
  if (!devices_.IsUp(datapath::kExternalPort)) preference_ = RoutePreference::kWithdrawn;
  proto::TunStatus status;
  status.mutable_heartbeat()->set_has_low_preference(preference_ == RoutePreference::kLow);
  if (preference_ != RoutePreference::kWithdrawn) {
    for (const IpPrefix& prefix : core_.store().ListPublicPrefixes())
      status.mutable_heartbeat()->add_public_prefixes(prefix.Encode());
    status.mutable_heartbeat()->set_has_no_public_prefix(status.heartbeat().public_prefixes().empty());
  }
  attach_server_.SendStatus(datapath::kExternalPort, status);
}

void GatewayHeartbeat::WriteMetrics(MetricsWriter& writer) const {
  writer.AddGauge("gateway_route_preference", "0 if the routes are withdrawn, 1 if their preference is low, or 2.",
                  static_cast<int>(preference_));
  writer.AddGauge("gateway_has_device", "1 while the external device is attached and up.",
                  devices_.IsUp(datapath::kExternalPort));
}

void GatewayHeartbeat::AppendProblems(std::vector<std::string>& problems) const {
  if (!devices_.IsUp(datapath::kExternalPort) && !core_.store().ListPublicPrefixes().empty())
    problems.emplace_back("the external device is not attached or is down; see `epochwall gateway attach`");
  if (has_lost_uplink_) problems.emplace_back("the external namespace has lost its default route");
  if (HasStalledWorker()) problems.emplace_back("a worker thread has not run for 200 ms");
}

void GatewayHeartbeat::AddUplinkStatus(proto::StatusAnswer& status) const {
  if (has_uplink_.has_value() && !has_lost_uplink_ && devices_.IsUp(datapath::kExternalPort))
    status.set_has_uplink(*has_uplink_);
}

}  // namespace epochwall::vswitch
