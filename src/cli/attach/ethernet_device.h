// An existing Ethernet device of this network namespace: a hypervisor's TAP device, or one end of a veth pair.
//
// Its queues are packet sockets, which need CAP_NET_RAW to open but not to use. They see a frame before the device's
// ingress filter, which then drops it, so the guest cannot reach the machine's own stack. See also host_filter.h.
#pragma once

#include <optional>
#include <string>

#include "cli/attach/device.h"
#include "common/clock.h"
#include "proto/attach.pb.h"

namespace epochwall::attach {

class EthernetDevice final : public Device {
 public:
  // Whether a holder has the device with this index, and its lock. A holder runs without that while another user has
  // it.
  static bool IsHeld(uint32_t index);
  // Waits for the holder's decision, if there is a holder, for at most `timeout`. One of release 0.4.0 never answers.
  static void RequestRelease(uint32_t index, const proto::ReleaseRequest& request, Duration timeout);

  // Changes nothing yet. Throws CommandError.
  explicit EthernetDevice(std::string name);

  // Whether Configure or MarkAmbiguous was ever called for the device. Its alias records the last call.
  bool IsMarked() const;
  bool IsMarkedFor(uint64_t port_fingerprint) const;
  // The device then belongs to no port.
  void MarkAmbiguous();
  // Isolates the device from this machine, sets it up and opens the queues. Throws CommandError.
  void Configure(uint64_t port_fingerprint, size_t queue_count);

  bool Exists() const override;
  uint64_t ReadOverflowCount() const override;
  bool FollowsPort() const override { return false; }
  void RestoreSettings() override;

 private:
  void OpenQueues(size_t queue_count);
  void SetQdiscBypass(bool is_enabled) const;

  std::string name_;
  uint32_t index_ = 0;
  std::string alias_;
  FileDescriptor ingress_program_;
  std::optional<Instant> qdisc_removal_time_;
  mutable uint64_t overflow_count_ = 0;  // Reading a socket's count resets it.
};

}  // namespace epochwall::attach
