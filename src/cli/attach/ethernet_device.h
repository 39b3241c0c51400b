// An existing Ethernet device of this network namespace: a hypervisor's TAP device, or one end of a veth pair.
//
// Its queues are packet sockets, which need CAP_NET_RAW to open but not to use. They see a frame before the device's
// ingress filter, which then drops it, so the guest cannot reach the machine's own stack.
#pragma once

#include <string>

#include "cli/attach/device.h"

namespace epochwall::attach {

class EthernetDevice final : public Device {
 public:
  // Whether a holder has the device with this index.
  static bool IsHeld(uint32_t index);

  // Changes nothing yet. Throws CommandError.
  explicit EthernetDevice(std::string name);

  // Whether Configure was last called for another port. The device's VM may then be another project's.
  bool BelongsToOtherPort(uint64_t port_fingerprint) const;
  // Isolates the device from this machine, sets it up and opens the queues. Throws CommandError.
  void Configure(uint64_t port_fingerprint);

  bool Exists() const override;
  uint64_t ReadOverflowCount() const override;
  bool FollowsPort() const override { return false; }

 private:
  void OpenQueues();

  std::string name_;
  uint32_t index_ = 0;
  std::string alias_;
  FileDescriptor lock_;
  mutable uint64_t overflow_count_ = 0;  // Reading a socket's count resets it.
};

}  // namespace epochwall::attach
