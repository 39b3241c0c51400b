// What one end knows of a connection, as it is laid out in shared memory.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "common/ids.h"
#include "switch/conntrack/key.h"
#include "switch/packet/binding_distance.h"

namespace epochwall::conntrack {

// An entry's number in its table.
using Slot = uint32_t;
inline constexpr Slot kNoSlot = 0;

// A process may be killed at any instruction. Its successor sees the stores before this call if it sees any after it.
inline void OrderStores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

// A key and a remote port have at most one entry of each type, and never both a connection and a tombstone.
enum class EntryType : uint8_t {
  kConnection,
  kTombstone,    // A deleted connection that a holder may still store.
  kSentSyn,      // A note of the local VM's unanswered SYN.
  kReceivedSyn,  // A note of a SYN that was delivered to the local VM.
};

// Everything that forwarding reads and writes: one cache line.
struct Entry {
  static constexpr int kTypeShift = 14;
  // In place of a datagram's time, which is odd. It is not 0, which release 0.2.0 leaves in all of its non-TCP entries.
  static constexpr uint32_t kRestoredTime = 4;
  enum Flag : uint16_t {
    kLive = 1 << 0,
    kInitiator = 1 << 1,   // The orientation: the local port opened the connection.
    kConfirmed = 1 << 2,   // The responder has accepted the connection. Without it the entry is tentative.
    kReplicated = 1 << 3,  // Enough holders have acknowledged the entry for delivery within this host.
    kSharesKey = 1 << 4,   // Another remote port may have an entry with this key, or receive its packets.
    kBlocked = 1 << 5,
    kChallenged = 1 << 14,        // A sent SYN that a challenge ACK has answered.
    kAdopted = 1 << 15,           // The verdict is from an epoch that this switch had not applied.
    kSimultaneousOpen = 1 << 14,  // A received SYN that crossed one from the local VM.
    kUnpairedReplies = 1 << 14,   // An ICMP query whose remote switch, of release 0.2.0, takes a reply for a new flow.
    kSuperseded = 1 << 7,         // A received SYN after which the VM got a segment from another owner of the address.
    kLeftStandby = 1 << 9,        // A datagram flow's tombstone. See LocalPort::IsRecentlyDeleted.
    // The rest decide only the idle timeout.
    kEstablished = 1 << 6,
    kLocalFin = 1 << 7,
    kRemoteFin = 1 << 8,
    kLocalFinAcked = 1 << 9,
    kRemoteFinAcked = 1 << 10,
    kLocalReset = 1 << 11,  // That VM's last segment was a RST.
    kRemoteReset = 1 << 12,
    kResetInSequence = 1 << 13,         // And the other VM will have accepted it.
    kRemoteSequenceVerified = 1 << 14,  // A connection: the local VM expects sequence_or_id.
  };

  // Rare states of a connection. They are bits of `kind`, so Table::FindConnection does not find such an entry.
  enum Mark : uint16_t {
    // The local VM has since used the key with another owner of the remote address. This decides only routing.
    kPreviousOwner = 1 << 10,
    // That FIN came in a first fragment, so its segment may end later than the entry says.
    kFragmentedLocalFin = 1 << 11,
    kFragmentedRemoteFin = 1 << 12,
    // Listings show the initiator's entry. They do the opposite for a responder's whose initiator has none, and for a
    // tentative one that the other end's overrides. This decides no verdict.
    kInvertsListing = 1 << 13,
  };

