// The benchmark's packets: TCP segments that carry what the receiver needs to judge and time them.
#pragma once

#include <optional>

#include "transport.h"

namespace epochwall::load {

// IPv4, TCP and 10 bytes: a 64-byte Ethernet frame.
inline constexpr size_t kMinProbeSize = 50;

struct Probe {
  uint32_t connection_index = 0;
  bool is_denied = false;
  bool is_from_client = true;
  uint8_t tcp_flags = 0;
  Duration send_time{};  // Since the start of the run.
};

void SendProbe(const Plan& plan, const Probe& probe, size_t size, Transport& transport);
// Returns nothing unless the packet is intact and arrived at the port that owns its destination.
std::optional<Probe> ParseProbe(const Plan& plan, uint64_t port_number, packet::ByteSpan ip_packet);

}  // namespace epochwall::load
