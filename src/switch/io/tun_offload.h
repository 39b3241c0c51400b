// TCP segmentation offload for TUN ports.
//
// A TUN system call costs as much for one packet as for 64 KiB of a TCP stream. So the VM's stack hands over whole
// bursts with unfinished checksums, which the datapath looks up once and then cuts into packets. Consecutive
// segments are joined again before they are written. The wire has only ordinary packets.
#pragma once

#include <sys/uio.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "switch/packet/ethernet_header.h"
#include "switch/packet/tcp_burst.h"

namespace epochwall::vswitch {

// struct virtio_net_hdr, in host byte order. Its own header file does not compile as C++.
struct OffloadHeader {
  static constexpr uint8_t kNeedsChecksum = 1;
  static constexpr uint8_t kGsoNone = 0;
  static constexpr uint8_t kGsoTcpV4 = 1;
  static constexpr uint8_t kGsoTcpV6 = 4;
  static constexpr uint8_t kGsoUdp = 5;
  static constexpr uint8_t kGsoEcnFlag = 0x80;  // The first segment has CWR set.

  bool IsTcpBurst() const {
    const uint8_t type = gso_type & ~kGsoEcnFlag;
    return type == kGsoTcpV4 || type == kGsoTcpV6;
  }

  uint8_t flags = 0;
  uint8_t gso_type = kGsoNone;
  uint16_t header_size = 0;
  uint16_t gso_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;  // From checksum_start.
};
static_assert(sizeof(OffloadHeader) == 10);

// The GSO size if `message` is a plain burst (packet/tcp_burst.h), and otherwise 0.
uint16_t GetPlainGsoSize(packet::ByteSpan message);
// Writes the packets that `message`, as read from a TUN device, stands for into buffers from `reserve`.
// Returns false, and reserves nothing, if the message is inconsistent.
bool SplitTunMessage(packet::ByteSpan message, packet::ReserveFunction reserve);

// Turns an Ethernet device's message into a TUN device's, in place. Returns nothing if it is inconsistent.
std::optional<packet::EthernetHeader> RemoveEthernetHeader(std::span<uint8_t>& message);

// Builds the iovecs of one write to a TUN device.
class TunMessageBuilder {
 public:
  // Joins as many leading `packets` as are consecutive segments of one TCP stream with correct checksums, and returns
  // their count, at least 1. The packets must stay valid until the write.
  size_t Build(std::span<const packet::ByteSpan> packets);
  // Makes what Build has built a message for an Ethernet device.
  void InsertEthernetHeader(packet::ByteSpan header);
  std::span<iovec> GetBuffers() { return buffers_; }

 private:
  static constexpr size_t kMaxHeaderSize = 100;  // IPv6 and TCP with options.

  OffloadHeader offload_;
  std::array<uint8_t, kMaxHeaderSize> header_{};
  std::vector<iovec> buffers_;
};

}  // namespace epochwall::vswitch
