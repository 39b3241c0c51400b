// Asks for a port's binding when its VM has migrated to this host.
//
// A frame that has waited shows only that the VM ran here once. So two things count: a hypervisor's RARP frame that has
// not waited, and the guest's answer to a recent probe, which any frame causes.
#pragma once

#include "switch/ethernet/link.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

class VmArrival {
 public:
  explicit VmArrival(Core& core) : core_(core) {}

  // For an Ethernet frame whose port is not bound here. Returns whether the port is migrating to this host. The caller
  // then holds the frame, whose replays repeat the request and the probe.
  bool HandleFrame(PortId id, packet::ByteSpan frame);

 private:
  bool ShowsRunningVm(const ethernet::Link& link, packet::ByteSpan frame) const;
  void SendProbesIfDue(const policy::Port& port);

  Core& core_;
  absl::flat_hash_set<PortId> probed_ports_;  // In the current interval.
  Instant interval_end_{};
};

}  // namespace epochwall::datapath
