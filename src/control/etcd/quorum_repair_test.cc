#include "control/etcd/quorum_repair.h"

#include <gmock/gmock.h>

namespace epochwall::etcd {
namespace {

using enum RepairAction;
using Phase = MemberState::Phase;
using ::testing::ElementsAre;

constexpr MemberState kRunning{Phase::kRunning};
constexpr MemberState kEmpty{Phase::kWaiting};

MemberState MakeCopy(uint64_t stamp_counter) { return {Phase::kWaiting, stamp_counter}; }

// Of the waiting members, in order.
std::vector<RepairAction> ListActions(const std::vector<MemberState>& members) {
  std::vector<RepairAction> actions;
  for (int index = 0; index < std::ssize(members); ++index) {
    if (members[index].phase == Phase::kWaiting) actions.push_back(SelectRepairAction(members, index));
  }
  return actions;
}

TEST(QuorumRepairTest, AnUnreachableMemberIsNeverTakenForEmpty) {
  EXPECT_THAT(ListActions({kRunning, kEmpty, {Phase::kUnreachable}}), ElementsAre(kWaitForPeers));
  EXPECT_THAT(ListActions({MakeCopy(5), MakeCopy(5), {Phase::kUnreachable}}),
              ElementsAre(kWaitForPeers, kWaitForPeers));
  EXPECT_THAT(ListActions({MakeCopy(5), MakeCopy(5), {Phase::kStarting}}), ElementsAre(kWaitForPeers, kWaitForPeers));
}

TEST(QuorumRepairTest, AMinorityOfLostDisksRejoins) {
  EXPECT_THAT(ListActions({kEmpty, kRunning, kRunning}), ElementsAre(kWaitForQuorum));
  EXPECT_THAT(ListActions({MakeCopy(9), kRunning, kRunning}), ElementsAre(kWaitForQuorum));
}

TEST(QuorumRepairTest, CopiesNeverFormAQuorumWithoutTheRunningMember) {
  EXPECT_THAT(ListActions({kRunning, MakeCopy(5), MakeCopy(7)}), ElementsAre(kWaitForQuorum, kStartFromCopy));
  EXPECT_THAT(ListActions({kRunning, kEmpty, MakeCopy(7)}), ElementsAre(kWaitForQuorum, kStartFromCopy));
}

TEST(QuorumRepairTest, TheNewestCopiesStart) {
  EXPECT_THAT(ListActions({MakeCopy(5), MakeCopy(5), MakeCopy(9)}),
              ElementsAre(kWaitForPeers, kWaitForQuorum, kStartFromCopy));
  EXPECT_THAT(ListActions({MakeCopy(5), MakeCopy(5), kRunning}), ElementsAre(kStartFromCopy, kWaitForQuorum));
  EXPECT_THAT(ListActions({kEmpty, kEmpty, MakeCopy(9)}), ElementsAre(kWaitForPeers, kWaitForQuorum, kStartFromCopy));
}

TEST(QuorumRepairTest, AnOutdatedCopyStartsOnlyIfNoOtherCan) {
  constexpr MemberState kOutdated{.phase = Phase::kWaiting, .stamp_counter = 9, .is_outdated = true};
  EXPECT_THAT(ListActions({kRunning, kOutdated, MakeCopy(5)}), ElementsAre(kWaitForQuorum, kStartFromCopy));
  EXPECT_THAT(ListActions({kRunning, kOutdated, kOutdated}), ElementsAre(kStartFromOutdatedCopy, kWaitForQuorum));
  EXPECT_THAT(ListActions({kRunning, kEmpty, kOutdated}), ElementsAre(kWaitForQuorum, kStartFromOutdatedCopy));
}

TEST(QuorumRepairTest, EmptyMembersCompleteABareMajority) {
  EXPECT_THAT(ListActions({kEmpty, kRunning, kEmpty}), ElementsAre(kStartEmpty, kWaitForQuorum));
  EXPECT_THAT(ListActions({kEmpty, kRunning, kEmpty, kRunning, kEmpty}),
              ElementsAre(kStartEmpty, kWaitForQuorum, kWaitForQuorum));
}

TEST(QuorumRepairTest, OnlyVotersCount) {
  EXPECT_THAT(ListActions({kRunning, {Phase::kWaiting, 0, false}, kEmpty}), ElementsAre(kWaitForQuorum, kStartEmpty));
  EXPECT_THAT(ListActions({kRunning, {Phase::kRunning, 0, false}, kEmpty}), ElementsAre(kStartEmpty));
}

TEST(QuorumRepairTest, NoDataNeedsARestore) {
  EXPECT_THAT(ListActions({kEmpty, kEmpty, kEmpty}), ElementsAre(kWaitForRestore, kWaitForRestore, kWaitForRestore));
}

}  // namespace
}  // namespace epochwall::etcd
