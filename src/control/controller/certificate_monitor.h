// Learns when the certificates of the relays and etcd members expire, for `epochwall status`. It opens a new connection
// to each in turn, since a link that outlives a rotation still shows the old certificate.
#pragma once

#include <map>

#include "common/daemon.h"
#include "common/message_link.h"
#include "protocol/replication/replicator.h"

namespace epochwall::controller {

class CertificateMonitor {
 public:
  CertificateMonitor(Daemon& daemon, const replication::Replicator& replicator);

  // By node name. A node that has never completed a handshake has no entry.
  const std::map<std::string, WallTime>& expiries() const { return expiries_; }
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  void StartFastRound();
  void ProbeNextNode();

  Daemon& daemon_;
  const replication::Replicator& replicator_;
  std::map<std::string, WallTime> expiries_;
  size_t probe_count_ = 0;  // Since the start or the last reload.
  std::unique_ptr<MessageLink> link_;
  Timer timer_;
};

}  // namespace epochwall::controller
