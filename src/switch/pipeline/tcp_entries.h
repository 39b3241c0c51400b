// Finds the entry that a TCP segment belongs to.
//
// A tuple can be reused, also in the opposite direction, and old entries come back from files, backups and late
// duplicates. Nothing orders them reliably, so a tuple holds one entry for each connection that may be current, and a
// segment's sequence numbers choose among them. The entry that the local VM last used is the primary, which the fast
// path finds; the others are alternates. A SYN is a connection like any other, so a stray one disturbs nothing.
//
// A segment from the local VM that matches no entry is forwarded unverified. The receiver passes such a stray segment
// only on an entry that its own VM has proven, by using it in this process.
//
// An old copy can match a later connection by chance. Of several matches the entry in use wins, and then the latest
// admitted; while entries may still arrive, only an exact match counts. See journal/orientation.md.
#pragma once

#include "switch/pipeline/tracker.h"

namespace epochwall::datapath {

// Where an entry is to be installed, and the entry that it replaces, if any.
struct Location {
  HashedKey key;
  Slot slot = kNoSlot;
};

inline void SetPosition(Claim& claim, uint64_t position) {
  claim.origin = position;
  claim.flags |= Entry::kHasPosition;
}

// Both ends break a tie between orientations alike: the lower port number is the initiator.
inline bool WinsTie(const Claim& claim, const Entry& entry) {
  return entry.port != entry.remote_port && claim.Has(Entry::kInitiator) == (entry.port < entry.remote_port);
}

// The primary, confirmed by the local VM.
inline bool IsProven(const Entry& entry) { return !entry.HasAny(Entry::kUnproven) && !entry.IsAlternate(); }

// Orders a tuple's connections. 0 if unknown.
inline Epoch GetOrderingEpoch(uint64_t position, Epoch admission_epoch) {
  return (position & conntrack::kLacksEpoch) != 0 ? 0 : admission_epoch;
}
inline Epoch GetOrderingEpoch(const conntrack::Table& table, Slot slot) {
  return GetOrderingEpoch(table.GetEntry(slot).origin, table.GetProvenance(slot).admission_epoch);
}

// Decides between two matches that epochs do not order. An exact match may be the true connection under a wrong
// rebuilt entry, but a loose one is more probably an old copy.
inline Epoch GetTieBreakEpoch(uint64_t position, Epoch admission_epoch, bool is_loose) {
  const bool uses_stamp = is_loose && (position & conntrack::kHasCredibleStamp) != 0;
  return uses_stamp ? admission_epoch : GetOrderingEpoch(position, admission_epoch);
}

class TcpEntries {
 public:
  static constexpr size_t kMaxEntriesPerTuple = 16;

  TcpEntries(Context& context, Tracker& tracker) : context_(context), tracker_(tracker) {}

  // Both tell whether `primary` is the segment's entry, with no need to look at the others.
  static bool IsNextLocalSegment(const Entry& primary, const packet::IpPacket& segment) {
    return IsNextSegment(primary, conntrack::Sender::kLocal, segment) && !primary.HasAny(Entry::kUnproven) &&
           conntrack::HasBothDirections(primary.origin);
  }
  static bool IsNextRemoteSegment(const Entry& primary, const packet::IpPacket& segment, const Claim& claim) {
    return IsNextSegment(primary, conntrack::Sender::kRemote, segment) &&
           !(conntrack::IsInferred(claim.origin) && primary.HasAny(Entry::kUnproven));
  }

  // The four take a segment that is not a SYN, and a bound port. A late segment has waited in the hold queue.
  Slot SelectForLocal(LocalPort& port, const HashedKey& key, const packet::IpPacket& segment, bool is_late);
  Slot SelectForUnverified(LocalPort& port, const HashedKey& key, const packet::IpPacket& segment);
  // Only an entry with the claim's ports and orientation.
  Slot SelectForClaim(LocalPort& port, const HashedKey& key, const packet::IpPacket& segment, const Claim& claim);
  // The best entry for the claim's ports in either orientation, if it matches.
  Slot SelectMatch(LocalPort& port, const HashedKey& key, const packet::IpPacket& segment, const Claim& claim);

  // The current entry of the handshake that a repeated SYN belongs to, or kNoSlot.
  Slot FindHandshake(LocalPort& port, const HashedKey& key, const Claim& claim);
  // For a packet's connection that has no entry.
  Location Locate(const HashedKey& key) const;
  // The same for a record, which may be older than a closed primary and so does not replace it.
  Location LocateCopy(const HashedKey& key) const;
  // After a SYN-ACK has got an entry of its own: the same SYN may have been repeated to the address's next owner.
  void EraseRepeatedSyns(LocalPort& port, const HashedKey& key, const packet::IpPacket& syn_ack);
  // Makes `slot` the tuple's only entry.
  void EraseOthers(LocalPort& port, const HashedKey& key, Slot slot);

 private:
  static bool IsNextSegment(const Entry& primary, conntrack::Sender sender, const packet::IpPacket& segment) {
    return (segment.tcp_flags & packet::kTcpSyn) == 0 && conntrack::IsInCurrentBlock(primary, sender, segment);
  }

  // Revalidates the tuple's entries. With a `claim`, only those of its ports and orientation.
  conntrack::SlotList ListCurrent(LocalPort& port, const HashedKey& key, const Claim* claim = nullptr);
  bool IsBetterMatch(Slot slot, Slot other, conntrack::Sender sender, const packet::IpPacket& segment) const;
  Slot Select(const conntrack::SlotList& slots, conntrack::Sender sender, const packet::IpPacket& segment,
              bool passes_strays) const;
  // Returns `slot`, or kNoSlot if it may match by chance while the port's recovery can still bring a better entry.
  Slot RejectLooseMatch(const LocalPort& port, Slot slot, conntrack::Sender sender,
                        const packet::IpPacket& segment) const;
  Slot SelectForRemote(LocalPort& port, const HashedKey& key, const packet::IpPacket& segment, const Claim* claim);
  void Prove(LocalPort& port, const HashedKey& key, Slot slot, const packet::IpPacket& segment);
  void MakePrimary(const HashedKey& key, Slot slot);
  Entry& GetEntry(Slot slot) const { return tracker_.table().GetEntry(slot); }

  Context& context_;
  Tracker& tracker_;
};

}  // namespace epochwall::datapath
