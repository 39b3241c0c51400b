#include "control/controller/certificate_monitor.h"

namespace epochwall::controller {
namespace {

// Each is also the time that a probe may take. A handshake holds up the sequencer's thread, so the usual one is long.
constexpr Duration kFastProbeInterval = 500ms;
constexpr Duration kProbeInterval = 5s;

}  // namespace

CertificateMonitor::CertificateMonitor(Daemon& daemon, const replication::Replicator& replicator)
    : daemon_(daemon), replicator_(replicator), timer_(daemon.loop()) {
  daemon.AddReloadHandler([this] { StartFastRound(); });
  StartFastRound();
}

void CertificateMonitor::WriteMetrics(MetricsWriter& writer) const {
  for (const proto::EtcdMember& member : daemon_.config().controller().etcd_members()) {
    const auto expiry = expiries_.find(member.name());
    if (expiry == expiries_.end()) continue;
    writer.AddGauge("controller_etcd_certificate_expiry_timestamp_seconds",
                    "When the etcd member's certificate expires", ToSeconds(expiry->second.time_since_epoch()),
                    {{"member", member.name()}});
  }
}

void CertificateMonitor::StartFastRound() {
  probe_count_ = 0;
  timer_.StartAfter(kFastProbeInterval, [this] { ProbeNextNode(); });
}

void CertificateMonitor::ProbeNextNode() {
  std::vector<std::string> addresses;
  for (const auto& member : daemon_.config().controller().etcd_members()) addresses.push_back(member.client_address());
  for (const proto::Relay& relay : replicator_.relays()) addresses.push_back(relay.address());

  if (const std::optional<Endpoint> address = Endpoint::Parse(addresses[probe_count_++ % addresses.size()])) {
    const auto record_expiry = [this] {
      expiries_[link_->peer().name] = link_->peer().certificate_expiry;
      link_.reset();
    };
    link_ = MessageLink::Connect(daemon_.loop(), daemon_.tls(), daemon_.local_address(), *address,
                                 {.on_open = record_expiry});
  }
  timer_.StartAfter(probe_count_ < addresses.size() ? kFastProbeInterval : kProbeInterval, [this] { ProbeNextNode(); });
}

}  // namespace epochwall::controller
