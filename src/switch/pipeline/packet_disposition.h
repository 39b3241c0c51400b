// What the slow path decides for a packet: to forward, hold or drop it.
#pragma once

#include "switch/pipeline/reports.h"
#include "switch/replica/replicated_port.h"

namespace epochwall::datapath {

// kForward, or a reason. With a `timeout` the packet is held first, and dropped only if that reason outlasts it.
struct PacketDisposition {
  DropReason reason{};
  RuleId rule{};               // The denying rule, if one matched.
  Duration timeout{};          // From the packet's arrival.
  bool may_be_denied = false;  // It would be denied as a new connection, so it is held apart from allowed packets.
  Duration retry_interval = replica::ReplicatedPort::kPollInterval;  // Unless an event causes a replay sooner.
  bool may_be_overtaken = false;                                     // By its VM's later segments without the SYN flag.
  bool awaits_budget = false;                                        // Its tenant may lack time for verdicts.
  bool keeps_order = false;  // Only a later packet whose sender has an entry passes it.
  bool is_forward = false;
};

inline constexpr PacketDisposition kForward{.is_forward = true};

inline constexpr Duration kMaxWait = 2s;
// For what one round trip brings.
inline constexpr Duration kAnswerTimeout = 250ms;
inline constexpr PacketDisposition kRestoreWait{.reason = DropReason::kRestoreTimeout, .timeout = kMaxWait};
inline constexpr PacketDisposition kClassifierWait{.reason = DropReason::kClassificationLimit,
                                                   .timeout = kMaxWait,
                                                   .may_be_denied = true,
                                                   .retry_interval = 2ms,
                                                   .awaits_budget = true};
inline constexpr PacketDisposition kHolderWait{.reason = DropReason::kHolderTimeout, .timeout = kMaxWait};

}  // namespace epochwall::datapath