  bool HasMark(Mark mark) const { return (kind & mark) != 0; }
  void SetMark(Mark mark, bool is_set) { kind = (kind & ~mark) | (is_set ? mark : 0); }
  bool HasAny(unsigned mask) const { return (flags & mask) != 0; }
  bool HasAll(unsigned mask) const { return (flags & mask) == mask; }
  uint8_t GetProtocol() const { return static_cast<uint8_t>(kind); }
  bool IsTcp() const { return GetProtocol() == IPPROTO_TCP; }
  bool IsInitiator() const { return HasAny(kInitiator); }
  // Whether the entry came from a replica, and no packet has set `local_sequence` since.
  bool IsUnusedCopy() const { return local_sequence == (IsTcp() ? 0 : kRestoredTime); }
  void MarkUnusedCopy() { local_sequence = IsTcp() ? 0 : kRestoredTime; }
  // A previous owner's TCP connection has no remote sequence number, unless a replica without the mark supplied one.
  bool IsAbandoned() const { return HasMark(kPreviousOwner) && IsTcp() && sequence_or_id == 0; }
  bool IsListed() const { return IsInitiator() != HasMark(kInvertsListing); }
  EntryType GetType() const { return static_cast<EntryType>(kind >> kTypeShift); }
  void SetType(EntryType type) { kind = (kind & Key::kKindMask) | static_cast<unsigned>(type) << kTypeShift; }

  bool IsAllowed() const { return (verdict & 1) != 0; }
  // 0 if the entry has no verdict.
  Epoch GetVerdictEpoch() const { return verdict >> 1; }
  void SetVerdict(bool is_allowed, Epoch epoch) { verdict = epoch << 1 | (is_allowed ? 1 : 0); }
  Epoch GetRemoteBinding() const { return packet::BindingDistance::Decode(GetVerdictEpoch(), remote_binding_distance); }
  void SetRemoteBinding(Epoch binding, Epoch verdict_epoch) {
    remote_binding_distance = packet::BindingDistance::Encode(verdict_epoch, binding);
  }
  Endpoint GetPeer() const { return {peer_address, static_cast<uint16_t>(peer_l4_port)}; }

  // These three are for notes.
  uint16_t GetSynPayloadSize() const { return static_cast<uint16_t>(version); }
  void RecordChallenge(uint32_t acknowledgement) {
    version = uint64_t{acknowledgement} << 16 | GetSynPayloadSize();
    flags |= kChallenged;
  }
  bool HasChallenge(uint32_t acknowledgement) const {
    return GetType() == EntryType::kSentSyn && HasAny(kChallenged) && version >> 16 == acknowledgement;
  }

  uint64_t addresses = 0;  // As in Key.
  uint32_t l4_ports = 0;
  uint32_t partition_id = 0;
  uint16_t kind = 0;  // Key::kind, the Marks, and the EntryType in the top bits.
  uint16_t flags = 0;
  uint32_t last_seen = 0;  // On the table's clock.
  PortId remote_port{};
  uint64_t verdict = 0;  // One word, so that a verdict never pairs with another's epoch.
  // The remote port's binding and tunnel endpoint, at the verdict's epoch. The binding is relative to that epoch.
  uint32_t remote_binding_distance = 0;
  uint32_t peer_address = 0;
  uint64_t peer_l4_port : 16 = 0;
  // The partition's version after the entry's last replicated change. In a note, the SYN's payload size in the low 16
  // bits, and above them the acknowledgement number of the last challenge ACK.
  uint64_t version : 48 = 0;
  // A note: the SYN's sequence number. TCP: the remote VM's next one. Other protocols: the opener's random ID.
  uint32_t sequence_or_id = 0;
  // TCP: the local VM's next sequence number. Other protocols: the time of the last allowed datagram. 0 if unknown.
  uint32_t local_sequence = 0;
};
static_assert(sizeof(Entry) == 64);

// What forwarding and revalidation do not need.
struct [[gnu::packed]] Provenance {
  Epoch admission_epoch : 56 = 0;  // Both ports existed at this epoch.
  uint64_t egress_rule : 56 = 0;
  uint64_t ingress_rule : 55 = 0;
  // TCP: since the handshake, the remote VM has used the key with another owner of the local address. Only for traces.
  uint64_t is_superseded : 1 = 0;
};
static_assert(sizeof(Provenance) == 21);

}  // namespace epochwall::conntrack
