// Packets that wait briefly for something that is on its way: a restored entry, a peer's answer or a migrated port.
//
// A held packet goes through the whole pipeline again, so holding it is no different from a delay in the network.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "switch/pipeline/context.h"

namespace epochwall::datapath {

struct HeldPacket {
  bool is_from_vm = false;
  packet::PacketHeader header;  // Of a packet from a VM, only the source port and the L4 fields.
  packet::Bytes bytes;
  Instant deadline;
  // While it waits for the other end's entry.
  int request_count = 0;
  Instant next_request = Instant::min();
};

class HoldQueue {
 public:
  static constexpr size_t kMaxPacketsPerTenant = 2048;
  static constexpr Duration kRecoveryTimeout = 1100ms;
  static constexpr Duration kAnswerTimeout = 250ms;

  explicit HoldQueue(const Context& context) : context_(context) {}

  // Returns null if the tenant's queue is full, or if the packet is being replayed and its time is up. The result is
  // valid until the next call.
  HeldPacket* TryHold(TenantId tenant, bool is_from_vm, const packet::PacketHeader& header, packet::ByteSpan bytes,
                      Duration timeout);
  // For a packet that waits for the other end's entry. Returns true if the request for that is due: at first, and then
  // after each doubling timeout, since the request or its answer may be lost.
  bool ScheduleRequest(HeldPacket& held);
  bool IsReplaying() const { return replayed_ != nullptr; }

  // Something that a packet may be waiting for has happened.
  void RequestReplay() {
    if (!queues_.empty()) next_replay_ = std::min(next_replay_, earliest_replay_);
  }
  void ReplayIfDue(absl::FunctionRef<void(const HeldPacket&)> process);
  Instant GetNextDeadline() const { return next_replay_; }

 private:
  const Context& context_;
  std::map<TenantId, std::vector<HeldPacket>> queues_;
  const HeldPacket* replayed_ = nullptr;
  Instant earliest_replay_;
  Instant next_replay_ = Instant::max();
};

}  // namespace epochwall::datapath
