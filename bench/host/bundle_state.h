// A host's end or ends of one bundle, with the time of every packet that it sent and received.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "bench/host/vm_packet.h"
#include "bench/workload/run_time.h"
#include "proto/bench.pb.h"

namespace epochwall::host {

using workload::RunTime;

struct LoggedPacket {
  static constexpr uint32_t kMissing = (1U << 31) - 1;

  uint32_t time : 31 = kMissing;
  uint32_t is_syn : 1 = false;  // At the client, a SYN-ACK.
};

// Indexed by sequence number. At 4 bytes a packet, keeping everything is cheap and lets every packet be judged exactly.
using PacketLog = std::vector<LoggedPacket>;

struct BundleEnd {
  IpAddress address;
  uint64_t port_number = 0;
  bool is_local = false;
  uint64_t scheduled_count = 0;
  PacketLog sent;
  PacketLog received;
  std::map<uint32_t, RunTime> delayed_syn_send_times;  // By the sequence number in `received`.
};

struct BundleState {
  explicit BundleState(const proto::HostPlan::Bundle& bundle);

  // Returns a packet of `connection` with its addresses, ports and label, and with no TCP fields.
  VmPacket MakePacket(bool is_from_server, uint16_t connection, PacketKind kind) const;
  // Whether `packet` has the addresses and ports that its label implies.
  bool MatchesLabel(const VmPacket& packet) const;
  std::string Describe(bool is_from_server) const;

  bool IsLongLived() const { return pattern->kind() == proto::TrafficPattern::LONG_LIVED; }
  bool IsTcp() const { return pattern->protocol() == IPPROTO_TCP; }

  uint32_t id;
  uint32_t tenant;
  const proto::TrafficPattern* pattern;
  std::array<BundleEnd, 2> ends;     // Indexed by is_server.
  std::vector<bool> is_established;  // At the client of a long-lived bundle.
};

}  // namespace epochwall::host
