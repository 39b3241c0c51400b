#include "control/etcd/quorum_repair.h"

#include <utility>

namespace epochwall::etcd {
namespace {

// The greater starts first.
std::pair<bool, uint64_t> GetPriority(const MemberState& member) {
  return {member.stamp_counter != 0 && !member.is_outdated, member.stamp_counter};
}

}  // namespace

RepairAction SelectRepairAction(const std::vector<MemberState>& members, int own_index) {
  using enum MemberState::Phase;
  const MemberState& self = members[own_index];
  int voter_count = 0;
  int running_count = 0;
  int preferred_count = 0;  // Of the waiting voters that start before this one.
  bool has_copy = false;
  for (int index = 0; const MemberState& member : members) {
    const bool has_lower_index = index++ < own_index;
    if (member.phase == kUnreachable || member.phase == kStarting) return RepairAction::kWaitForPeers;
    if (!member.is_voter) continue;
    ++voter_count;
    if (member.phase == kRunning) {
      ++running_count;
      continue;
    }
    has_copy |= member.stamp_counter != 0;
    preferred_count +=
        has_lower_index ? GetPriority(member) >= GetPriority(self) : GetPriority(member) > GetPriority(self);
  }
  if (running_count == 0 && !has_copy) return RepairAction::kWaitForRestore;
  if (!self.is_voter || running_count + preferred_count > voter_count / 2) return RepairAction::kWaitForQuorum;
  // The newest copy starts first. Its membership then gives the others their IDs, and shows which copies are obsolete.
  if (running_count == 0 && preferred_count > 0) return RepairAction::kWaitForPeers;
  if (self.stamp_counter == 0) return RepairAction::kStartEmpty;
  return self.is_outdated ? RepairAction::kStartFromOutdatedCopy : RepairAction::kStartFromCopy;
}

}  // namespace epochwall::etcd
