// Judges each delivery.
//
//   P1         A SYN is delivered only if both switches have heard from a relay within 2 s.
//   P3         The packet's true orientation is allowed by a policy that was not superseded 2 s earlier.
//   P4         A VM inherits no TCP connection from its address's previous owner.
//   same-host  Within one switch only a SYN is delivered before two others have the receiver's confirmed entry.
#pragma once

#include "ledger.h"

namespace epochwall::simulator {

class SafetyChecker {
 public:
  explicit SafetyChecker(const OracleContext& context) : context_(context) {}

  // `connection` is the one that the packet is meant for.
  void ObserveSend(const SentPacket& sent, const Connection& connection);
  void ObserveInputFromVm(size_t packet);
  // Returns the `openers` with which it called CheckPolicy.
  Openers CheckDelivery(size_t packet, const Connection& connection, const SwitchNode& node) const;
  // One of `openers` must be allowed now.
  void CheckPolicy(size_t packet, const Connection& connection, const SwitchNode& node, Openers openers) const;

  // The packets whose delivery, just after they were sent, would have been a violation.
  size_t forbidden_count() const { return forbidden_count_; }

 private:
  // The sender's end when its switch got a TCP segment.
  struct SenderState {
    bool has_entry = false;
    Openers handshake_openers = 0;
    RealTime time{};
  };

  SenderState GetSenderState(const SentPacket& sent, const Connection& connection) const;
  // These two return the orientations of which one must be allowed for the packet to pass.
  Openers GetTcpOpeners(const SentPacket& sent, const Connection& connection, SenderState sender,
                        bool has_receiver_entry) const;
  static Openers GetDatagramOpeners(const SentPacket& sent, const Connection& connection);
  void ReportDelivery(const char* check, size_t packet, const Connection& connection, const SwitchNode& node,
                      const char* detail) const;
  void CheckLocalDelivery(const SentPacket& sent, const Connection& connection) const;

  const OracleContext& context_;
  absl::flat_hash_map<std::pair<size_t, const Connection*>, SenderState> sender_states_;  // By packet.
  std::map<std::pair<size_t, PortId>, RealTime> syn_times_;  // The last, by flow and sender.
  size_t forbidden_count_ = 0;
};

}  // namespace epochwall::simulator
