// Finds the entry that a TCP segment belongs to.
//
// A tuple can be reused, also in the opposite direction, and old entries come back from files, backups and late
// duplicates. Nothing orders them reliably, so a tuple holds one entry for each connection that may be current, and a
// segment's sequence numbers choose among them. The entry that the local VM last used is the primary, which the fast
// path finds; the others are alternates. A SYN is a connection like any other, so a stray one disturbs nothing.
//
// A segment from the local VM that matches no entry is forwarded unverified. The receiver passes such a stray segment
// only on an entry that its own VM has proven, by using it in this process. See journal/orientation.md.
#pragma once

#include "datapath/tracker.h"

namespace epochwall::datapath {

// Where an entry is to be installed, and the entry that it replaces, if any.
struct Location {
  HashedKey key;
  Slot slot = kNoSlot;
};

// Gives the claim the position of its connection's `segment`.
inline void SetPosition(Claim& claim, conntrack::Sender sender, const packet::IpPacket& segment) {
  claim.origin = conntrack::MakePosition(sender, segment);
  claim.flags |= Entry::kHasPosition;
}

class TcpEntries {
 public:
  static constexpr size_t kMaxEntriesPerTuple = 16;

  TcpEntries(Context& context, Tracker& tracker) : context_(context), tracker_(tracker) {}

  // Whether `primary` is the segment's entry, with no need to look at the others.
  static bool IsNextSegment(const Entry& primary, conntrack::Sender sender, const packet::IpPacket& segment) {
    return (segment.tcp_flags & packet::kTcpSyn) == 0 && conntrack::IsInCurrentBlock(primary, sender, segment) &&
           (sender == conntrack::Sender::kRemote ||
            (!primary.HasAny(Entry::kUnproven) && conntrack::HasBothDirections(primary.origin)));
  }

  // The three take a segment that is not a SYN, and a bound port. A late segment has waited in the hold queue.
  Slot SelectForLocal(LocalPort& port, const HashedKey& key, const packet::IpPacket& segment, bool is_late);
  Slot SelectForUnverified(LocalPort& port, const HashedKey& key, const packet::IpPacket& segment);
  // Only an entry with the claim's ports and orientation.
  Slot SelectForClaim(LocalPort& port, const HashedKey& key, const packet::IpPacket& segment, const Claim& claim);

  // The current entry of the handshake that a repeated SYN belongs to, or kNoSlot.
  Slot FindHandshake(LocalPort& port, const HashedKey& key, const Claim& claim);
  // The entry of the connection that a record describes, or kNoSlot. Its verdict may be stale.
  Slot FindCopy(const HashedKey& key, const Claim& claim) const;
  // Adds what a record of the same connection knows.
  void MergeCopy(Slot slot, const Claim& claim);
  // For a connection that has no entry.
  Location Locate(const HashedKey& key) const;
  // After a SYN-ACK has got an entry of its own: the same SYN may have been repeated to the address's next owner.
  void EraseRepeatedSyns(LocalPort& port, const HashedKey& key, const packet::IpPacket& syn_ack);
  // Makes `slot` the tuple's only entry.
  void EraseOthers(LocalPort& port, const HashedKey& key, Slot slot);

 private:
  // Revalidates the tuple's entries. With a `claim`, only those of its ports and orientation.
  conntrack::SlotList ListCurrent(LocalPort& port, const HashedKey& key, const Claim* claim = nullptr);
  Slot Select(const conntrack::SlotList& slots, conntrack::Sender sender, const packet::IpPacket& segment,
              bool passes_strays) const;
  Slot SelectForRemote(LocalPort& port, const HashedKey& key, const packet::IpPacket& segment, const Claim* claim);
  void Prove(LocalPort& port, const HashedKey& key, Slot slot, const packet::IpPacket& segment);
  void MakePrimary(const HashedKey& key, Slot slot);
  Entry& GetEntry(Slot slot) const { return tracker_.table().GetEntry(slot); }

  Context& context_;
  Tracker& tracker_;
};

}  // namespace epochwall::datapath
