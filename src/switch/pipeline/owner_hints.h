// Which owner of a shared address a port's connection is with, where the port has lost or restored its entry.
//
// A hint is learned from a delivered packet, and only routes the replies. It records no orientation, so it has no part
// in a verdict. It may be forgotten at any time, because that owner's next packet or answer brings it back.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "switch/conntrack/lifetime.h"
#include "switch/pipeline/owner_sequences.h"

namespace epochwall::datapath {

class OwnerHints {
 public:
  // By then a lost flow has outlived both its hint and its own idle timeout.
  static constexpr uint32_t kLossLifetimeSeconds = 2 * conntrack::kRepliedTimeoutSeconds;

  // The number by which a TCP hint matches a packet from the local VM.
  static uint32_t GetHintSequence(const packet::IpPacket& ip) {
    return IsBareReset(ip) ? ip.tcp_sequence : ip.tcp_acknowledgement;
  }

  // For TCP, `sequence` is a current sequence number of `owner`.
  void RecordOwner(Instant now, const conntrack::Key& key, PortId owner, uint32_t sequence) {
    if (hints_.size() == kMaxHintCount) hints_.clear();
    hints_[key] = {owner, sequence, now + kHintLifetime, now};
  }
  // See LocalPort::RecordEntryLoss.
  void RecordEntryLoss(Instant time) { loss_time_ = std::max(loss_time_, time); }
  bool MayLackFlows(Instant now) const { return now < loss_time_ + std::chrono::seconds(kLossLifetimeSeconds); }
  void EraseHint(const conntrack::Key& key) {
    if (!hints_.empty()) hints_.erase(key);
  }
  // Ignores sequence numbers. Returns 0 without a hint.
  PortId FindKeyOwner(Instant now, const conntrack::Key& key) const {
    const auto found = hints_.find(key);
    return found != hints_.end() && now < found->second.expiry ? found->second.owner : PortId{};
  }
  // For a packet from the local VM. Returns 0 without a hint.
  PortId FindOwner(Instant now, const packet::IpPacket& ip) const {
    if (hints_.empty()) [[likely]]
      return {};
    const conntrack::Key key = conntrack::Key::FromTuple(ip.tuple);
    if (const PortId owner = FindKeyOwner(now, key); owner == PortId{} || !key.IsTcp()) return owner;
    const Hint& hint = hints_.at(key);
    // A late segment from a previous owner must not divert the current connection.
    const bool matches = ip.fragment == packet::FragmentKind::kLater
                             ? hint.routes_fragments
                             : GetSequenceDistance(GetHintSequence(ip), hint.sequence) <= hint.max_distance;
    return matches ? hint.owner : PortId{};
  }
  // For the hint of a RST without an ACK, whose number says nothing about other segments.
  void RequireExactMatch(const conntrack::Key& key) { hints_.at(key).max_distance = 0; }
  // Later fragments of a segment have no numbers, so they follow the first, which went to `destination`.
  void RecordFirstFragment(const conntrack::Key& key, PortId destination) {
    if (const auto found = hints_.find(key); found != hints_.end())
      found->second.routes_fragments = found->second.owner == destination;
  }
  // A datagram has no numbers that show a new connection, so its hint holds only while the owner retains the entry.
  bool NeedsVerification(Instant now, const conntrack::Key& key) const {
    const auto found = key.IsTcp() ? hints_.end() : hints_.find(key);
    return found != hints_.end() && now >= found->second.verification_time + kVerificationInterval;
  }
  void RecordVerification(Instant now, const conntrack::Key& key) { hints_.at(key).verification_time = now; }

 private:
  static constexpr Duration kVerificationInterval = 250ms;
  static constexpr size_t kMaxHintCount = 7168;  // Fills a table of 8,192 slots, about 0.6 MB.
  static constexpr Duration kHintLifetime = std::chrono::seconds(conntrack::kRepliedTimeoutSeconds);

  struct Hint {
    PortId owner{};
    uint32_t sequence = 0;
    Instant expiry;
    Instant verification_time;
    uint32_t max_distance = 1 << 20;
    bool routes_fragments = false;
  };

  absl::flat_hash_map<conntrack::Key, Hint> hints_;
  Instant loss_time_ = Instant::min();
};

}  // namespace epochwall::datapath
