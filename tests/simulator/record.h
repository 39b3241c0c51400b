// What the VMs sent and received.
#pragma once

#include "common/ids.h"
#include "history.h"

namespace epochwall::simulator {

enum class Protocol { kTcp, kUdp, kIcmp };

// Indexes a flow's two ends.
using Side = size_t;
inline constexpr std::array<Side, 2> kSides{0, 1};
// A set of orientations: bit N means that side N is the opener.
using Openers = unsigned;
inline constexpr Openers kBothOpeners = 3;
constexpr Openers GetOpener(Side side) { return 1U << side; }

// A tenant's 5-tuple, which many connections may use in turn. Only side 0 sends ICMP requests.
struct Flow {
  size_t tenant = 0;
  Protocol protocol{};
  std::array<size_t, 2> addresses{};
  std::array<uint16_t, 2> l4_ports{};
  // Whose MAC address an Ethernet guest puts on its frames for the virtual address. Without one, it uses the switch's.
  std::optional<size_t> next_hop_slot;
};

enum class PacketKind {
  kDatagram,  // UDP or ICMP.
  kSyn,
  kSynAck,
  kData,
  // The rest have no payload.
  kFin,
  kAck,
  kChallengeAck,    // Answers a SYN for another connection than the socket's.
  kChallengeReset,  // Answers a kChallengeAck.
  kRefusal,         // A RST that acknowledges a SYN.
  kReset,
};

struct Syn {
  PortId port{};
  RealTime time{};
  uint32_t isn = 0;
};

// A packet's contents, and what its sender knows of its connection.
struct Segment {
  PacketKind kind{};
  uint32_t sequence = 0;
  uint32_t acknowledgement = 0;
  // The sender's and the receiver's initial sequence numbers, which identify a TCP connection.
  uint32_t local_isn = 0;
  uint32_t remote_isn = 0;
  Openers openers = 0;          // The true orientation of a TCP connection; both after a simultaneous open.
  PortId peer{};                // The connection's other port; 0 in a SYN or a datagram.
  Syn answered_syn;             // Directly, or through a challenge ACK.
  bool is_established = false;  // The sender has completed the connection's handshake.
  bool is_stray = false;        // A SYN-ACK or RST whose numbers match nothing.
};

struct SentPacket {
  size_t flow = 0;
  Side side = 0;
  PortId port{};
  size_t host = 0;
  RealTime time{};
  Segment segment;
  bool is_lost = false;  // By the network, or delayed by a paused worker.
  // The first delivery that reached a VM.
  RealTime delivered_at = RealTime::max();
  PortId receiver{};
};

struct Record {
  std::vector<Flow> flows;
  std::vector<SentPacket> sent;
  size_t delivery_count = 0;
  // Covers the time and port of every delivery, so two runs with the same value behaved alike.
  uint64_t fingerprint = 0;
};

}  // namespace epochwall::simulator
