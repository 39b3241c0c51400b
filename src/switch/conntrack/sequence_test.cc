#include "switch/conntrack/sequence.h"

#include <gtest/gtest.h>

#include <random>

namespace epochwall::conntrack {
namespace {

constexpr uint32_t kMiB = 1 << 20;

packet::IpPacket MakeSegment(uint32_t sequence, uint32_t acknowledgement, uint8_t flags = packet::kTcpAck) {
  return {.tcp_flags = flags, .tcp_sequence = sequence, .tcp_acknowledgement = acknowledgement};
}

Entry MakeEntry(const packet::IpPacket& local_segment, unsigned flags = Entry::kEstablished) {
  return {.flags = static_cast<uint16_t>(flags | Entry::kInitiator | Entry::kHasPosition | Entry::kUnproven),
          .origin = MakePosition(Sender::kLocal, local_segment)};
}

bool Matches(const Entry& entry, uint32_t sequence, uint32_t acknowledgement) {
  const bool matches = MatchesPosition(entry, Sender::kLocal, MakeSegment(sequence, acknowledgement));
  EXPECT_EQ(MatchesPosition(entry, Sender::kRemote, MakeSegment(acknowledgement, sequence)), matches);
  return matches;
}

TEST(SequenceTest, MergeIgnoresTheDirectionThatASynLacks) {
  const uint64_t of_syn = MakePosition(Sender::kLocal, MakeSegment(5, 0, packet::kTcpSyn));
  const uint64_t of_data = MakePosition(Sender::kLocal, MakeSegment(5, -100 * kMiB));
  EXPECT_EQ(MergePositions(of_syn, of_data), of_data);
  EXPECT_EQ(MergePositions(of_data, of_syn), of_data);
}

TEST(SequenceTest, AcknowledgementAdvancesTheOtherDirection) {
  Entry entry = MakeEntry(MakeSegment(5, 5));
  AdvancePosition(entry, Sender::kLocal, MakeSegment(5, 10 * kMiB));
  EXPECT_TRUE(Matches(entry, 100 * kMiB, 10 * kMiB));
}

TEST(SequenceTest, QuietConnectionMayLagInOneDirection) {
  const Entry entry = MakeEntry(MakeSegment(-kMiB, 5));
  EXPECT_TRUE(Matches(entry, 126 * kMiB, 5));
  EXPECT_TRUE(Matches(entry, -kMiB, 127 * kMiB));
  EXPECT_FALSE(Matches(entry, 129 * kMiB, 5));
  EXPECT_FALSE(Matches(entry, kMiB, kMiB));
}

TEST(SequenceTest, DirectionThatHasMovedMayLagFurther) {
  Entry entry = MakeEntry(MakeSegment(0, 0));
  AdvancePosition(entry, Sender::kLocal, MakeSegment(kMiB, 0));
  EXPECT_TRUE(Matches(entry, 3000 * kMiB, 0));
  EXPECT_FALSE(Matches(entry, 100 * kMiB, 100 * kMiB));
  AdvancePosition(entry, Sender::kRemote, MakeSegment(kMiB, kMiB));
  EXPECT_TRUE(Matches(entry, 100 * kMiB, 100 * kMiB));
  EXPECT_FALSE(Matches(entry, 200 * kMiB, 100 * kMiB));
}

TEST(SequenceTest, AcknowledgementMayBeBehindLostSegments) {
  Entry entry = MakeEntry(MakeSegment(0, 0));
  AdvancePosition(entry, Sender::kRemote, MakeSegment(10 * kMiB, 0));
  EXPECT_TRUE(MatchesPosition(entry, Sender::kLocal, MakeSegment(kMiB, 5 * kMiB)));
  EXPECT_FALSE(MatchesPosition(entry, Sender::kLocal, MakeSegment(kMiB, 15 * kMiB)));
}

TEST(SequenceTest, LocalAcknowledgementUndoesAStraySegmentFarAhead) {
  Entry entry = MakeEntry(MakeSegment(0, 0));
  entry.flags &= ~Entry::kUnproven;
  AdvancePosition(entry, Sender::kRemote, MakeSegment(500 * kMiB, 0));
  AdvancePosition(entry, Sender::kLocal, MakeSegment(100'000, 0));
  EXPECT_TRUE(Matches(entry, 50 * kMiB, 50 * kMiB));
}

TEST(SequenceTest, SuccessiveLateDuplicatesDoNotMoveAnEntryInUse) {
  Entry entry = MakeEntry(MakeSegment(0, 0));
  entry.flags &= ~Entry::kUnproven;
  for (const uint32_t offset : {100, 200, 300, 200, 100})
    AdvancePosition(entry, Sender::kRemote, MakeSegment(offset * kMiB, 0));
  EXPECT_TRUE(Matches(entry, kMiB, 300 * kMiB));
}

TEST(SequenceTest, SegmentFarBehindIsNoDuplicateIfItsDirectionHasNotMoved) {
  Entry entry = MakeEntry(MakeSegment(0, 500 * kMiB));
  entry.flags &= ~Entry::kUnproven;
  AdvancePosition(entry, Sender::kRemote, MakeSegment(0, 0));
  EXPECT_TRUE(Matches(entry, 50 * kMiB, 50 * kMiB));
}

TEST(SequenceTest, EntryThatASynAckRebuiltStillLacksItsEpoch) {
  const packet::IpPacket syn_ack = MakeSegment(5, 5, packet::kTcpSyn | packet::kTcpAck);
  Entry entry = MakeEntry(syn_ack, 0);
  entry.origin = RebuildPosition(0, syn_ack);
  AdvancePosition(entry, Sender::kRemote, syn_ack);
  EXPECT_NE(entry.origin & kLacksEpoch, 0);
}

TEST(SequenceTest, OnlyALooseMatchOfACopyIsInferred) {
  Entry copy = MakeEntry(MakeSegment(0, 0));
  Entry in_use = copy;
  in_use.flags &= ~Entry::kUnproven;
  AdvancePosition(copy, Sender::kLocal, MakeSegment(100'000, 100'000));
  EXPECT_FALSE(IsInferred(copy.origin));
  for (Entry* entry : {&copy, &in_use}) AdvancePosition(*entry, Sender::kLocal, MakeSegment(kMiB, 0));
  EXPECT_TRUE(IsInferred(copy.origin));
  EXPECT_FALSE(IsInferred(in_use.origin));
  EXPECT_EQ(RebuildPosition(copy.origin, MakeSegment(kMiB, 0)), ReversePosition(copy.origin) | kLacksEpoch);
}

TEST(SequenceTest, ProvenEntryFollowsBothDirections) {
  Entry entry = MakeEntry(MakeSegment(0, 0));
  entry.flags &= ~Entry::kUnproven;
  EXPECT_TRUE(Matches(entry, 100 * kMiB, -60 * kMiB));
  EXPECT_FALSE(Matches(entry, 200 * kMiB, 100 * kMiB));
}

TEST(SequenceTest, SynShowsOnlyTheInitiatorsNumber) {
  Entry entry = MakeEntry(MakeSegment(7 * kMiB, 0, packet::kTcpSyn), 0);
  EXPECT_TRUE(Matches(entry, 7 * kMiB, 900 * kMiB));
  EXPECT_FALSE(Matches(entry, 8 * kMiB, 0));
  EXPECT_FALSE(Matches(entry, 7 * kMiB - 1, 0));
  AdvancePosition(entry, Sender::kRemote, MakeSegment(900 * kMiB, 7 * kMiB, packet::kTcpSyn | packet::kTcpAck));
  EXPECT_TRUE(Matches(entry, 8 * kMiB, 900 * kMiB));
  EXPECT_FALSE(Matches(entry, 7 * kMiB, 0));
}

TEST(SequenceTest, StraySegmentMovesNothing) {
  Entry entry = MakeEntry(MakeSegment(0, 0));
  const uint64_t position = entry.origin;
  AdvancePosition(entry, Sender::kRemote, MakeSegment(500 * kMiB, 900 * kMiB));
  EXPECT_EQ(entry.origin, position);
}

// The rates that sequence.h and docs/guarantees.md state.
TEST(SequenceTest, OtherConnectionsRarelyMatch) {
  const Entry quiet = MakeEntry(MakeSegment(0, 0));
  Entry busy = quiet;
  AdvancePosition(busy, Sender::kLocal, MakeSegment(kMiB, 0));
  AdvancePosition(busy, Sender::kRemote, MakeSegment(kMiB, kMiB));
  std::mt19937 random(1);
  constexpr int kTrialCount = 2'000'000;
  int quiet_count = 0;
  int busy_count = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    const uint32_t sequence = random();
    const packet::IpPacket segment = MakeSegment(sequence, random());
    quiet_count += MatchesPosition(quiet, Sender::kLocal, segment) ? 1 : 0;
    busy_count += MatchesPosition(busy, Sender::kLocal, segment) ? 1 : 0;
  }
  EXPECT_LT(quiet_count, kTrialCount / 60'000);
  EXPECT_LT(busy_count, kTrialCount / 600);
}

}  // namespace
}  // namespace epochwall::conntrack
