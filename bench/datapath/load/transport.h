// How one shard's packets reach the switches: the VM link, or Ethernet interfaces for Open vSwitch.
#pragma once

#include <linux/filter.h>

#include <memory>

#include "absl/functional/function_ref.h"
#include "common/clock.h"
#include "common/files.h"
#include "plan.h"
#include "switch/packet/bytes.h"

namespace epochwall::load {

class Transport {
 public:
  // `port_number` is 0 without a VM link. `ip_packet` may end in padding.
  using Visitor = absl::FunctionRef<void(uint64_t port_number, packet::ByteSpan ip_packet)>;

  static std::unique_ptr<Transport> Create(const Plan& plan, size_t shard);
  virtual ~Transport() = default;

  // Returns the buffer for an IP packet of `size` bytes.
  virtual uint8_t* Reserve(const Vm& sender, const Vm& receiver, size_t size, uint32_t flow_hash) = 0;
  virtual void Flush() = 0;
  // Never blocks.
  virtual void Receive(Visitor visit) = 0;
};

// `instructions` select a member of the SO_REUSEPORT group of `socket`.
void AttachSteeringProgram(const FileDescriptor& socket, std::span<sock_filter> instructions);

}  // namespace epochwall::load
