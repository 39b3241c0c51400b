// Executes the switches' claim requests as API writes of the ports' projects, so that they share the projects' locks,
// fair queues and history.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "control/api/rate_limiter.h"
#include "control/sequencer/replicated_log.h"

namespace epochwall::sequencer {

class ClaimWriter {
 public:
  // Executes a request, and then calls its last argument.
  using Submitter = std::function<void(Instant now, std::shared_ptr<api::ParsedRequest>,
                                       std::function<void(Instant now, HttpResponse)> on_response)>;

  ClaimWriter(ReplicatedLog& log, Submitter submit) : log_(log), submit_(std::move(submit)) {}

  // Switches repeat their requests, so one that cannot be executed at once is dropped.
  void Poll(Instant now);
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  using NetworkAddress = std::pair<NetworkId, IpAddress>;

  bool TrySubmit(Instant now, const std::string& host_id, const proto::ClaimRequest& request);
  bool TryActivateBinding(Instant now, const std::string& host_id, const proto::Resource& port, Epoch binding);
  bool TryAddSnatPorts(Instant now, const proto::Resource& port, uint32_t snat_port_count);

  ReplicatedLog& log_;
  Submitter submit_;
  api::RateLimiter tenant_limiter_;
  std::set<NetworkAddress> throttled_addresses_;  // Their last write is running or recent.
  std::deque<std::pair<Instant, NetworkAddress>> throttle_expiries_;
  uint64_t granted_count_ = 0;
  uint64_t refused_count_ = 0;
};

}  // namespace epochwall::sequencer
