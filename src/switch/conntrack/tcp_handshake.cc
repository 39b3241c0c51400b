#include "switch/conntrack/tcp_handshake.h"

#include "switch/conntrack/pins.h"

namespace epochwall::conntrack {
namespace {

using packet::IpPacket;
using enum HandshakeStep;

enum Fact : uint32_t {
  // The segment.
  kSyn = 1 << 0,
  kSynAck = 1 << 1,
  kEmptyReset = 1 << 2,
  kEmptyAck = 1 << 3,
  kIcmpError = 1 << 4,
  // This end's entries.
  kLocalInitiator = 1 << 5,
  kLocalResponder = 1 << 6,
  kDeletedConnection = 1 << 7,
  kSentSyn = 1 << 8,
  kReceivedSyn = 1 << 9,
  kReceivedSynAllowed = 1 << 10,
  kSynsCrossed = 1 << 11,
  // The other end's entry.
  kPeerInitiator = 1 << 12,
  kPeerResponder = 1 << 13,
  kPeerRepeatsSynAck = 1 << 14,
  // The segment's numbers.
  kAnswersSynEntry = 1 << 15,
  kRepeatsReceivedSyn = 1 << 16,
  kRepeatsRecordedSynAck = 1 << 17,

  kLocalEntry = kLocalInitiator | kLocalResponder,
  kPeerEntry = kPeerInitiator | kPeerResponder,
  kAnyLocalState = kLocalEntry | kDeletedConnection | kSentSyn | kReceivedSyn,
};

// The first transition applies whose required facts all hold, and none of whose excluded facts does.
struct Transition {
  uint32_t required_facts;
  uint32_t excluded_facts;
  HandshakeStep step;
};

constexpr Transition kSentTransitions[] = {
    {kSyn, 0, kRecordSyn},
    {kSynAck | kAnswersSynEntry | kReceivedSynAllowed, 0, kComplete},
    {kSynAck | kLocalResponder, 0, kRepeatSynAck},
    // After a wipe. The opener's entry may have recorded this SYN-ACK.
    {kSynAck, kAnyLocalState, kNone},
    {kSynAck, 0, kDrop},
    {kEmptyReset | kAnswersSynEntry, 0, kRefuse},
};

constexpr Transition kReceivedTransitions[] = {
    {kSyn, 0, kRecordSyn},
    // In a simultaneous open, the opener's SYN-ACK is an ordinary segment.
    {kSynAck | kRepeatsReceivedSyn | kLocalResponder, 0, kNone},
    // One end's entry carries only a retransmitted SYN-ACK, so that a first one is recorded at both ends.
    {kSynAck | kLocalInitiator | kRepeatsRecordedSynAck, kPeerEntry, kRepeatSynAck},
    {kSynAck, kPeerEntry, kDrop},
    {kSynAck | kPeerResponder | kPeerRepeatsSynAck, kAnyLocalState, kRepeatSynAck},
    // An end that is changing to responder has no entry while its holders delete the old one.
    {kSynAck | kRepeatsReceivedSyn | kSynsCrossed, kLocalEntry, kNone},
    {kSynAck | kAnswersSynEntry, 0, kComplete},
    {kSynAck | kLocalInitiator, 0, kRepeatSynAck},
    {kSynAck, 0, kDrop},
    {kEmptyReset | kAnswersSynEntry, 0, kRefuse},
    // No number identifies a challenge ACK, so with an entry it could be a denied connection's segment.
    {kEmptyAck | kSentSyn, kLocalEntry | kPeerEntry, kChallenge},
    {kEmptyReset | kReceivedSyn, kLocalEntry | kPeerEntry, kResetChallenge},
    {kIcmpError | kAnswersSynEntry, kLocalEntry | kPeerEntry, kReportError},
};

HandshakeStep FindStep(std::span<const Transition> transitions, uint32_t facts) {
  for (const auto& [required_facts, excluded_facts, step] : transitions) {
    if ((facts & (required_facts | excluded_facts)) == required_facts) return step;
  }
  return kNone;
}

// 0 for a packet that can be no part of a handshake.
uint32_t GetSegmentFacts(const IpPacket& ip) {
  if (ip.tuple.protocol != IPPROTO_TCP) return 0;
  if (ip.is_icmp_error) return kIcmpError;
  if (ip.IsSyn()) return kSyn;
  if (ip.IsSynAck()) return kSynAck;
  if (IsEmptyReset(ip)) return kEmptyReset;
  if (IsEmptyAck(ip)) return kEmptyAck;
  return 0;
}

// `answerable_type` is the type of SYN entry that `segment` may answer.
uint32_t GetFlowFacts(const Table& table, const FlowSlots& flow, const IpPacket& segment, EntryType answerable_type) {
  uint32_t facts = 0;
  if (const Slot slot = flow[EntryType::kConnection]; slot != kNoSlot)
    facts |= table.GetEntry(slot).IsInitiator() ? kLocalInitiator : kLocalResponder;
  if (const Slot slot = flow[EntryType::kTombstone];
      slot != kNoSlot && table.GetEntry(slot).HasAny(Entry::kWasConnection))
    facts |= kDeletedConnection;
  if (flow[EntryType::kSentSyn] != kNoSlot) facts |= kSentSyn;
  if (const Slot slot = flow[EntryType::kReceivedSyn]; slot != kNoSlot) {
    const Entry& syn_entry = table.GetEntry(slot);
    facts |= kReceivedSyn;
    if (syn_entry.IsAllowed()) facts |= kReceivedSynAllowed;
    if (syn_entry.syn.HasAny(SynState::kSimultaneousOpen)) facts |= kSynsCrossed;
    if (syn_entry.syn.sequence == segment.tcp_sequence) facts |= kRepeatsReceivedSyn;
  }
  if (const Slot slot = flow[answerable_type]; slot != kNoSlot && AnswersSyn(table.GetEntry(slot).syn, segment))
    facts |= kAnswersSynEntry;
  return facts;
}

// Whether the initiator's entry in `slot` has recorded `syn_ack`. Fast Open data from the responder may have advanced
// its number since, but not if the local VM has had to repeat its SYN.
bool HasRecordedSynAck(const Table& table, Slot slot, const IpPacket& syn_ack, bool answers_syn_entry) {
  const std::optional<Handshake> handshake = FindHandshake(table, slot);
  const uint32_t received_size = table.GetEntry(slot).tcp.remote_sequence - syn_ack.tcp_sequence - 1;
  return handshake && handshake->GetAcknowledgement() == syn_ack.tcp_acknowledgement &&
         received_size <= (answers_syn_entry ? 0U : UINT16_MAX);
}

}  // namespace

bool AnswersSyn(const SynState& syn_entry, const IpPacket& ip) {
  if (ip.is_icmp_error) return ip.tcp_acknowledgement == syn_entry.sequence;
  if (!ip.IsSynAck() && !(IsEmptyReset(ip) && (ip.tcp_flags & packet::kTcpAck) != 0)) return false;
  // A Fast Open SYN is repeated without its data, which the SYN-ACK still acknowledges.
  const uint16_t unobserved_size =
      ip.IsSynAck() && syn_entry.HasAny(SynState::kMayLackData) ? kMaxUnobservedSynDataSize : 0;
  return ip.tcp_acknowledgement - syn_entry.sequence - 1 <= std::max(syn_entry.max_data_size, unobserved_size);
}

HandshakeStep ClassifySentSegment(const Table& table, const FlowSlots& flow, const IpPacket& segment) {
  const uint32_t facts = GetSegmentFacts(segment);
  if (facts == 0) return kNone;
  return FindStep(kSentTransitions, facts | GetFlowFacts(table, flow, segment, EntryType::kReceivedSyn));
}

HandshakeStep ClassifyReceivedSegment(const Table& table, const FlowSlots& flow, const IpPacket& segment,
                                      PeerEntry peer) {
  uint32_t facts = GetSegmentFacts(segment);
  if (facts == 0) return kNone;
  facts |= GetFlowFacts(table, flow, segment, EntryType::kSentSyn);
  if (peer.exists) facts |= peer.is_initiator ? kPeerInitiator : kPeerResponder;
  if (peer.has_sent_syn_ack) facts |= kPeerRepeatsSynAck;
  if (segment.IsSynAck() && (facts & kLocalInitiator) != 0 &&
      HasRecordedSynAck(table, flow[EntryType::kConnection], segment, (facts & kAnswersSynEntry) != 0))
    facts |= kRepeatsRecordedSynAck;
  return FindStep(kReceivedTransitions, facts);
}

}  // namespace epochwall::conntrack
