// Which of this host's ports cannot pass packets, for the switch's reports. The kernel announces neither a closed UDP
// socket nor a device that goes down in another namespace, so the reports poll the devices.
#pragma once

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "proto/control.pb.h"
#include "protocol/policy/store.h"

namespace epochwall::vswitch {

class PortMonitor {
 public:
  // Whether the port's device is up, or a socket is bound to its `udp_address`.
  using DeviceProbe = std::function<bool(const policy::Port&)>;

  PortMonitor(std::string host_id, const policy::Store& store, DeviceProbe probe_device)
      : host_id_(std::move(host_id)), store_(store), probe_device_(std::move(probe_device)) {}

  void HandlePolicyChange(const policy::CommitResult& result);
  void SetTime(Instant now) { now_ = now; }
  const proto::PortReport& UpdateReport();

 private:
  // The ports in one state, which are polled in turn.
  struct PortSet {
    absl::btree_set<PortId> ports;
    PortId last_polled_port{};
  };

  void ReloadPorts(HostNumber host);
  void PollPorts(PortSet& set, size_t count);
  void RefreshPort(PortId id);
  bool HasDevice(const policy::Port& port);
  void EncodeDownPorts();

  const std::string host_id_;
  const policy::Store& store_;
  DeviceProbe probe_device_;
  HostNumber host_{};
  absl::btree_set<PortId> changed_ports_;
  PortSet active_;
  PortSet down_;
  bool is_report_stale_ = false;
  absl::flat_hash_map<Endpoint, bool> socket_states_;  // During one UpdateReport().
  Instant now_{};
  Instant next_poll_time_ = Instant::min();
  size_t poll_count_ = 0;  // Since all of `active_` were polled.
  proto::PortReport report_;
};

}  // namespace epochwall::vswitch
