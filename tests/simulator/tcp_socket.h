// A VM's TCP socket on one tuple: the state machine of RFC 9293 with the challenge ACKs of RFC 5961.
//
// It accepts segments by their connection's identity, not by a window, and has no timers: its owner asks it to send.
#pragma once

#include <optional>

#include "record.h"

namespace epochwall::simulator {

inline constexpr uint32_t kTcpPayloadSize = 12;

class TcpSocket {
 public:
  enum class State { kClosed, kSynSent, kSynReceived, kEstablished, kFinSent, kLastAck, kTimeWait };

  Segment Connect(Side side, uint32_t isn);
  // Returns the answer. A closed or TIME_WAIT socket accepts a SYN only if given `accept_isn`.
  std::optional<Segment> Receive(const SentPacket& packet, std::optional<uint32_t> accept_isn);
  // Retransmits a SYN, SYN-ACK or FIN. An established socket sends data after `skipped_bytes`, which stand for segments
  // that are not simulated, or retransmits its oldest data if that is absent.
  std::optional<Segment> SendNext(std::optional<uint32_t> skipped_bytes);
  std::optional<Segment> SendFin();
  // Closes the socket, and returns the RST that it may send.
  std::optional<Segment> Abort();
  Segment MakeSegment(PacketKind kind) const;

  // Whether a received `segment` is of this socket's connection.
  bool Accepts(const Segment& segment) const { return HasConnection(segment.remote_isn, segment.local_isn); }
  bool HasConnection(uint32_t local_isn, uint32_t remote_isn) const {
    return state_ >= State::kSynReceived && connection_.local_isn == local_isn && connection_.remote_isn == remote_isn;
  }
  State state() const { return state_; }

 private:
  void Open(State state, uint32_t isn);
  void Synchronize(const SentPacket& packet, Openers openers);
  std::optional<Segment> ReceiveSyn(const SentPacket& packet, std::optional<uint32_t> accept_isn);
  std::optional<Segment> ReceiveInConnection(const Segment& segment);

  State state_ = State::kClosed;
  Segment connection_;  // Has the next numbers to send and to receive.
  uint32_t unacknowledged_sequence_ = 0;
};

}  // namespace epochwall::simulator
