#include "tcp_socket.h"

#include <utility>

namespace epochwall::simulator {
namespace {

using enum PacketKind;

void AdvanceSequence(uint32_t& sequence, uint32_t candidate) {
  if (static_cast<int32_t>(candidate - sequence) > 0) sequence = candidate;
}

// The RST that answers a segment of no connection.
Segment MakeReset(const SentPacket& packet) {
  const Segment& cause = packet.segment;
  Segment reset{.kind = cause.kind == kChallengeAck ? kChallengeReset : kReset,
                .sequence = cause.acknowledgement,
                .local_isn = cause.remote_isn,
                .remote_isn = cause.local_isn,
                .openers = cause.openers,
                .peer = packet.port,
                .answered_syn = cause.answered_syn};
  if (cause.kind == kSyn) {
    reset.kind = kRefusal;
    reset.acknowledgement = cause.sequence + 1;
    reset.answered_syn = {packet.port, packet.time, packet.segment.sequence};
  }
  return reset;
}

}  // namespace

void TcpSocket::Open(State state, uint32_t isn) {
  state_ = state;
  connection_ = {.sequence = isn + 1, .local_isn = isn};
  unacknowledged_sequence_ = isn + 1;
}

void TcpSocket::Synchronize(const SentPacket& packet, Openers openers) {
  connection_.remote_isn = packet.segment.sequence;
  connection_.acknowledgement = packet.segment.sequence + 1;
  connection_.openers = openers;
  connection_.peer = packet.port;
}

Segment TcpSocket::MakeSegment(PacketKind kind) const {
  Segment segment = connection_;
  segment.kind = kind;
  segment.is_established = state_ >= State::kEstablished;
  if (kind == kSyn || kind == kSynAck) segment.sequence = segment.local_isn;
  return segment;
}

Segment TcpSocket::Connect(Side side, uint32_t isn) {
  Open(State::kSynSent, isn);
  connection_.openers = GetOpener(side);
  return MakeSegment(kSyn);
}

std::optional<Segment> TcpSocket::SendNext(std::optional<uint32_t> skipped_bytes) {
  if (state_ == State::kClosed || state_ == State::kTimeWait) return std::nullopt;
  if (state_ == State::kSynSent) return MakeSegment(kSyn);
  if (state_ != State::kEstablished) return MakeSegment(state_ == State::kSynReceived ? kSynAck : kFin);
  constexpr uint32_t kMaxWindow = 1 << 29;
  Segment segment = MakeSegment(kData);
  const bool has_window = connection_.sequence - unacknowledged_sequence_ < kMaxWindow;
  segment.sequence = skipped_bytes && has_window ? segment.sequence + *skipped_bytes : unacknowledged_sequence_;
  AdvanceSequence(connection_.sequence, segment.sequence + kTcpPayloadSize);
  return segment;
}

std::optional<Segment> TcpSocket::SendFin() {
  if (state_ != State::kEstablished) return Abort();
  state_ = State::kFinSent;
  return MakeSegment(kFin);
}

std::optional<Segment> TcpSocket::Abort() {
  const Segment reset = MakeSegment(kReset);
  return std::exchange(state_, State::kClosed) >= State::kSynReceived ? std::optional(reset) : std::nullopt;
}

std::optional<Segment> TcpSocket::Receive(const SentPacket& packet, std::optional<uint32_t> accept_isn) {
  const Segment& segment = packet.segment;
  const bool acknowledges_syn = state_ == State::kSynSent && segment.remote_isn == connection_.local_isn;
  if (segment.kind == kSyn) return ReceiveSyn(packet, accept_isn);
  if (segment.kind >= kChallengeReset) {
    const bool is_in_sequence = state_ >= State::kSynReceived && segment.sequence == connection_.acknowledgement;
    if (is_in_sequence || (segment.kind == kRefusal ? acknowledges_syn : Accepts(segment))) state_ = State::kClosed;
    return std::nullopt;
  }
  if (Accepts(segment)) return ReceiveInConnection(segment);
  if (acknowledges_syn && segment.kind == kSynAck) {
    state_ = State::kEstablished;
    Synchronize(packet, segment.openers);
    return MakeSegment(kAck);
  }
  if (state_ < State::kEstablished) return MakeReset(packet);
  return segment.kind == kSynAck ? std::optional(MakeSegment(kAck)) : std::nullopt;
}

std::optional<Segment> TcpSocket::ReceiveSyn(const SentPacket& packet, std::optional<uint32_t> accept_isn) {
  if (state_ == State::kSynSent) {
    state_ = State::kSynReceived;
    Synchronize(packet, kBothOpeners);
  } else if (accept_isn && (state_ == State::kClosed || state_ == State::kTimeWait)) {
    Open(State::kSynReceived, *accept_isn);
    Synchronize(packet, packet.segment.openers);
  }
  if (state_ == State::kClosed) return MakeReset(packet);
  if (state_ == State::kSynReceived && packet.segment.sequence == connection_.remote_isn) {
    connection_.answered_syn = {packet.port, packet.time, packet.segment.sequence};
    return MakeSegment(kSynAck);
  }
  Segment challenge = MakeSegment(kChallengeAck);
  challenge.answered_syn = {packet.port, packet.time, packet.segment.sequence};
  return challenge;
}

std::optional<Segment> TcpSocket::ReceiveInConnection(const Segment& segment) {
  if (state_ == State::kSynReceived) state_ = State::kEstablished;
  AdvanceSequence(unacknowledged_sequence_, segment.acknowledgement);
  if (segment.kind == kSynAck) return MakeSegment(kAck);
  if (segment.kind == kData) AdvanceSequence(connection_.acknowledgement, segment.sequence + kTcpPayloadSize);
  if (state_ == State::kLastAck && segment.acknowledgement == connection_.sequence + 1) state_ = State::kClosed;
  if (segment.kind != kFin) return std::nullopt;
  connection_.acknowledgement = segment.sequence + 1;
  if (state_ == State::kEstablished) state_ = State::kLastAck;
  if (state_ == State::kFinSent) {
    state_ = State::kTimeWait;
    ++connection_.sequence;
  }
  return MakeSegment(state_ == State::kLastAck ? kFin : kAck);
}

}  // namespace epochwall::simulator
