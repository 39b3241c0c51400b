// The parts of query answers that concern tunnel paths and VMs' devices.
#pragma once

#include <functional>
#include <list>

#include "proto/query.pb.h"
#include "switch/core/environment.h"
#include "switch/pipeline/datapath.h"

namespace epochwall::vswitch {

class PathQueries {
 public:
  using TraceHandler = std::function<void(proto::TraceAnswer)>;

  PathQueries(const policy::Store& store, datapath::Datapath& datapath, Environment& environment)
      : store_(store), datapath_(datapath), environment_(environment) {}

  proto::PeerAnswer AnswerPeers(Instant now) const;
  void AddFailures(Instant now, proto::StatusAnswer& answer) const;
  // Also replaces the address in each sample's `peer_host_id` with the host's ID.
  void AddFailures(Instant now, TenantId tenant, proto::DropAnswer& answer) const;
  // Probes the path if the packet would enter the tunnel. Calls `finish` once, here or from Poll.
  void CompleteTrace(Instant now, TenantId tenant, proto::TraceAnswer answer, TraceHandler finish);

  void Poll(Instant now);
  Instant GetNextDeadline() const { return traces_.empty() ? Instant::max() : poll_time_; }

 private:
  struct PendingTrace {
    TraceHandler finish;
    TenantId tenant{};
    Instant start_time;
    proto::TraceAnswer answer;
    Endpoint peer;  // 0 if the path needs no probe.
    int probe_count = 0;
    Instant next_probe_time{};
  };

  // Returns true if the trace is finished.
  bool AdvanceTrace(Instant now, PendingTrace& trace);

  const policy::Store& store_;
  datapath::Datapath& datapath_;
  Environment& environment_;
  std::list<PendingTrace> traces_;
  Instant poll_time_{};
};

}  // namespace epochwall::vswitch
