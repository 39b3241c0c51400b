// Chooses which members start from an empty or old disk when the others cannot form a quorum without them.
//
// Only as many start as make a bare majority, copies that may be complete before outdated ones, and otherwise the
// newest first. That majority needs the vote of every running member, so the longest log among them wins the election,
// and the rest then rejoin as learners. Every member computes the same choice. It rests on what each member says of its
// own disk: silence means a partition, never a lost disk. See journal/etcd-member-recovery.md.
#pragma once

#include <cstdint>
#include <vector>

namespace epochwall::etcd {

struct MemberState {
  enum class Phase {
    kUnreachable,
    kRunning,
    kStarting,  // Has its own disk, and runs etcd as soon as a majority is present.
    kWaiting,   // Has an empty or old disk.
  };

  Phase phase = Phase::kUnreachable;
  uint64_t stamp_counter = 0;  // While kWaiting. 0 for an empty or an obsolete disk.
  bool is_voter = true;
  uint64_t member_id = 0;    // While kWaiting: the ID in the disk's stamp, or 0.
  bool is_outdated = false;  // While kWaiting: the member has published a counter above `stamp_counter`.
};

enum class RepairAction {
  kWaitForPeers,    // A member is unreachable or still starting.
  kWaitForQuorum,   // A quorum can form without this member.
  kWaitForRestore,  // No voter has data.
  kStartFromCopy,   // Nothing shows that the copy is old: the directory may have been moved.
  // These two only if no acknowledged edit can have been lost with the disks: see witnesses.h.
  kStartFromOutdatedCopy,
  kStartEmpty,
};

// `members[own_index]` is kWaiting.
RepairAction SelectRepairAction(const std::vector<MemberState>& members, int own_index);

}  // namespace epochwall::etcd
