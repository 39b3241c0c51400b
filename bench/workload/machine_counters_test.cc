#include "bench/workload/machine_counters.h"

#include <gmock/gmock.h>

namespace epochwall::workload {
namespace {

using testing::Pair;
using testing::UnorderedElementsAre;

TEST(MachineCountersTest, ParsesTheKernelTables) {
  const CounterMap counters = ParseMachineCounters(
      "cpu  100 2 30 800 8 4 6 50 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n",
      "Inter-|   Receive\n face |bytes\n    lo: 9 9 0 1 0 0 0 0 9 9 0 0 0 0 0 0\n"
      "eth0:123456789 9 2 0 0 0 0 0 9 9 4 8 0 0 0 0\n",
      "Tcp: OutSegs RetransSegs\nTcp: 70 7\nUdp: NoPorts RcvbufErrors\nUdp: 1 5\nUdpLite: RcvbufErrors\nUdpLite: 9\n");
  EXPECT_THAT(counters, UnorderedElementsAre(Pair(kTotalTicks, 1000), Pair(kBusyTicks, 142), Pair(kStolenTicks, 50),
                                             Pair(kInterfaceDrops, 15), Pair(kUdpReceiveOverflows, 5),
                                             Pair(kTcpRetransmissions, 7)));
  EXPECT_DOUBLE_EQ(GetTickShare(counters, kStolenTicks), 0.05);
  EXPECT_GT(ReadMachineCounters().at(kTotalTicks), 0);
}

TEST(MachineCountersTest, CounterThatWasResetCountsFromZero) {
  EXPECT_THAT(SubtractCounters({{"rising", 7}, {"reset", 2}}, {{"rising", 3}, {"reset", 5}}),
              UnorderedElementsAre(Pair("rising", 4), Pair("reset", 2)));
}

}  // namespace
}  // namespace epochwall::workload
