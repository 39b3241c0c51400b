#include "switch/conntrack/sequence.h"

#include <algorithm>

namespace epochwall::conntrack {
namespace {

// In blocks. A direction that has been silent since the copy was made is within kNearDistance.
constexpr int kNearDistance = 4;
constexpr int kMaxRetransmitDistance = 256;  // 16 MiB.
constexpr int kMaxLagDistance = 2048;        // 128 MiB: 100 ms at 10 Gbit/s.

// Both arrays are indexed by Sender.
struct Position {
  static Position Unpack(uint64_t bits) {
    return {{static_cast<uint16_t>(bits), static_cast<uint16_t>(bits >> 16)},
            {(bits >> 32 & 1) != 0, (bits >> 33 & 1) != 0},
            HasBothDirections(bits),
            IsInferred(bits),
            bits & (kLacksEpoch | kHasCredibleStamp)};
  }
  uint64_t Pack() const {
    return blocks[0] | uint64_t{blocks[1]} << 16 | uint64_t{has_moved[0]} << 32 | uint64_t{has_moved[1]} << 33 |
           uint64_t{has_both} << kHasBothBit | uint64_t{is_inferred} << kInferredBit | epoch_flags;
  }

  std::array<uint16_t, 2> blocks{};
  std::array<bool, 2> has_moved{};
  bool has_both = false;  // A SYN shows only the initiator's number.
  bool is_inferred = false;
  uint64_t epoch_flags = 0;
};

// How far one direction of a segment is from the position.
struct Distance {
  Distance(uint16_t from, uint16_t to) : block_count(static_cast<int16_t>(to - from)) {}

  bool IsNear() const { return std::abs(block_count) <= kNearDistance; }
  bool IsWithinLag() const { return block_count >= -kMaxRetransmitDistance && block_count <= kMaxLagDistance; }

