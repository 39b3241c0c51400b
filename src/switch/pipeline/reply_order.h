// Keeps a datagram that was sent before its flow opened from passing as a reply, however long it has waited.
//
// A real reply is sent after the request was delivered. Devices have no timestamps, so this relies on order:
//
//   1. An open waits until the switch has judged the older input from the opposite direction: the VM's frames for a
//      received datagram, and the tunnel's packets for one to the outside.
//   2. The switch of the stale datagram's sender then has no entry for it, and sends it without one. Such a datagram
//      passes only by an opener's entry that was confirmed before it arrived.
//   3. That switch sends no confirmation that could overtake the datagram. Its replies confirm the entry in order.
//   4. The underlay may still reorder them, so the receiver asks that switch before such a datagram passes
//      (reply_verifier.h).
//
// An external entry needs no confirmation. So a switch or gateway marks the datagrams that have waited there instead.
#pragma once

#include <array>

#include "switch/pipeline/hold_queue.h"
#include "switch/pipeline/shard_backlog.h"

namespace epochwall::datapath {

// The `flow_id` of an external entry that its VM has opened, which no other end needs: the time of the open.
inline uint32_t EncodeOpenTime(Instant time) { return static_cast<uint32_t>(time.time_since_epoch() / 1ms); }

class ReplyOrder {
 public:
  ReplyOrder(const Context& context, const HoldQueue& held, const ShardBacklog& backlog)
      : context_(context), held_(held), backlog_(backlog) {}

  // These two are for a datagram that is about to create an entry. They return kForward unless it must wait.
  PacketDisposition PollReceivedOpen(const InboundPacket& packet) const;
  PacketDisposition PollExternalOpen(const OutboundPacket& packet, PortId assignment) const;

  // The VM's datagram is sent without an entry.
  void RecordUnverifiedDatagram(const LocalPort& port, const HashedKey& key);
  bool MaySendConfirmation(const LocalPort& port, const HashedKey& key) const;
  // Precedes the handling of a confirmation message.
  void RecordConfirmation(const LocalPort& port, const HashedKey& key);
  // Whether `packet`, which has no entry, arrived before the opener's `entry` was confirmed.
  bool MayPrecedeFlow(const InboundPacket& packet, const Entry& entry) const;
  // Whether a packet with kDelayed may be older than its flow, and could not open one itself.
  bool IsStaleExternalDatagram(const InboundPacket& packet) const;

 private:
  // By the key's hash. A collision withholds a confirmation, or drops a datagram that has no entry, of the same port.
  using Times = std::array<Instant, 64>;
  struct PortTimes {
    Times unverified_datagrams{};
    Times confirmations{};  // Those that may have overtaken a packet.
    Instant update_time{};
  };

  PortTimes& UpdateTimes(PortId port);
  Instant FindTime(const LocalPort& port, const HashedKey& key, Times PortTimes::* times) const;
  bool HasReadTunnel(const LocalPort& port, Instant time) const;
  // kForward if the opposite direction may open the flow, because its older datagrams are then allowed too.
  PacketDisposition WaitIfReverseIsDenied(const LocalPort& port, const HashedKey& key, PortId remote_port,
                                          bool is_reverse_local) const;

  const Context& context_;
  const HoldQueue& held_;
  const ShardBacklog& backlog_;
  absl::flat_hash_map<PortId, PortTimes> port_times_;
  Instant cleanup_time_{};
};

}  // namespace epochwall::datapath
