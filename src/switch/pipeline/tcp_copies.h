// Merges a record of a TCP connection, from a backup, a previous host or the other end, into its tuple's entries.
#pragma once

#include "switch/pipeline/tcp_entries.h"

namespace epochwall::datapath {

class TcpCopies {
 public:
  explicit TcpCopies(Tracker& tracker) : tracker_(tracker) {}

  // The entry of the connection that a record describes, or kNoSlot. Its verdict may be stale.
  Slot FindCopy(const HashedKey& key, const Claim& claim) const;
  // Adds what a record of the same connection knows.
  void MergeCopy(Slot slot, const Claim& claim);
  // Weighs a copy of the claimed connection against the entries of the opposite orientation. Of two at one position,
  // only one can be right: the loser is erased, or false is returned and the copy must not be stored. Otherwise an
  // entry that may be wrong competes with the copy at the next segment.
  bool ChallengeRivals(LocalPort& port, const HashedKey& key, const Claim& claim);

 private:
  Tracker& tracker_;
};

}  // namespace epochwall::datapath