  int block_count;
};

uint16_t GetBlock(uint32_t sequence) { return sequence >> kSequenceBlockBits; }

bool IsAtPosition(const Entry& entry, Sender sender, const packet::IpPacket& segment) {
  Position position = Position::Unpack(entry.origin);
  // An entry in use must keep up with its connection through any losses, and is rarely stale.
  const bool is_in_use = IsInUse(entry);
  if (is_in_use) position.has_moved = {true, true};
  const auto own = static_cast<size_t>(sender);
  const size_t other = 1 - own;
  const Distance sent(position.blocks[own], GetBlock(segment.tcp_sequence));
  const Distance acknowledged(position.blocks[other], GetBlock(segment.tcp_acknowledgement));
  if (!position.has_both || (!entry.HasAny(Entry::kEstablished) && (segment.tcp_flags & packet::kTcpSyn) != 0)) {
    const bool is_from_initiator = entry.HasAny(Entry::kInitiator) == (sender == Sender::kLocal);
    const Distance& advance = is_from_initiator ? sent : acknowledged;
    // Nothing precedes an initial sequence number.
    return (is_from_initiator || HasAcknowledgement(segment)) && advance.IsNear() && advance.block_count >= 0;
  }
  if (is_in_use && std::max(std::abs(sent.block_count), std::abs(acknowledged.block_count)) <= kMaxLagDistance)
    return true;
  if (!HasAcknowledgement(segment)) return sent.IsNear() || (position.has_moved[own] && sent.IsWithinLag());
  if (sent.IsNear()) return acknowledged.IsWithinLag() || position.has_moved[other];
  if (acknowledged.IsNear()) return sent.IsWithinLag() || position.has_moved[own];
  // An acknowledgement behind the position shows only that the last segments of that direction were lost.
  const bool may_both_differ = position.has_moved[other] && (position.has_moved[own] || acknowledged.block_count < 0);
  return may_both_differ && sent.IsWithinLag() && acknowledged.IsWithinLag();
}

// Further back than a retransmission, a segment from the tunnel is a late duplicate. A copy follows it all the same,
// since it may be so far behind that the numbers have wrapped.
bool FollowsSequence(const Entry& entry, Sender sender, Distance distance, bool has_moved) {
  const bool is_duplicate = sender == Sender::kRemote && has_moved && distance.block_count < -kMaxRetransmitDistance;
  return distance.block_count != 0 && !(is_duplicate && IsInUse(entry));
}

// The acknowledged segments may have passed on another entry or switch. An entry in use goes back only if its own VM
// shows that a stray segment had moved it.
bool FollowsAcknowledgement(const Entry& entry, Sender sender, Distance distance) {
  const bool undoes_stray = sender == Sender::kLocal && distance.block_count < -kMaxLagDistance;
  return !distance.IsNear() && (distance.block_count > 0 || !IsInUse(entry) || undoes_stray);
}

}  // namespace

uint64_t MakePosition(Sender sender, const packet::IpPacket& segment) {
  const uint64_t position =
      Position{{GetBlock(segment.tcp_sequence), GetBlock(segment.tcp_acknowledgement)}, {}, HasAcknowledgement(segment)}
          .Pack();
  return sender == Sender::kLocal ? position : ReversePosition(position);
}

uint64_t RebuildPosition(uint64_t sender_position, const packet::IpPacket& segment) {
  // Release 0.1 sends a birth time, which is larger than any position.
  const Position history =
      sender_position < 2 * kHasCredibleStamp ? Position::Unpack(ReversePosition(sender_position)) : Position{};
  Position position = Position::Unpack(MakePosition(Sender::kRemote, segment));
  position.has_moved = history.has_moved;
  position.is_inferred = history.is_inferred;
  position.epoch_flags = kLacksEpoch | (history.is_inferred ? 0 : kHasCredibleStamp);
  return position.Pack();
}

uint64_t ReversePosition(uint64_t position) {
  Position reversed = Position::Unpack(position);
  std::ranges::reverse(reversed.blocks);
  std::ranges::reverse(reversed.has_moved);
  return reversed.Pack();
}

bool MatchesPosition(const Entry& entry, Sender sender, const packet::IpPacket& segment) {
  return entry.HasAll(Entry::kHasPosition) && HasSequenceNumbers(segment) && IsAtPosition(entry, sender, segment);
}

bool IsExactMatch(const Entry& entry, Sender sender, const packet::IpPacket& segment) {
  return HasBothDirections(entry.origin) && HasAcknowledgement(segment) &&
         IsSamePosition(entry.origin, MakePosition(sender, segment), entry.HasAny(Entry::kInitiator));
}

void AdvancePosition(Entry& entry, Sender sender, const packet::IpPacket& segment) {
  if (!MatchesPosition(entry, sender, segment)) return;
  const auto own = static_cast<size_t>(sender);
  const Position current = Position::Unpack(MakePosition(sender, segment));
  Position position = Position::Unpack(entry.origin);
  // A SYN that is repeated after the responder has restarted gets another initial number.
  if (!position.has_both || (segment.IsSynAck() && !entry.HasAny(Entry::kEstablished))) {
    if (current.has_both) position = {.blocks = current.blocks, .has_both = true, .epoch_flags = position.epoch_flags};
  } else {
    for (const size_t index : {own, 1 - own}) {
      const Distance distance(position.blocks[index], current.blocks[index]);
      const bool follows = index == own ? FollowsSequence(entry, sender, distance, position.has_moved[own])
                                        : current.has_both && FollowsAcknowledgement(entry, sender, distance);
      if (!follows) continue;
      position.blocks[index] = current.blocks[index];
      position.has_moved[index] = true;
    }
  }
  // A SYN-ACK shows its own orientation.
  if (position.Pack() != entry.origin && !IsInUse(entry) && !segment.IsSynAck())
    position.is_inferred |= !IsExactMatch(entry, sender, segment);
  entry.origin = position.Pack();
}

bool IsSamePosition(uint64_t left, uint64_t right, bool is_local_initiator) {
  const auto get_distance = [&](bool is_local) {
    const auto index = static_cast<size_t>(is_local ? Sender::kLocal : Sender::kRemote);
    return Distance(Position::Unpack(left).blocks[index], Position::Unpack(right).blocks[index]);
  };
  if (!HasBothDirections(left) || !HasBothDirections(right)) return get_distance(is_local_initiator).block_count == 0;
  return get_distance(true).IsNear() && get_distance(false).IsNear();
}

bool IsEarlierPosition(uint64_t earlier, uint64_t position) {
  const Position from = Position::Unpack(earlier);
  const Position to = Position::Unpack(position);
  const auto is_reachable = [&](size_t index) {
    const Distance distance(from.blocks[index], to.blocks[index]);
    return distance.IsNear() || (to.has_moved[index] && distance.block_count > 0 && distance.IsWithinLag());
  };
  return is_reachable(0) && is_reachable(1);
}

uint64_t MergePositions(uint64_t left, uint64_t right) {
  if (HasBothDirections(left) != HasBothDirections(right)) return HasBothDirections(left) ? left : right;
  Position merged = Position::Unpack(left);
  const Position other = Position::Unpack(right);
  for (size_t index = 0; index < merged.blocks.size(); ++index) {
    if (Distance(merged.blocks[index], other.blocks[index]).block_count > 0) merged.blocks[index] = other.blocks[index];
    merged.has_moved[index] |= other.has_moved[index];
  }
  return merged.Pack();
}

}  // namespace epochwall::conntrack
