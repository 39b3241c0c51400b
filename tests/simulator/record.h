// What the VMs sent and received.
#pragma once

#include <algorithm>
#include <optional>

#include "common/ids.h"
#include "history.h"
#include "tcp_progress.h"

namespace epochwall::simulator {

enum class Protocol { kTcp, kUdp, kIcmp };

// Indexes a flow's two ends.
inline constexpr size_t kInitiator = 0;
inline constexpr size_t kResponder = 1;

struct Flow {
  bool IsEstablished() const { return reached_at[kInitiator] != RealTime::max(); }
  // While no current copy is in reach, and until one has been fetched.
  bool MayFollowOldCopy(RealTime time) const {
    const auto is_recent = [&](RealTime stall_time) {
      return stall_time - 100ms <= time && time <= stall_time + 1600ms;
    };
    return is_collision && (time >= lost_at || std::ranges::any_of(stall_times, is_recent));
  }

  Protocol protocol{};
  std::array<VmId, 2> vms;
  std::array<uint16_t, 2> l4_ports{};
  RealTime started_at{};
  std::array<RealTime, 2> reached_at{RealTime::max(), RealTime::max()};
  // On the initiator's host, when it sent the last packet before one arrived.
  WallTime opening_wall_time;
  Epoch opening_epoch = 0;
  RealTime ended_at = RealTime::max();
  // The flows that used the same tuple before and after this one.
  std::optional<size_t> predecessor;
  std::optional<size_t> successor;
  // From here on the fleet may have lost every copy of the connection, which is outside the promises.
  RealTime lost_at = RealTime::max();
  // When its copies were found out of its ends' reach, at most 100 ms apart while that lasts.
  std::vector<RealTime> stall_times;
  TcpProgress progress;
  bool is_collision = false;  // A copy of its predecessor may match its segments.
};

struct SentPacket {
  size_t flow = 0;
  size_t sender = kInitiator;
  bool is_syn = false;
  uint64_t tcp_offset = 0;    // From the initial sequence number.
  uint8_t closing_flags = 0;  // FIN, RST or neither.
  RealTime time{};
  std::array<size_t, 2> hosts{};        // By end.
  std::array<RealTime, 2> placed_at{};  // When each VM arrived on its host, and the switch knew.
  bool is_excused = false;              // Lost by the network, or sent while one of its VMs was moving.
  bool is_delivered = false;
};

struct ReceivedPacket {
  size_t packet = 0;
  PortId port{};
  RealTime time{};
  size_t host = 0;
  // When the switches of both ends had last heard from a relay, whichever is earlier. Any switch on which the initiator
  // has sent may have admitted the flow, and handed its entry on.
  RealTime relay_contact_time{};
};

struct Record {
  std::vector<Flow> flows;
  std::vector<SentPacket> sent;
  std::vector<ReceivedPacket> received;
};

}  // namespace epochwall::simulator
